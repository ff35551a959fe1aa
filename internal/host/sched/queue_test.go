package sched

import (
	"testing"
	"time"
)

// crowd gives a host of one core a long queue of jobs that must end within a time.
func crowd(t testing.TB, within time.Duration) *host {
	h := leased(t, Config{Cores: 1})
	for id := range uint64(200) {
		p := h.part(1, ms, within)
		p.Rank = int64(id)
		h.send(id+1, p)
	}
	return h
}

func TestALongQueueRunsInOrderAndLosesItsLateJobs(t *testing.T) {
	h := crowd(t, 50*ms)
	for id := range uint64(30) {
		if h.wait(ms); !h.running[id+1] {
			t.Fatalf("job %d is not running", id+1)
		}
		h.done(id + 1)
	}
	if owed := time.Duration(h.told.OwedNs); owed != 170*ms {
		t.Errorf("170 jobs are said to take %v", owed)
	}
	if h.wait(19*ms + sweepEvery); h.Jobs() != 1 {
		t.Errorf("%d jobs are left, want only the one that runs", h.Jobs())
	}
}

func TestALongQueueEndsWithTheLease(t *testing.T) {
	h := crowd(t, time.Minute)
	if h.SetOff(h.now, true); h.Jobs() != 1 {
		t.Errorf("%d jobs are left, want only the one that is being aborted", h.Jobs())
	}
}

func BenchmarkAnEventBesideALongQueue(b *testing.B) {
	h := crowd(b, time.Minute)
	for range b.N {
		h.now++
		h.Advance(h.now)
	}
}
