package sim

import (
	"testing"
	"time"

	"github.com/lanternfeed/ebb/lab/raw"
)

func TestANeighborTakesTheSameTimeFromATaskThatStartedEarly(t *testing.T) {
	t.Parallel()
	s := parse(t, "duration_s: 2\nwarmup_s: 1\nevents: [{at_s: 0, kind: neighbor, target: [serving], share: 0.3}]")
	w, err := newWorld(&Options{Scenario: s, Shape: small, progress: &progress{}}, 0, raw.Treated, nil)
	if err != nil {
		t.Fatal(err)
	}
	n := &w.hosts[0].neighbor
	if first, early := n.after(0, origin, time.Second), n.after(1, origin, time.Second); first != early || first == origin.Add(time.Second) {
		t.Errorf("a second of work on the only core takes %v or %v", first.Sub(origin), early.Sub(origin))
	}
}
