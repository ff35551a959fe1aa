package sched

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/control/lease"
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

func TestAJobFarBackIsRefusedAsSoonAsItCannotFinish(t *testing.T) {
	h := crowd(t, time.Minute)
	last := h.part(1, ms, 10*ms+300*time.Microsecond)
	h.send(201, last)
	h.log = nil
	h.wait(9*ms + 299*time.Microsecond)
	h.expect()
	h.wait(time.Microsecond)
	h.expect("refuse 201")
}

func TestAJobFarBackCanBeCancelledStoppedOrReclaimed(t *testing.T) {
	h := crowd(t, time.Minute)
	stopped := h.part(1, ms, time.Minute)
	stopped.Plan = "deep"
	h.send(201, stopped)
	h.log = nil
	h.cancel(150)
	h.Grant(h.now, lease.Grant{Expires: h.now.Add(time.Second), Share: 1, StoppedPlans: []string{"deep"}})
	if h.expect("refuse 201"); h.Jobs() != 199 {
		t.Errorf("%d jobs are left of 201", h.Jobs())
	}
	h.Reclaim(h.now, 5*ms)
	if h.wait(4 * ms); h.Jobs() != 1 {
		t.Errorf("%d jobs are left, want only the one that runs", h.Jobs())
	}
}

// BenchmarkAJobBesideALongQueue is what the scheduler spends on a job that is sent and cancelled each 100 µs.
func BenchmarkAJobBesideALongQueue(b *testing.B) {
	for _, waiting := range []uint64{16, 256, 4000, 32 * MaxHeld} {
		b.Run(fmt.Sprint(waiting), func(b *testing.B) {
			h, id := leased(b, Config{Cores: 32}), uint64(0)
			for b.Loop() {
				if h.Share(h.now.Add(time.Second)) == 0 {
					h.Grant(h.now, lease.Grant{Expires: h.now.Add(time.Minute), Share: 1})
				}
				for h.log = nil; uint64(h.Jobs()) < waiting; id++ {
					h.send(id+1, h.part(1, ms, time.Minute))
				}
				id++
				h.now = h.now.Add(100 * time.Microsecond)
				h.send(id, h.part(1, ms, time.Minute))
				h.cancel(id)
			}
		})
	}
}
