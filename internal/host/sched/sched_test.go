package sched

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/lease"
	"github.com/lanternfeed/ebb/internal/control/meter"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const ms = time.Millisecond

// host is a scheduler on virtual time, with its effects written down.
type host struct {
	*Scheduler
	t       testing.TB
	now     mono.Time
	log     []string
	running map[uint64]bool
	told    *pb.FromGate // the last frame
	frames  int
}

func newHost(t testing.TB, cfg Config) *host {
	h := &host{t: t, now: mono.Time(time.Hour), running: map[uint64]bool{}}
	h.Scheduler = New(h.now, cfg, h, meter.NewGate())
	h.Connect(h.now, 0)
	return h
}

func leased(t testing.TB, cfg Config) *host {
	h := newHost(t, cfg)
	h.lease(1)
	h.wait(10 * ms)
	return h
}

func (h *host) lease(share float64) {
	h.Grant(h.now, lease.Grant{Expires: h.now.Add(4 * time.Second), Share: share, Slices: map[string]float64{"items": 100}})
}

func (h *host) note(what string, id uint64) { h.log = append(h.log, fmt.Sprint(what, " ", id)) }
func (h *host) Abort(k Key)                 { h.note("abort", k.Job) }
func (h *host) Pause(k Key)                 { h.note("pause", k.Job); delete(h.running, k.Job) }
func (h *host) Run(k Key, _ *pb.Job)        { h.note("run", k.Job); h.running[k.Job] = true }

func (h *host) Tell(_ uint64, m *pb.FromGate) {
	h.told = m
	h.frames++
	if what := map[pb.JobNews]string{pb.JobNews_JOB_NEWS_REFUSED: "refuse", pb.JobNews_JOB_NEWS_STUCK: "stuck"}[m.News]; what != "" {
		h.note(what, m.Job)
	}
}

func (h *host) wait(d time.Duration) {
	end := h.now.Add(d)
	for h.Next() <= end {
		if h.Next() <= h.now {
			h.t.Fatalf("Next is %v before now, so a timer would spin", h.now.Sub(h.Next()))
		}
		h.now = h.Next()
		h.Advance(h.now)
	}
	h.now = end
	h.Advance(end)
}

func (h *host) expect(want ...string) {
	h.t.Helper()
	if !slices.Equal(h.log, want) {
		h.t.Fatalf("effects %q, want %q", h.log, want)
	}
	h.log = nil
}

func (h *host) part(priority float64, cost, within time.Duration) *pb.Job {
	by := int64(h.now.Add(within))
	return &pb.Job{Priority: priority, Units: cost.Seconds(), CostNs: int64(cost), Sent: int64(h.now), FinishBy: by, Rank: by}
}

func (h *host) send(id uint64, j *pb.Job) { j.Id = id; h.Hear(h.now, 0, &pb.ToGate{Job: j}) }
func (h *host) cancel(id uint64)          { h.Hear(h.now, 0, &pb.ToGate{Cancel: id}) }
func (h *host) arrive()                   { h.Load().Begin(h.now); h.Advance(h.now) }
func (h *host) leave()                    { h.Load().End(h.now); h.Advance(h.now) }
func (h *host) done(id uint64) {
	delete(h.running, id)
	h.Done(h.now, Key{Job: id}, nil, true)
}

func (h *host) start(id uint64, j *pb.Job) {
	h.t.Helper()
	h.send(id, j)
	h.expect(fmt.Sprint("run ", id))
}

// serve runs baseline for three seconds.
func (h *host) serve(busy, idle time.Duration) {
	for end := h.now.Add(3 * time.Second); h.now < end || h.quiet.on; h.wait(idle) {
		h.lease(1)
		h.arrive()
		h.wait(busy)
		h.leave()
	}
}

func TestNoLeaseAdmitsNothing(t *testing.T) {
	h := newHost(t, Config{Cores: 1})
	begun := h.part(1, ms, 50*ms)
	begun.Begun = true
	h.send(1, h.part(1, ms, 50*ms))
	h.send(2, begun)
	h.expect("refuse 1", "refuse 2")
}

func TestTheEndOfTheLeaseEndsWorkInProgress(t *testing.T) {
	h := leased(t, Config{Cores: 1})
	h.start(1, h.part(1, 10*time.Second, 20*time.Second))
	h.wait(3980 * ms)
	h.expect()
	h.wait(20 * ms)
	h.expect("abort 1", "refuse 1")
}

func TestExtraWorkGivesWayToBaseline(t *testing.T) {
	h := leased(t, Config{Cores: 1})
	h.start(1, h.part(1, 5*ms, 50*ms))
	h.arrive()
	h.expect("pause 1")
	h.wait(3 * ms)
	h.leave()
	h.expect("run 1")
}

func TestOneOfSeveralCoresStaysFree(t *testing.T) {
	h := leased(t, Config{Cores: 4, KeepFree: 1})
	h.arrive()
	for id := range uint64(3) {
		h.send(id+1, h.part(1, 5*ms, 50*ms))
	}
	h.expect("run 1", "run 2")
}

func TestUnslicedWorkKeepsItsSlotUntilItReturns(t *testing.T) {
	h := leased(t, Config{Cores: 2, KeepFree: 1, Unsliced: true})
	h.start(1, h.part(1, 5*ms, 50*ms))
	h.arrive()
	h.leave()
	h.cancel(1)
	h.wait(ms)
	h.send(2, h.part(1, 5*ms, 20*ms))
	h.expect("abort 1")
	h.done(1)
	h.expect("run 2")
}

func TestAJobOfEarlierRankTakesTheCore(t *testing.T) {
	h := leased(t, Config{Cores: 1})
	h.start(1, h.part(1, 5*ms, 50*ms))
	h.send(2, h.part(1, 5*ms, 60*ms))
	h.send(3, h.part(1, 5*ms, 20*ms))
	h.expect("run 3", "pause 1")
	h.done(3)
	h.expect("run 1")
}

func TestAFullGateDropsTheLeastValuable(t *testing.T) {
	h := leased(t, Config{Cores: 1})
	h.arrive()
	for id := range uint64(MaxHeld + 1) {
		h.send(id+1, h.part(float64(id+1), ms, 50*ms))
	}
	h.expect("refuse 1")
}

func TestWhatCannotFinishOrMakesNoSenseIsRefusedAtOnce(t *testing.T) {
	h := leased(t, Config{Cores: 1})
	h.send(1, h.part(1, 20*ms, 10*ms))
	h.send(2, h.part(math.NaN(), ms, 10*ms))
	refund := h.part(1, ms, 10*ms)
	refund.Draws = []*pb.Draw{{Cap: "items", Amount: -1000}}
	h.send(3, refund)
	delayed := h.part(1, ms, 10*ms)
	h.wait(10 * ms)
	h.send(4, delayed)
	h.expect("refuse 1", "refuse 2", "refuse 3", "refuse 4")
}

func TestAJobThatBaselineKeepsWaitingIsReportedAndKeepsItsPlace(t *testing.T) {
	h := leased(t, Config{Cores: 1})
	h.serve(3*ms, 3*ms)
	p := h.part(1, 3*ms, 50*ms)
	p.PatienceNs = int64(8 * ms)
	h.start(1, p)
	h.arrive()
	h.expect("pause 1")
	h.arrive()
	h.expect("stuck 1")
	h.leave()
	h.leave()
	h.expect("run 1")
}

func TestAJobThatOnlyWaitsForAnotherIsNotReported(t *testing.T) {
	h := leased(t, Config{Cores: 1})
	h.serve(3*ms, 3*ms)
	h.start(1, h.part(1, ms, 50*ms))
	p := h.part(1, 3*ms, 50*ms)
	p.PatienceNs = int64(2 * ms)
	h.send(2, p)
	h.expect()
	h.arrive()
	h.expect("pause 1", "stuck 2")
}

func TestAJobStartsWithLessTimeThanItsCostOnlyAsFarAsItsSlack(t *testing.T) {
	h := leased(t, Config{Cores: 1})
	p := h.part(1, 40*ms, 30*ms)
	p.SlackNs = int64(5 * ms)
	h.send(1, p)
	h.expect("refuse 1")
	p = h.part(1, 40*ms, 30*ms)
	p.SlackNs = int64(15 * ms)
	h.start(2, p)
}

func TestACallThatRunsOnAfterItIsGivenUpTellsItsWholeTime(t *testing.T) {
	h := leased(t, Config{Cores: 1, Unsliced: true})
	h.start(1, h.part(1, 10*ms, 20*ms))
	h.wait(35 * ms)
	h.Done(h.now, Key{Job: 1}, nil, false)
	if got := h.told.Unfinished; len(got) != 1 || got[0].WholeNs != int64(35*ms) || h.told.Open != 1 {
		t.Errorf("the dispatcher was told %v", h.told)
	}
}

func TestAGateThatFailsFastRests(t *testing.T) {
	h := leased(t, Config{Cores: 1})
	for id := range uint64(4) {
		h.start(id+1, h.part(1, 5*ms, 50*ms))
		h.Done(h.now, Key{Job: id + 1}, nil, false)
		h.Hear(h.now, 0, &pb.ToGate{Blame: true})
	}
	h.send(8, h.part(1, 5*ms, 50*ms))
	if h.wait(blameRest + closedPoll); h.told.Intake != pb.Intake_INTAKE_ALL {
		t.Errorf("after its rest, the gate last said %v", h.told)
	}
	h.send(9, h.part(1, 5*ms, 50*ms))
	h.expect("refuse 8", "run 9")
}

func TestAReclaimFinishesWhatFitsAndRefusesTheRest(t *testing.T) {
	h := leased(t, Config{Cores: 2})
	h.start(1, h.part(1, 5*ms, time.Second))
	h.start(2, h.part(1, 500*ms, time.Second))
	h.Reclaim(h.now, 200*ms)
	h.send(3, h.part(1, ms, time.Second))
	h.expect("abort 2", "refuse 2", "refuse 3")
	h.done(2)
	h.Resume(h.now)
	h.start(4, h.part(1, ms, time.Second))
}

func TestALongQueueClosesTheHostBeforeTheAverageShowsIt(t *testing.T) {
	intake := func(queue int) pb.Intake {
		h := leased(t, Config{Cores: 1})
		h.serve(2*ms, 2*ms)
		for range queue {
			h.arrive()
		}
		return h.told.Intake
	}
	if short, long := intake(2), intake(40); short != pb.Intake_INTAKE_ALL || long != pb.Intake_INTAKE_NONE {
		t.Errorf("%v behind a short queue, and %v behind a long one", short, long)
	}
}

func TestAFullHostClosesAndOpensAgain(t *testing.T) {
	h := leased(t, Config{Cores: 1})
	if h.serve(9*ms, ms); h.told.Intake != pb.Intake_INTAKE_NONE {
		t.Errorf("a host a tenth idle said %v", h.told)
	}
	h.send(1, h.part(1, ms/2, 50*ms))
	h.expect("refuse 1")
	frames := h.frames
	if h.serve(9*ms, ms); h.frames != frames {
		t.Errorf("a closed host sent %d frames", h.frames-frames)
	}
	if h.serve(5*ms, 5*ms); h.told.Intake != pb.Intake_INTAKE_ALL {
		t.Errorf("a host half idle said %v", h.told)
	}
}

// saturate keeps a one-core host supplied with 2 ms parts, and returns how many ran.
func (h *host) saturate(d time.Duration, share float64, draws ...*pb.Draw) (ran int) {
	for id, end := uint64(1), h.now.Add(d); h.now < end; id++ {
		h.lease(share)
		p := h.part(1, 2*ms, 3*ms)
		p.Draws = draws
		h.send(id, p)
		h.wait(2 * ms)
		if h.running[id] {
			ran++
			h.done(id)
		}
	}
	return ran
}

func TestTheShareBoundsCPU(t *testing.T) {
	if ran := newHost(t, Config{Cores: 1}).saturate(10*time.Second, 0.2); ran < 950 || ran > 1010 {
		t.Errorf("%d parts of 2 ms ran in 10 s at a share of 0.2, want about 1000", ran)
	}
}

func TestTheSliceBoundsDraws(t *testing.T) {
	h := newHost(t, Config{Cores: 1})
	h.lease(1)
	h.wait(time.Second) // A slice counts once it has been held for so long.
	if ran := h.saturate(10*time.Second, 1, &pb.Draw{Cap: "items", Amount: 10}); ran < 95 || ran > 100 {
		t.Errorf("%d draws of 10 in 10 s from a slice of 100/s, want just under 100", ran)
	}
}

func TestWorkThatDoesNotYieldIsThrottledAndForgiven(t *testing.T) {
	h := leased(t, Config{Cores: 1})
	run := func(windows int, slice time.Duration) float64 {
		for range windows {
			h.lease(1)
			h.arrive()
			h.leave()
			h.wait(ms)
			h.Slice(slice)
			h.wait(guardWindow)
		}
		return h.Share(h.now)
	}
	if share := run(5, 40*ms); share > 0.1 {
		t.Errorf("share is %.2f after slices of 40 ms", share)
	}
	if share := run(40, ms/10); share != 1 {
		t.Errorf("share is %.2f long after the last long slice", share)
	}
}

func TestAStarvedMachineHoldsExtraWorkDownIfItHasBaseline(t *testing.T) {
	h := leased(t, Config{Cores: 1})
	for _, c := range []struct {
		name        string
		reports     int
		loss        float64
		baseline    bool
		least, most float64
	}{
		{"a replica", 20, 0.3, false, 1, 1},
		{"a small loss", 40, 0.015, true, 1, 1},
		{"no loss", 40, 0, true, 1, 1},
		{"one pause", 1, 0.5, true, 1, 1},
		{"a middling loss", 20, 0.03, true, 0.4, 0.6},
		{"a heavy loss, after a second", 3, 0.08, true, 0.1, 0.15},
		{"three seconds after it", 8, 0, true, 1, 1},
	} {
		for range c.reports {
			if h.lease(1); c.baseline {
				h.arrive()
				h.leave()
			}
			h.wait(400 * ms)
			h.Stolen(h.now, c.loss)
		}
		if share := h.Share(h.now); share < c.least || share > c.most {
			t.Errorf("%s: the share is %.2f", c.name, share)
		}
	}
}

func TestAHostWithBaselineIsSometimesQuiet(t *testing.T) {
	h, quiet := newHost(t, Config{Cores: 1, Seed: 1}), 0
	const calls = 200000
	for range calls {
		h.arrive()
		h.wait(5 * ms)
		h.leave()
		h.wait(5 * ms)
		if h.Quiet() {
			quiet++
		}
	}
	if share := float64(quiet) / calls; share < 0.7*quietShare || share > 1.3*quietShare {
		t.Errorf("quiet for %.3f of the time, want about %.3f", share, quietShare)
	}
	if busy := h.Totals().BaselineBusy; busy != calls*5*ms {
		t.Errorf("baseline was busy for %v, want %v", busy, calls*5*ms)
	}
}

// Whatever dispatchers and baseline do, in whatever order, extra work never holds a
// core that baseline wants, and nothing is left behind.
func TestBaselineAlwaysHasItsCores(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 1))
		cfg := Config{Cores: 1 + r.IntN(4), Seed: seed}
		cfg.KeepFree = min(cfg.Cores-1, 1)
		h := leased(t, cfg)
		for next := range uint64(400) {
			id := next - uint64(r.IntN(int(min(next, 6))+1))
			switch r.IntN(8) {
			case 0:
				h.arrive()
			case 1, 2:
				if h.Load().InFlight() > 0 {
					h.leave()
				}
			case 3, 4:
				p := h.part(r.Float64(), time.Duration(1+r.IntN(8))*ms, time.Duration(r.IntN(40))*ms)
				p.Begun, p.PatienceNs = r.IntN(2) == 0, int64(r.IntN(20))*int64(ms)
				h.send(next+1, p)
			case 5, 6:
				h.cancel(id)
			default:
				h.wait(time.Duration(r.IntN(3000)) * time.Microsecond)
			}
			for _, j := range slices.Clone(h.jobs) {
				if j.aborted || j.running && j.left() == 0 {
					h.done(j.key.Job)
				}
			}
			if free := max(0, cfg.Cores-cfg.KeepFree-h.Load().InFlight()); len(h.running) > free {
				t.Fatalf("seed %d: %d jobs run on %d free cores", seed, len(h.running), free)
			}
		}
		h.wait(time.Second)
		for _, j := range slices.Clone(h.jobs) {
			if !j.aborted {
				t.Fatalf("seed %d: job %d outlived its deadline", seed, j.key.Job)
			}
			h.done(j.key.Job)
		}
		if h.Jobs() > 0 {
			t.Fatalf("seed %d: %d jobs are left", seed, h.Jobs())
		}
	}
}

func TestNewsOfBaselineIsBoundedByIdleTimeAndStopsWithNoJobs(t *testing.T) {
	const seconds, call = 3, 100 * time.Microsecond
	frames := func(idle time.Duration, jobs bool) int {
		h := leased(t, Config{Cores: 1})
		h.serve(call, idle)
		before := h.frames
		for id := uint64(1); id <= seconds*2; id++ {
			if jobs {
				h.send(id, h.part(1, ms, 0))
			}
			for end := h.now.Add(500 * ms); h.now < end; h.wait(idle) {
				h.arrive()
				h.wait(call)
				h.leave()
			}
		}
		return h.frames - before
	}
	for _, idle := range []time.Duration{call / 2, call, 4 * call} {
		most := seconds * float64(idle) / float64(idle+call) * newsShare / newsCost.Seconds()
		if n := float64(frames(idle, true)); n < most/2 || n > 1.1*most {
			t.Errorf("%v idle between calls: %.0f frames, want up to %.0f", idle, n, most)
		}
	}
	if n := frames(call, false); n > 4 {
		t.Errorf("%d frames to a dispatcher that sends no work", n)
	}
}

func TestAnOvertakenJobIsAwaitedAndRunOnce(t *testing.T) {
	h := leased(t, Config{Cores: 4})
	h.start(3, h.part(1, ms, 50*ms))
	h.start(1, h.part(1, ms, 50*ms))
	h.send(1, h.part(1, ms, 50*ms))
	h.expect()
	if h.done(3); h.told.Seen != 3 || !slices.Equal(h.told.Awaited, []uint64{2}) {
		t.Errorf("the dispatcher was told %v", h.told)
	}
}
