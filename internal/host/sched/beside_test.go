package sched

import (
	"testing"
	"time"
)

// seen returns a host of two cores, and the sight that it has.
func seen(t *testing.T) (*host, *Sight) {
	sight := &Sight{Usable: 2}
	return leased(t, Config{Cores: 2, Unsliced: true, Sight: func() Sight { return *sight }}), sight
}

func TestAHostSeenFromOutsideCountsCPUAndNotTheTimeThatPasses(t *testing.T) {
	h, sight := seen(t)
	h.start(1, h.part(1, 4*ms, 50*ms))
	sight.Baseline, sight.Extra = 30*ms, 4*ms
	h.wait(20 * ms)
	h.done(1)
	if got := h.Totals(); h.told.RanNs != int64(4*ms) || got.ExtraCPU != 4*ms || got.BaselineBusy != 30*ms {
		t.Errorf("the job ran for %v, and the totals are %+v", time.Duration(h.told.RanNs), got)
	}
}

func TestAJobStartsOnlyOnACoreThatIsSeenFree(t *testing.T) {
	h, sight := seen(t)
	sight.Taken = 2
	h.wait(ms)
	h.send(1, h.part(1, 4*ms, 50*ms))
	h.expect()
	sight.Taken = 1
	h.wait(ms)
	h.expect("run 1")
	sight.Usable = 0
	h.wait(ms)
	h.expect("abort 1", "refuse 1")
}

func TestAJobThatGetsNoCPUIsStuck(t *testing.T) {
	h, sight := seen(t)
	job := h.part(1, 40*ms, time.Second)
	job.PatienceNs = int64(2 * ms)
	h.start(1, job)
	for range 10 {
		sight.Extra += 2 * ms
		h.wait(2 * ms)
	}
	h.expect()
	h.wait(20 * ms)
	h.expect("stuck 1")
}
