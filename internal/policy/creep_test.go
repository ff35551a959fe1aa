package policy

import (
	"testing"
	"time"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A reference that is learned from the past would come to take this harm for normal.
func TestHarmFromTheFirstSecondIsNeverTakenForNormal(t *testing.T) {
	t.Parallel()
	w, backlog := newWorld(t, twoLevers), make([]float64, 100)
	w.brain.Advance(0)
	for elapsed := second; elapsed <= 5*time.Minute; elapsed += second {
		w.now = w.now.Add(second)
		w.brain.Report(w.now, &pb.Report{Pools: []*pb.PoolReport{{Name: "web", Gates: queues(w.random, backlog, 2)}}})
		if share := w.brain.Advance(w.now).Pools["web"].Share; elapsed > 10*second && share > firstShareReserved*shareCut {
			t.Fatalf("after %v of harm the share is %.2f", elapsed, share)
		}
	}
}
