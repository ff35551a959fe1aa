package dispatch

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/control/directory"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestAPartGoesFromStepToStepAndIsAnsweredOnce(t *testing.T) {
	r := newRig(t)
	part := through(0, 1)
	part.Number, part.Steps[1].Carries = 7, []*pb.Carry{{From: 1, To: 2}}
	r.send(1, r.order(on("store"), on("model")), part)
	r.expectNoJobs(shardB, replica1, replica2)
	r.report(answer("first"), shardA)
	if j := r.report(answer("second"), replica1, replica2); len(j.Replies) != 1 || string(j.Replies[0]) != "first" {
		t.Errorf("the second step's job was %v", j)
	}
	if m := r.about(1); m.GetPart() != 7 || len(m.Replies) != 2 || string(m.Replies[1]) != "second" || m.Gates[0] != shardA {
		t.Errorf("the client was told %v", m)
	}
	told := len(r.told)
	r.say(shardA, &pb.FromGate{Job: 1, News: pb.JobNews_JOB_NEWS_ANSWERED})
	if r.wait(time.Second); len(r.told) != told {
		t.Errorf("then it was told %v", r.told[told:])
	}
	r.expectEmpty()
}

func TestAStepThatFailsEndsItsPart(t *testing.T) {
	r := newRig(t)
	r.send(1, r.order(on("store"), on("model")), through(0, 1))
	failure := answer("no")
	failure.Failed = true
	r.report(failure, shardA)
	if m := r.about(1); len(m.GetReplies()) != 1 {
		t.Errorf("the client was told %v", m)
	}
	r.expectNoJobs(replica1, replica2)
}

func TestOnlyAnOrderStillUnderWayIsVouchedFor(t *testing.T) {
	for _, answered := range []bool{false, true} {
		r := newRig(t)
		o := r.order(on("model"))
		o.VouchAt = int64(r.time.Add(10 * ms))
		if r.send(1, o, through(0)); answered {
			r.report(answer("whole"), replica1, replica2)
		}
		if r.wait(9 * ms); r.about(1).GetVouch() {
			t.Error("it was vouched for early")
		}
		if r.wait(2 * ms); r.about(1).GetVouch() == answered {
			t.Errorf("answered is %v, and the client was last told %v", answered, r.about(1))
		}
	}
}

func TestCallsThatComeLateNeverStart(t *testing.T) {
	for name, delay := range map[string]func(*rig){
		"an order held by a cut": func(r *rig) {
			o := r.order(on("model"))
			r.wait(101 * ms)
			r.send(1, o, through(0))
		},
		"a part that a paused dispatcher reads before its timer runs": func(r *rig) {
			r.send(1, r.order(on("store")), nil)
			r.time = r.time.Add(101 * ms)
			r.send(1, nil, through(0))
		},
		"a step whose turn comes after a pause": func(r *rig) {
			r.send(1, r.order(on("store"), on("model")), through(0, 1))
			r.time = r.time.Add(101 * ms)
			r.report(answer("first"), shardA)
		},
		"an order after the dispatcher's lease": func(r *rig) {
			r.Renew(r.time, r.time.Add(ms))
			r.time = r.time.Add(2 * ms)
			r.send(1, r.order(on("model")), through(0))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			delay(r)
			r.wait(time.Second)
			r.expectNoJobs(replica1, replica2, shardA)
			r.expectEmpty()
		})
	}
}

func TestAStrangerAtAGatesAddressGetsNoWork(t *testing.T) {
	r := newRig(t)
	r.Lost(r.time, r.gates[shardA].Host)
	if r.say(shardA, &pb.FromGate{Gate: shardB}) || r.say(shardA, &pb.FromGate{}) {
		t.Error("the stranger was taken for the gate")
	}
	r.send(1, r.order(on("store")), through(0))
	if got := r.about(1).GetVerdict(); got != pb.Verdict_VERDICT_NO_HOST {
		t.Errorf("the verdict was %v", got)
	}
	r.expectNoJobs(shardA, shardB)
}

// losses are the ways in which a cell learns that gates are gone.
var losses = map[string]func(r *rig, gates ...uint64){
	"reset": func(r *rig, gates ...uint64) {
		for _, id := range gates {
			r.Lost(r.time, r.gates[id].Host)
		}
	},
	"notice": func(r *rig, gates ...uint64) {
		for _, id := range gates {
			g := r.gates[id]
			g.intake = pb.Intake_INTAKE_NONE
			for r.say(id, &pb.FromGate{}); len(g.jobs) > 0; {
				r.report(refusal(), id)
			}
		}
	},
	"directory": func(r *rig, gates ...uint64) {
		members := slices.Clone(fleet)
		for i, m := range members {
			members[i] = directory.Member{ID: m.ID, Opportunistic: m.Opportunistic, Usable: !slices.Contains(gates, m.ID)}
		}
		r.SetGates(r.time, members)
	},
}

func TestWorkPricedOnReplicasNeverGoesToAReservedHost(t *testing.T) {
	for how, lose := range losses {
		for name, stage := range map[string]*pb.OrderStage{
			"its own pool":   {Pool: "model", Or: "serving", CostNs: int64(ms)},
			"its other pool": {Pool: "serving", Or: "model", OrIsCheaper: true, CostNs: int64(ms)},
		} {
			t.Run(how+" of "+name, func(t *testing.T) {
				r := newRig(t)
				r.send(1, r.order(stage), through(0))
				r.send(2, r.order(on("store"), stage), through(0, 1))
				lose(r, replica1, replica2)
				r.report(answer("first"), shardA)
				r.send(3, r.order(stage), through(0))
				r.wait(time.Second)
				r.expectNoJobs(reserved1, reserved2)
				r.expectEmpty()
			})
		}
	}
}

func TestLostCapacityLeadsToNoSecondChoice(t *testing.T) {
	for how, lose := range losses {
		for name, gates := range map[string][]uint64{"the shard": {shardA}, "a later stage's pool": {reserved1, reserved2}} {
			t.Run(how+" of "+name, func(t *testing.T) {
				r := newRig(t)
				send := func(id uint64, p *pb.Part) {
					o := r.order(on("store"), on("serving"))
					o.Second, o.SecondCostNs = 10, int64(ms)
					r.send(id, o, p)
				}
				send(1, through(0, 1))
				send(2, nil)
				lose(r, gates...)
				send(3, through(0, 1))
				r.wait(time.Second)
				for _, m := range r.told {
					if m.Verdict == pb.Verdict_VERDICT_SWITCH || m.Verdict == pb.Verdict_VERDICT_BUSY {
						t.Errorf("the client was told %v", m)
					}
				}
			})
		}
	}
}

func TestAJobOnALostConnectionIsNotSentAgain(t *testing.T) {
	r := newRig(t)
	jobs := 0
	var first *Host
	r.onJob = func(h *Host, _ *pb.Job) { jobs, first = jobs+1, h }
	r.send(1, r.order(on("model")), through(0))
	r.Lost(r.time, first)
	if r.wait(time.Second); jobs != 1 || r.about(1).GetVerdict() != pb.Verdict_VERDICT_DROPPED {
		t.Errorf("%d jobs were sent, and the client was told %v", jobs, r.about(1))
	}
}

func TestClientsAreSentElsewhereWhileGatesTalkButCannotHear(t *testing.T) {
	r := newRig(t)
	hear := func(deaf bool) string {
		for range 1000 {
			for _, m := range fleet {
				g := r.gates[m.ID]
				g.pinged, g.deaf = g.deaf && !deaf, deaf // The cut held a ping.
				r.say(m.ID, &pb.FromGate{})
			}
			r.wait(ms)
		}
		return r.about(0).Closed
	}
	if closed := hear(true); closed != noGates {
		t.Errorf("a second into the cut, clients have been told %q", closed)
	}
	if closed := hear(false); closed != "" {
		t.Errorf("a second after it, clients have been told %q", closed)
	}
}

func TestClientsAreSentElsewhereBeforeTheLeaseEnds(t *testing.T) {
	r := newRig(t)
	r.Renew(r.time, r.time.Add(4*time.Second))
	if r.wait(3900 * ms); r.about(0).Closed != noLease {
		t.Errorf("clients have been told %v", r.about(0))
	}
}

func TestAFloodIsHeldWithinTheLimitWhateverFieldCarriesIt(t *testing.T) {
	slowtest.Sweep(t)
	for name, fill := range map[string]func(*pb.Order, *pb.Part, string){
		"a call":  func(_ *pb.Order, p *pb.Part, s string) { p.Steps[0].Call = []byte(s) },
		"a plan":  func(o *pb.Order, _ *pb.Part, s string) { o.Plan = s },
		"a stage": func(o *pb.Order, _ *pb.Part, s string) { o.Stages[0].Name = s },
		"carries": func(_ *pb.Order, p *pb.Part, s string) {
			p.Steps[0].Carries = slices.Repeat([]*pb.Carry{{}}, len(s)/64)
		},
		"a later kind": func(_ *pb.Order, p *pb.Part, s string) { p.ProtoReflect().SetUnknown([]byte(s)) },
	} {
		for _, size := range []int{16 << 10, 1 << 20} {
			r := newRig(t)
			o, p := r.order(on("model")), through(0)
			o.Begun, o.Cutoff = true, math.MaxInt64
			fill(o, p, strings.Repeat("x", size))
			r.onJob = func(_ *Host, j *pb.Job) {
				if rest := proto.Size(j) - len(j.Call); rest > 64<<10 {
					t.Fatalf("%s: a job has %d bytes beside its call, so its frame may not fit", name, rest)
				}
			}
			for id := range uint64(2 * MaxClientHeld / size) {
				r.FromClient(r.time, r.client, &pb.FromClient{Id: id + 1, Order: o, Part: p})
			}
			if kept := len(r.orders) * size; kept > MaxClientHeld {
				t.Errorf("%s of %d bytes: %d MB are kept for one client", name, size, kept>>20)
			}
			r.Leave(r.time, r.client)
			r.expectEmpty()
		}
	}
}

func TestAPlanMayHaveAllItsCallsOutAtOnce(t *testing.T) {
	const calls = 1024 // as docs/sdk.md says
	r := newRig(t)
	o := r.order(on("store"))
	o.Stages[0].CostNs, o.Cutoff = 1000, int64(r.time.Add(time.Second))
	for range calls {
		r.send(1, o, through(0))
	}
	for range calls {
		r.report(answer(""), shardA)
	}
}

func TestNoOrderOutlivesTheLongestWindow(t *testing.T) {
	r := newRig(t)
	o := r.order(on("store"))
	o.Cutoff = int64(mono.Time(math.MaxInt64))
	r.send(1, o, through(0))
	r.wait(maxWindow)
	r.expectEmpty()
}

func TestAGateIsNotSilentWhileALargeJobIsOnItsWay(t *testing.T) {
	r := newRig(t)
	g, o, p := r.gates[shardA], r.order(on("store")), through(0)
	g.deaf, o.Cutoff, p.Steps[0].Call = true, int64(r.time.Add(time.Minute)), make([]byte, 4<<20)
	r.send(1, o, p)
	if r.wait(200 * ms); !g.using {
		t.Error("it was given up after 200 ms")
	}
	if r.wait(time.Second); g.using {
		t.Error("it is still used after a second")
	}
}

func TestBegunPlansGoFirstAndThenTheMostValuable(t *testing.T) {
	r := newRig(t)
	r.Lost(r.time, r.gates[replica2].Host)
	g := r.gates[replica1]
	// The one replica is about to have a core, so parts queue without being refused.
	g.slots, g.unseen.small = 1, maxUnseen
	for id, plan := range []string{"cheap", "dear", "begun"} {
		o := r.order(on("model"))
		o.Plan, o.Value, o.Begun = plan, []float64{10, 90, 1}[id], plan == "begun"
		r.send(uint64(id+1), o, through(0))
	}
	r.say(replica1, &pb.FromGate{})
	for _, want := range []string{"begun", "dear", "cheap"} {
		if got := r.report(answer(""), replica1).Plan; got != want {
			t.Errorf("%s went where %s should have", got, want)
		}
	}
}

func TestAnswersOfTheLastStageLeaveTogether(t *testing.T) {
	failure := answer("no")
	failure.Failed = true
	for name, c := range map[string]struct {
		stages []*pb.OrderStage
		first  *pb.FromGate
		waits  bool
	}{
		"the last stage":   {[]*pb.OrderStage{on("model")}, answer("first"), true},
		"an earlier stage": {[]*pb.OrderStage{on("model"), on("serving")}, answer("first"), false},
		"a large answer":   {[]*pb.OrderStage{on("model")}, answer(strings.Repeat("x", maxGathered)), false},
		"a failure":        {[]*pb.OrderStage{on("model")}, failure, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			for i, o := range []*pb.Order{r.order(c.stages...), nil} {
				half := through(0)
				half.Number, half.Share = uint32(i), 0.5
				r.send(1, o, half)
			}
			before := len(r.told)
			if r.report(c.first, replica1, replica2); (len(r.told) == before) != c.waits {
				t.Errorf("after the first answer, the client was told %d things", len(r.told)-before)
			}
			r.report(answer("second"), replica1, replica2)
			if told := r.told[before:]; len(told) != 2 || told[0].Part == told[1].Part || string(told[1].Replies[0]) != "second" {
				t.Errorf("after both, it was told %d things", len(told))
			}
			r.wait(time.Second)
			r.expectEmpty()
		})
	}
}

func TestAStepIsRescuedSoonerFromABusyPool(t *testing.T) {
	rescuedAfter := func(spare float64) time.Duration {
		r := newRig(t)
		r.gates[reserved1].spare, r.gates[reserved2].spare = spare, spare
		stage := on("serving")
		stage.Or = "model"
		o, start := r.order(stage), r.time
		o.Cutoff = int64(start.Add(20 * ms))
		r.send(1, o, through(0))
		for len(r.gates[replica1].jobs)+len(r.gates[replica2].jobs) == 0 {
			if r.wait(ms / 10); r.about(1) != nil {
				t.Fatalf("no replica got the step, and the client was told %v", r.about(1))
			}
		}
		return r.time.Sub(start)
	}
	if busy, calm := rescuedAfter(0.3), rescuedAfter(0.7); busy > calm-ms {
		t.Errorf("it went to a replica after %v on busy hosts, and %v on calm ones", busy, calm)
	}
}

func TestAShardedStageThatAGateCallsIsNotTakenForOneThatNeverFinishes(t *testing.T) {
	r := newRig(t)
	for id := range uint64(100) {
		o := r.order(on("model"), on("store"))
		r.send(id+1, o, through(0))
		r.report(answer(""), replica1, replica2) // It fails once the plan is turned away.
		r.FromClient(r.time, r.client, &pb.FromClient{Id: id + 1, Withdraw: true, Finished: true})
	}
	r.expectEmpty()
}

func TestAnUntimelyOrderIsNotSaidToLackHosts(t *testing.T) {
	r := newRig(t)
	o := r.order(on("model"))
	o.Cutoff = int64(r.time)
	if r.send(1, o, through(0)); r.about(1).GetVerdict() != pb.Verdict_VERDICT_DROPPED {
		t.Errorf("the client was told %v", r.about(1))
	}
}

func TestFinishedOrdersShareAWakeUpAndStillTakeParts(t *testing.T) {
	r := newRig(t)
	for id := range uint64(10) {
		r.wait(ms)
		r.send(id+1, r.order(on("model")), through(0))
		r.report(answer("a"), replica1, replica2)
	}
	for _, o := range r.orders {
		if o.wakeAt != r.orders[0].wakeAt {
			t.Fatalf("finished orders are due at %v and %v", o.wakeAt, r.orders[0].wakeAt)
		}
	}
	cutoff := r.client.orders[1].cutoff
	r.send(1, nil, through(0))
	if r.wait(cutoff.Sub(r.time)); r.client.orders[1] != nil || len(r.gates[replica1].jobs)+len(r.gates[replica2].jobs) != 1 {
		t.Error("a further part was not sent, or has outlived its cutoff")
	}
	r.wait(forgetEvery)
	r.expectEmpty()
}

func TestEveryHostOfALargePoolGetsWork(t *testing.T) {
	r := newRig(t)
	members := make([]directory.Member, 3*fewHosts)
	for i := range members {
		members[i] = directory.Member{ID: uint64(100 + i), Pool: "model", Cores: 1, Opportunistic: true, Usable: true}
	}
	r.SetGates(r.time, members)
	for _, m := range members {
		r.say(m.ID, &pb.FromGate{Gate: m.ID})
	}
	for _, m := range members {
		o := r.order(on("model"))
		o.Size = 10
		r.send(m.ID, o, through(0))
	}
	for _, m := range members {
		if jobs := len(r.gates[m.ID].jobs); jobs != 1 {
			t.Errorf("gate %d has %d jobs", m.ID, jobs)
		}
	}
}
