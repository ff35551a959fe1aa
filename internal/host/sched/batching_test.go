package sched

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
)

// workersSeen sends calls to a server whose one worker runs batches of up to four, and returns how many workers it is taken to have.
func workersSeen(t *testing.T, keepFree int) int {
	h, random := leased(t, Config{Cores: 16, KeepFree: keepFree, Unsliced: true}), rand.New(rand.NewPCG(1, 2))
	var queue, batch []uint64
	for at, free := 0, 0; at < 10_000; at++ {
		if id := uint64(at + 1); random.IntN(5) == 0 {
			h.lease(1)
			if h.send(id, h.part(1, 2*ms, time.Second)); h.running[id] {
				queue = append(queue, id)
			}
		}
		if at >= free {
			for _, id := range batch {
				h.done(id)
			}
			n := min(len(queue), 4)
			if batch, queue = queue[:n], queue[n:]; n > 0 {
				free = at + 5 + 2*n
			}
		}
		h.wait(ms)
	}
	return h.Workers()
}

// This is expected to fail: journal/batching.md.
func TestABatchingBackendThatServesBaselineIsCountedInWorkers(t *testing.T) {
	if got := workersSeen(t, 0); got != 1 {
		t.Fatalf("with no baseline, one worker is taken for %d", got)
	}
	got := workersSeen(t, 4)
	knownbug.Shows(t, got > 1, fmt.Sprintf("one worker is taken for %d", got))
}
