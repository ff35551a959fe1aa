package dispatch

import (
	"slices"
	"testing"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// sendRescuable sends a step to the reserved hosts that a replica may rescue, within 20 ms.
func (r *rig) sendRescuable(scarce bool) {
	stage := on("serving")
	stage.Or, stage.Scarce = "model", scarce
	o := r.order(stage)
	o.Cutoff = int64(r.time.Add(20 * ms))
	r.send(1, o, through(0))
}

func TestWorkOnAPricedCapIsRescuedOnlyIfNoHostHasIt(t *testing.T) {
	r := newRig(t)
	r.sendRescuable(true)
	r.wait(20 * ms)
	r.expectNoJobs(replica1, replica2)

	r = newRig(t)
	r.sendRescuable(true)
	r.report(refusal(), reserved1, reserved2)
	r.report(refusal(), reserved1, reserved2)
	r.report(answer(""), replica1, replica2)
}

func TestARescueIsOneOfAStepsThreeHosts(t *testing.T) {
	r := newRig(t)
	third := fleet[reserved2-1]
	third.ID = shardB + 1
	r.SetGates(r.time, append(fleet[:len(fleet):len(fleet)], third))
	r.say(third.ID, &pb.FromGate{Gate: third.ID})
	var pools []string
	r.onJob = func(h *Host, _ *pb.Job) { pools = append(pools, h.Pool) }
	r.sendRescuable(false)
	for stuck := 0; stuck < len(pools); { // Each report may add one.
		stuck++
		r.report(&pb.FromGate{News: pb.JobNews_JOB_NEWS_STUCK}, reserved1, reserved2, third.ID)
	}
	if r.wait(20 * ms); len(pools) != maxSends || pools[maxSends-1] != "model" {
		t.Errorf("the step went to %v", pools)
	}
}

func TestARescueSurvivesALateTimer(t *testing.T) {
	r := newRig(t)
	r.sendRescuable(false)
	for len(r.orders) > 0 {
		r.time = r.Next().Add(ms)
		r.Advance(r.time)
	}
	if len(r.gates[replica1].jobs)+len(r.gates[replica2].jobs) == 0 {
		t.Error("no replica got the step")
	}
}

func TestAHandlerThatMayForwardPricedWorkIsNotCopied(t *testing.T) {
	r := newRig(t)
	first, priced := on("serving"), on("store")
	first.Or, priced.Scarce = "model", true
	var id uint64
	var patient, rescued bool
	r.onJob = func(h *Host, j *pb.Job) { patient, rescued = patient || j.PatienceNs > 0, rescued || h.Opportunistic }
	expect := func(when string, copied bool, p *pb.Part) {
		id, patient, rescued = id+1, false, false
		r.send(id, r.order(first, priced), p)
		if r.wait(100 * ms); patient != copied || rescued != copied {
			t.Errorf("%s: copied when stuck %v, and rescued %v", when, patient, rescued)
		}
	}
	expect("the plan never calls the priced stage", false, through(0))
	expect("the plan calls it", true, through(0, 1))
	expect("the plan has called it", true, through(0))
	forwarded := r.order(priced)
	forwarded.Begun = true
	r.send(100, forwarded, through(0))
	expect("a handler calls it too", false, through(0, 1))
}

func TestAJobOnAWideHostIsNotRescued(t *testing.T) {
	r := newRig(t)
	r.gates[reserved1].spare, r.gates[reserved2].spare = wideSpare, wideSpare
	r.sendRescuable(false)
	r.wait(20 * ms)
	r.expectNoJobs(replica1, replica2)
}

func TestAPoolTakesFewRescuesForEachCore(t *testing.T) {
	r := newRig(t)
	for round := 1; round <= 2; round++ {
		for id := range uint64(8) {
			stage := on("serving")
			stage.Or = "model"
			o := r.order(stage)
			o.Begun, o.Cutoff = true, int64(r.time.Add(20*ms))
			r.send(id+1, o, through(0))
		}
		r.wait(20 * ms)
		if got := len(r.gates[replica1].jobs) + len(r.gates[replica2].jobs); got != 2*rescuesPerCore*round {
			t.Fatalf("two cores have had %d rescues in %d rounds", got, round)
		}
	}
}

func TestALoneCoreTakesNoRescue(t *testing.T) {
	r := newRig(t)
	r.Lost(r.time, r.gates[replica2].Host)
	r.sendRescuable(false)
	r.wait(20 * ms)
	r.expectNoJobs(replica1)
}

func TestAStepWithTimeForOneTryGoesToAReplicaOnlyIfItsOwnPoolIsBusy(t *testing.T) {
	r := newRig(t)
	var pools []string
	r.onJob = func(h *Host, _ *pb.Job) { pools = append(pools, h.Pool) }
	for id := range uint64(3) {
		stage := on("serving")
		stage.Or = "model"
		o := r.order(stage)
		o.Begun, o.Cutoff = true, int64(r.time.Add(3*ms))
		r.send(id+1, o, through(0))
	}
	if !slices.Equal(pools, []string{"serving", "serving", "model"}) {
		t.Errorf("with two idle cores of their own, three steps went to %v", pools)
	}
}

func TestAStageIsNotRefusedWhileItsOtherPoolIsIdle(t *testing.T) {
	r := newRig(t)
	stage := on("serving")
	stage.Or, stage.CostNs = "model", int64(10*ms)
	refused := false
	for id := uint64(1); id <= 20 && !refused; id++ {
		r.send(id, r.order(stage), through(0))
		refused = r.about(id).GetVerdict() == pb.Verdict_VERDICT_BUSY
	}
	if first, second := len(r.gates[replica1].jobs), len(r.gates[replica2].jobs); !refused || first != 1 || second != 1 {
		t.Errorf("the replicas got %d and %d jobs, and a plan was refused once they were busy: %v", first, second, refused)
	}
}

// splitUntilRefused sends plans in four parts to a stage with another pool, until one is refused or reaches a replica. It returns how many parts the replicas then run.
func splitUntilRefused(t *testing.T) (spilled int) {
	r := newRig(t)
	stage := on("serving")
	stage.Or, stage.CostNs = "model", int64(40*ms)
	waiting := func() int { return len(r.gates[replica1].jobs) + len(r.gates[replica2].jobs) }
	for id := uint64(1); id <= 20; id++ {
		o := r.order(stage)
		for n := range uint32(4) {
			quarter := through(0)
			quarter.Share, quarter.Number = 0.25, n
			r.send(id, o, quarter)
			o = nil
		}
		if waiting() > 0 || r.about(id).GetVerdict() == pb.Verdict_VERDICT_BUSY {
			for ; waiting() > 0; spilled++ {
				r.report(answer("part"), replica1, replica2)
			}
			return spilled
		}
	}
	t.Fatal("no plan was refused or moved")
	return 0
}

func TestOnePartOfASplitDoesNotSpillAndLeaveTheRestInAFullQueue(t *testing.T) {
	if spilled := splitUntilRefused(t); spilled%4 != 0 {
		t.Errorf("%d of a plan's four parts went to replicas", spilled)
	}
}

func TestASplitIsNotRefusedWhileItsOtherPoolIsIdle(t *testing.T) {
	if splitUntilRefused(t) == 0 {
		t.Error("it was refused")
	}
}

func TestAStageThatWasPricedOnReplicasDoesNotSpillOntoReservedHosts(t *testing.T) {
	r := newRig(t)
	stage := on("model")
	stage.Or, stage.CostNs = "serving", int64(10*ms)
	for id := uint64(1); id <= 20; id++ {
		r.send(id, r.order(stage), through(0))
	}
	r.wait(100 * ms)
	r.expectNoJobs(reserved1, reserved2)
}
