package dispatch

import (
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/fanout"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func (r *rig) sendDrawing(id uint64, amount float64) {
	stage := on("serving")
	stage.Draws = []*pb.Draw{{Cap: "rows", Amount: amount}}
	r.send(id, r.order(stage), through(0))
}

func holding(rate, left float64) *pb.FromGate {
	return &pb.FromGate{Slices: []*pb.Slice{{Cap: "rows", Rate: rate, Left: left}}}
}

// calls is a Quota that allows so many calls.
type calls struct {
	unlimited
	left, open int
}

func (q *calls) BeginCall(mono.Time, *pb.Order, int, float64) (allowed, leftToGate bool) {
	if allowed = q.left > 0; allowed {
		q.left, q.open = q.left-1, q.open+1
	}
	return allowed, false
}

func (q *calls) EndCall(mono.Time, *pb.Order, int, float64) { q.open-- }

func TestEachCallIsPaidForAtTheRelayEvenIfItsGateRefusesIt(t *testing.T) {
	r, quota := newRig(t), &calls{left: 2}
	r.cfg.Quota = quota
	r.sendDrawing(1, 10)
	r.report(&pb.FromGate{News: pb.JobNews_JOB_NEWS_REFUSED}, reserved1, reserved2)
	if r.report(answer("a"), reserved1, reserved2); len(r.about(1).GetReplies()) != 1 || *quota != (calls{}) {
		t.Fatalf("the client got %v, and the quota is %+v", r.about(1), quota)
	}
	if r.sendDrawing(2, 10); r.about(2).GetVerdict() != pb.Verdict_VERDICT_CAPPED {
		t.Errorf("with no room, the client got %v", r.about(2))
	}
	r.expectNoJobs(reserved1)
	r.expectNoJobs(reserved2)
}

type unleased struct{ unlimited }

func (unleased) Begin(mono.Time, *pb.Order) pb.Verdict { return pb.Verdict_VERDICT_BUSY }

func TestARelayWithNoLeaseDoesNotSendABookedPlanToItsSecondChoice(t *testing.T) {
	r := newRig(t)
	r.cfg.Quota = unleased{}
	if r.ask(1, redis); r.about(1).GetVerdict() != pb.Verdict_VERDICT_NO_HOST {
		t.Errorf("the client got %v", r.about(1))
	}
}

func TestAJobThatItsGateRefusesStillCountsAgainstTheCap(t *testing.T) {
	r := newRig(t)
	relay := fanout.New(r.time.Add(-time.Minute), fanout.Config{})
	relay.Granted(r.time, &pb.RelayGrant{
		Offer: &pb.LeaseOffer{Epoch: 1, Serial: 1, Request: relay.Request(r.time).Request, LifeNs: int64(4 * time.Second)}, Terms: []byte{},
		OwnAllowance: &pb.GateAllowance{Share: 1, Slices: map[string]float64{"rows": 15 * r.order(on("serving")).Size}},
	})
	r.cfg.Quota = relay.Quota()
	r.sendDrawing(1, 10)
	if r.report(&pb.FromGate{News: pb.JobNews_JOB_NEWS_REFUSED}, reserved1, reserved2); r.about(1).GetVerdict() != pb.Verdict_VERDICT_CAPPED {
		t.Errorf("with room for one run, the client got %v", r.about(1))
	}
	r.expectNoJobs(reserved1, reserved2)
}

func TestAJobThatItsGateMayYetStartCountsAgainstTheCapUntilItsDeadline(t *testing.T) {
	for name, giveUp := range map[string]func(*rig){
		"withdrawn":       func(r *rig) { r.FromClient(r.time, r.client, &pb.FromClient{Id: 1, Withdraw: true}) },
		"its client left": func(r *rig) { r.Leave(r.time, r.client) },
		"its gate lost":   func(r *rig) { r.SetGates(r.time, nil) },
	} {
		r, quota := newRig(t), &calls{left: 1}
		r.cfg.Quota = quota
		r.sendDrawing(1, 10)
		giveUp(r)
		if r.wait(90 * ms); quota.open != 1 || !r.AwaitsPlans() {
			t.Errorf("%s: the draw was counted as made while a paused gate could still make it", name)
		}
		if r.wait(10*ms + idleCheck); quota.open != 0 || r.AwaitsPlans() {
			t.Errorf("%s: after the cutoff, %d calls are open", name, quota.open)
		}
	}
}

func TestACallThatOutlastsItsDeadlineStillCountsAgainstTheCap(t *testing.T) {
	r, quota := newRig(t), &calls{left: 1}
	r.cfg.Quota = quota
	r.sendDrawing(1, 10)
	r.wait(time.Second)
	knownbug.Shows(t, quota.open == 0, "a gate does not say when the handler of a job that was given up returns")
}
