package dispatch

import (
	"testing"
	"time"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// lone is a rig with one replica.
type lone struct {
	*rig
	sent uint64
}

func newLone(t *testing.T) *lone {
	r := &lone{rig: newRig(t)}
	r.Lost(r.time, r.gates[replica2].Host)
	return r
}

// offer sends an order that has 30 ms, and reports whether it was run. Its call then takes so long, and runs on if it is given up.
func (r *lone) offer(stated, takes time.Duration) (ran bool) {
	o := r.order(&pb.OrderStage{Name: "model", Pool: "model", CostNs: int64(stated)})
	r.sent++
	o.Cutoff = int64(r.time.Add(30 * ms))
	r.send(r.sent, o, through(0))
	if ran = len(r.gates[replica1].jobs) > 0; ran {
		m := &pb.FromGate{News: pb.JobNews_JOB_NEWS_ANSWERED, RanNs: int64(takes)}
		if takes > 30*ms {
			m = &pb.FromGate{Unfinished: []*pb.Unfinished{{Plan: "plan", Stage: "model", Units: 1, WholeNs: int64(takes)}}}
		}
		r.wait(takes)
		r.report(m, replica1)
	}
	r.wait(50 * ms)
	return ran
}

// runs counts the orders that are run in some time.
func (r *lone) runs(stated, takes, within time.Duration) (ran, offered int) {
	for end := r.time.Add(within); r.time < end; offered++ {
		if r.offer(stated, takes) {
			ran++
		}
	}
	return ran, offered
}

func TestASlowHostIsSparedWhatItCannotFinishAndThenTriedAgain(t *testing.T) {
	r := newLone(t)
	if !r.offer(5*ms, 40*ms) || r.offer(5*ms, 40*ms) {
		t.Fatal("want the first to run, and the second not")
	}
	r.wait(500 * ms)
	if !r.offer(5*ms, 5*ms) {
		t.Error("the host was not tried again")
	}
}

func TestTestsOfACostGrowRareWhileTheyFail(t *testing.T) {
	r := newLone(t)
	if ran, _ := r.runs(5*ms, 100*ms, 20*time.Second); ran < 10 || ran > 15 {
		t.Errorf("%d ran", ran)
	}
	r.runs(5*ms, 5*ms, lastTestGap+200*ms)
	if ran, offered := r.runs(5*ms, 5*ms, time.Second); ran != offered {
		t.Errorf("after the slow spell, %d of %d ran", ran, offered)
	}
}

func TestACostThatIsStatedFarTooHighIsCorrectedByOneTest(t *testing.T) {
	r := newLone(t)
	r.runs(200*ms, 20*ms, firstTestGap+100*ms)
	if ran, offered := r.runs(200*ms, 20*ms, time.Second); ran != offered {
		t.Errorf("%d of %d ran", ran, offered)
	}
}
