package dispatch

import (
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/control/governor"
)

func TestAFallInTheCellsTimesShortensItsCutoffAtOnce(t *testing.T) {
	r := newRig(t)
	settled := r.serve(15*time.Second, 40*ms, replica1, governor.Hosts{}).Cutoffs[0]
	if !settled.Watched {
		t.Fatalf("500 requests a second are not watched: %v", settled)
	}
	if c := r.serve(100*ms, 30*ms, replica1, governor.Hosts{}).Cutoffs[0]; c.SafeCutoffUs > settled.SafeCutoffUs*3/4 {
		t.Errorf("one report after a fall of a quarter, %v has become %v", settled, c)
	}
	if c := r.serve(time.Second, 40*ms, replica1, governor.Hosts{}).Cutoffs[0]; c.SafeCutoffUs < settled.SafeCutoffUs*98/100 {
		t.Errorf("a second after it passed, %v has become %v", settled, c)
	}
}

func TestAThinCellLeavesFallsToItsClients(t *testing.T) {
	r := newRig(t)
	for range 40 {
		r.serve(100*ms, 40*ms, replica1, governor.Hosts{})
		r.wait(400 * ms)
	}
	if c := r.serve(100*ms, 40*ms, replica1, governor.Hosts{}).Cutoffs[0]; c.Watched {
		t.Errorf("100 requests a second are watched: %v", c)
	}
}
