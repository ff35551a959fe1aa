package check

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternfeed/ebb/lab/oracle"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lab/trace"
)

// findings is what is kept of a pair.
type findings struct {
	run      raw.Run
	control  raw.Run
	fleet    *scenario.Fleet
	timeline scenario.Timeline

	latency                          latencies
	controlFailures, treatedFailures failures
	// overheld is the treated requests that a killed client should no longer have had.
	overheld sample
	// newFailures counts the requests that failed in the treated half alone.
	newFailures int
	// others are in the order of Scenario.Others.
	others  []otherService
	means   means
	purity  purity
	decay   decay
	records records
	// mostDrawn is the most extra candidates in any capWindow.
	mostDrawn float64
	// unwitnessed counts enhanced replies for which no worker logged anything.
	unwitnessed int
	// paid is the CPU that enhanced replies used where it may be used, in core-seconds at speed 1.
	paid float64
	// overSplit counts enhanced replies of more parts than the scenario allows.
	overSplit int
	// missed holds the occurrences that reached no node.
	missed scenario.Timeline

	// whole counts from the end of the warm-up; steps are of stepLength.
	whole   tally
	steps   []tally
	seconds []second
	checks  []measure
	zones   []zone
	payload payload
	holds   map[hold]holding
	reasons [scenario.NumPlans]map[string]int
	untried map[string][]int
	// shed holds, for each client of each replica that an occurrence stopped, how
	// long it went on using the replica.
	shed   map[occurrence][]time.Duration
	prices []raw.Resource
	nodes  []report.Node

	controlFootprint, treatedFootprint footprint
	messages                           messageFit
	// gateCores is what hosts use beyond the control's and the extra work, and sidecarCores all that sidecars use.
	gateCores, sidecarCores float64

	// losses is the oracle's value that was not delivered, by cause.
	losses map[string]float64
	// refusals are by reason, among watchedRequests.
	refusals        map[string]refusal
	watchedRequests float64
	// moreFailures has, for each couple of an interleaved pair's slices, its failures on less those off.
	moreFailures []int
}

// occurrence names an occurrence in every pair, although its time may differ.
type occurrence struct{ event, round int }

func nameOf(o *scenario.Occurrence) occurrence { return occurrence{o.Index, o.Round} }

// pair is a pair while it is examined. Its slices are by position in the schedule.
type pair struct {
	*findings
	*schedule
	trace            *trace.Trace
	control, treated *replies
	facts            []fact
	// otherSchedules are in the order of Scenario.Others.
	otherSchedules []*schedule
	// inGroup says which requests belong to each group in use.
	inGroup map[string][]bool
	// cpuOn holds each request's extra CPU on the hosts of some groups, by name.
	cpuOn map[string][]spent
	// strays is extra work for no scheduled request, such as probes.
	strays []raw.Work
	// shardsAnswered is by position, and then by shard.
	shardsAnswered map[int][]uint64

	oracle                       *oracle.Oracle
	costEvents                   scenario.Timeline
	controlClocks, treatedClocks *hostClocks
	// overheads are by resource.
	overheads []overhead
	idle      *idleness
}

// fact is what the checker has worked out about one request.
type fact struct {
	values        [scenario.NumPlans]float32
	oracle        oracle.Shares
	cpu           spent
	size          float32
	shard         uint16
	segment, zone uint8
	// attempted is the plan that the client or any worker names, and delivered is
	// Baseline unless an enhanced reply has been verified.
	attempted, delivered scenario.Plan
	worked               bool
	// answered has a bit for each part of each stage that has had its one useful run.
	// A feature stage that fans out has its bits in pair.shardsAnswered.
	answered [scenario.NumStages]uint64
}

// second is one second's use of CPU, in core-seconds at speed 1.
type second struct {
	resources    []resourceSecond
	oracleByPlan [scenario.NumPlans]float64
	// owed is the true cost of the enhanced replies.
	owed float64
	// At the oracle's prices, unusedCap is what the rest of the cap is worth. regrets has what enhanced
	// requests lost, and then what the others did, by their reason.
	unusedCap float64
	regrets   []float64
}

type resourceSecond struct {
	oracle.Use
	delivered, wasted float64
}

func examine(runs raw.Pair) (*findings, error) {
	treated := cmp.Or(runs.Treated, runs.Control)
	p, err := newPair(runs, treated.Run)
	if err != nil {
		return nil, err
	}
	first, err1 := p.readHalf(runs.Control, raw.Control)
	second, err2 := p.readHalf(treated, raw.Treated)
	if err := errors.Join(err1, err2); err != nil {
		return nil, err
	}
	halves := []*half{first, second}
	p.missed = second.fired.missed(p.timeline)
	var parts errgroup.Group
	parts.Go(func() error { return p.examineRequests(halves, runs.Bare) })
	parts.Go(func() error { return p.readGuards(treated.Guards) })
	parts.Go(func() error { return p.examineRecords(halves) })
	parts.Go(func() (err error) { p.shed, err = p.readShed(treated.GateChanges, second.fired); return })
	parts.Go(func() (err error) { p.nodes, err = readNodes(treated.NodeSamples); return })
	parts.Go(func() (err error) { p.controlFootprint, err = readFootprint(runs.Control, p.fleet.Scenario); return })
	parts.Go(func() (err error) { p.treatedFootprint, err = readFootprint(treated, p.fleet.Scenario); return })
	parts.Go(func() error {
		return treated.Resources.Each(func(r *raw.Resource) { p.prices = append(p.prices, *r) })
	})
	return p.findings, parts.Wait()
}

func (p *pair) examineRequests(halves []*half, bare *raw.Recording) error {
	p.schedule = newSchedule(p.fleet, p.trace, 0, p.fleet.Clients)
	for _, clients := range p.fleet.OtherClients {
		p.otherSchedules = append(p.otherSchedules, newSchedule(p.fleet, p.trace, clients[0], len(clients)))
	}
	var reads errgroup.Group
	reads.Go(func() (err error) {
		p.control, err = p.readReplies(splice(halves, false, (*half).requests), raw.Control)
		return
	})
	reads.Go(func() (err error) {
		p.treated, err = p.readReplies(splice(halves, true, (*half).requests), raw.Treated)
		return
	})
	if bare != nil {
		reads.Go(func() error {
			replies, err := p.readReplies(bare.Requests, raw.Bare)
			if err == nil {
				p.latency.bare = replies.latencies()
			}
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	p.reasons, p.untried, p.overSplit = p.treated.reasons, p.treated.untried, p.treated.overSplit
	p.latency.control, p.latency.treated = p.control.latencies(), p.treated.latencies()
	p.recompute()
	p.countOverdue(halves[0])
	p.countOverdue(halves[1])
	p.controlFailures, p.treatedFailures = p.control.failures, p.treated.failures
	p.idle = p.newIdleness()
	if err := errors.Join(p.readHeld(halves[0]), p.readHeld(halves[1]), p.readClocks(halves), p.readWork(halves)); err != nil {
		return err
	}
	p.measureOverheads()
	p.measureLosses()
	p.idle.measure(p.oracle)
	p.enroll()
	p.markLatencies()
	p.measure()
	return errors.Join(p.examineOthers(halves), p.readPayloads(halves), p.fitMessages(halves[0].Traffics, halves[1].Traffics))
}

func newPair(runs raw.Pair, run raw.Run) (*pair, error) {
	for _, other := range []*raw.Recording{runs.Control, runs.Bare} {
		if other != nil && (!run.SameSetup(other.Run) || run.Seed != other.Run.Seed || !maps.Equal(run.Triggered, other.Run.Triggered)) {
			return nil, fmt.Errorf("the %s and %s runs differ in scenario, size, mode, seed or triggers", run.Arm, other.Run.Arm)
		}
	}
	if !slices.Contains([]raw.Mode{raw.Burn, raw.Timed, raw.Simulated}, run.Mode) {
		return nil, fmt.Errorf("mode %q is not burn, timed or simulated", run.Mode)
	}
	run.Null = run.Null || runs.Treated == nil
	s, err := scenario.Parse([]byte(run.Scenario))
	if err != nil {
		return nil, fmt.Errorf("the recorded scenario: %w", err)
	}
	f, err := s.Size(run.Shape, run.Seed)
	if err != nil {
		return nil, err
	}
	p := &pair{findings: &findings{run: run, control: runs.Control.Run, fleet: f, timeline: f.Timeline(run.Triggered)}}
	p.trace, p.costEvents = trace.New(f, p.timeline), p.timeline.Only(scenario.Cost)
	return p, nil
}

// recompute makes each second's requests again, verifies their replies and asks
// the oracle about them.
func (p *pair) recompute() {
	p99 := percentile(slices.Clone(p.latency.control), 99)
	p.oracle = oracle.New(p.fleet, p.timeline, time.Duration(p99)*time.Microsecond)
	p.facts, p.seconds = make([]fact, len(p.arrivals)), make([]second, seconds(p.fleet.Scenario))
	verified := make([]purity, len(p.seconds))
	inParallel(len(p.seconds), func(n int) {
		from := time.Duration(n) * time.Second
		in := p.between(from, from+time.Second)
		requests := make([]oracle.Request, in.to-in.from)
		for i := in.from; i < in.to; i++ {
			r := p.trace.Request(p.arrivals[i].id, p.arrivals[i].at)
			values := p.trace.TrueValues(&r)
			requests[i-in.from] = oracle.Request{At: r.At, Deadline: r.Deadline, Client: r.Client, Shard: r.Shard, Size: r.Size, Values: values}
			f := fact{size: float32(r.Size), shard: uint16(r.Shard), segment: uint8(r.Segment), zone: uint8(p.fleet.ClientZone(r.Client)), attempted: p.treated.rows[i].plan}
			f.delivered = verified[n].verify(&r, &p.control.rows[i], &p.treated.rows[i], &p.run, &p.fleet.Scenario.Service)
			if f.delivered != scenario.Baseline {
				p.seconds[n].owed += r.Size * p.trueCost(f.delivered, r.At)
			}
			for plan, v := range values {
				f.values[plan] = float32(v)
			}
			p.facts[i] = f
		}
		solution := p.oracle.Solve(from, requests, p.othersIn(from))
		p.keepSolution(n, solution, requests, p.facts[in.from:in.to])
		p.regret(&p.seconds[n], &solution, requests, in)
	})
	for _, v := range verified {
		p.purity.add(v)
	}
}

// keepSolution scales the oracle's allocation up to its upper bound, so that what
// little the solver leaves over counts against the system.
func (p *pair) keepSolution(n int, solution oracle.Solution, requests []oracle.Request, facts []fact) {
	sec := &p.seconds[n]
	for _, use := range solution.Resources {
		sec.resources = append(sec.resources, resourceSecond{Use: use})
	}
	for i, shares := range solution.Shares {
		for plan, share := range shares {
			if share > 0 {
				facts[i].oracle[plan] = share * float32(solution.Value/solution.Attained)
				sec.oracleByPlan[plan] += float64(share) * requests[i].Size * p.trueCost(scenario.Plan(plan), requests[i].At)
			}
		}
	}
}

func (p *pair) trueCost(plan scenario.Plan, at time.Duration) (cost float64) {
	for stage := range scenario.Stage(scenario.NumStages) {
		cost += p.fleet.Scenario.Service.CPU(plan, stage).Seconds() * p.timeline.CostFactor(plan, stage, at)
	}
	return cost
}
