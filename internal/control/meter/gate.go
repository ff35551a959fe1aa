package meter

import (
	"math"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/base/stripe"
	"github.com/lanternfeed/ebb/internal/cost"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Gate meters one gate. It is safe for concurrent use, and its zero value is ready.
type Gate struct {
	latency stripe.Set[latencyTally]

	mu     sync.Mutex
	work   gateTally
	health health
}

// NewGate returns an empty meter.
func NewGate() *Gate { return &Gate{} }

// Baseline counts one baseline call. quiet says that the gate was doing no extra work on purpose.
func (g *Gate) Baseline(took time.Duration, quiet bool) {
	s := stripe.Lock(&g.latency)
	if quiet {
		s.Value.quiet.Add(took)
	} else {
		s.Value.active.Add(took)
	}
	s.Unlock()
}

// Extra counts a stage of a request of some size, and the CPU time that it took. finished is false if it failed or was dropped.
func (g *Gate) Extra(plan, stage string, units float64, cpu time.Duration, finished bool) {
	g.Part(plan, stage, unsplit(units, cpu, finished))
}

// Part is a share of a request's stage that a gate began.
type Part struct {
	// Units is the request's size, times Share.
	Units, Share float64
	CPU          time.Duration
	Finished     bool
	// Whole is what an unfinished part would have taken in all, or 0 if that is not known.
	Whole time.Duration
}

func unsplit(units float64, cpu time.Duration, finished bool) Part {
	return Part{Units: units, Share: 1, CPU: cpu, Finished: finished}
}

// Part is Extra for work that may be split.
func (g *Gate) Part(plan, stage string, p Part) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.health.count(ownName(plan), p.Finished)
	g.work.addExtra(plan, stage, p)
}

func (t *gateTally) addExtra(plan, stage string, p Part) {
	work := stageTally{lost: p.CPU.Seconds()}
	if p.Finished {
		work, p.Whole = stageTally{units: p.Units, seconds: p.CPU.Seconds()}, p.CPU
	}
	if p.Share < 1 {
		work.parts = uint32(math.Round(min(1/p.Share, maxEntries)))
	}
	if into := t.addStage(ownName(plan), ownName(stage), work); p.Finished || p.Whole > 0 {
		into.costs.Add(p.Units/p.Share, p.Share, p.Whole)
	}
	t.use.extra += p.CPU.Seconds()
}

// Drawn counts a draw on a cap, granted or not.
func (g *Gate) Drawn(capName string, wanted, got float64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	d := drawTally{wanted: wanted, got: got}
	if wanted > 0 {
		d.squares, d.calls, d.logs = wanted*wanted, 1, math.Log(wanted)
	}
	g.work.addDraw(capName, d)
}

// Drain returns what was seen over the span since the last call, and forgets it.
// baselineBusy is the core time that baseline used, and usable is the core time
// that extra work could have used, whatever its share.
func (g *Gate) Drain(span, baselineBusy, usable time.Duration, cores int) *pb.GateReport {
	g.mu.Lock()
	t := g.work
	g.work = gateTally{}
	health := g.health.share()
	g.health.fade(span)
	g.mu.Unlock()

	for l := range stripe.Drain(&g.latency) {
		t.quiet.Merge(&l.quiet)
		t.active.Merge(&l.active)
	}
	t.use.total = span.Seconds() * float64(cores)
	t.use.baseline, t.use.usable = baselineBusy.Seconds(), usable.Seconds()*health
	return t.report()
}

// gateTally is a gate report in the making, in a gate or in a relay.
type gateTally struct {
	latencyTally
	use    useTally
	stages table[[2]string, stageTally]
	draws  table[string, drawTally]
}

type (
	latencyTally struct{ quiet, active Sketch }
	useTally     struct {
		total, baseline, usable, extra, surplus, stolen, squeezed, calls, bytes, trips float64
		held                                                                           table[string, float64]
	}
	stageTally struct {
		units, seconds, lost float64
		parts                uint32
		costs                cost.Samples
	}
	drawTally struct{ wanted, got, squares, calls, logs float64 }
)

func (t *gateTally) addStage(plan, stage string, s stageTally) *stageTally {
	into := findOrAdd(&t.stages, [2]string{plan, stage}, maxOfAll)
	into.units += amount(s.units)
	into.seconds += amount(s.seconds)
	into.lost += amount(s.lost)
	into.parts = max(into.parts, min(s.parts, maxEntries))
	return into
}

func (t *gateTally) addDraw(capName string, d drawTally) {
	into := entry(&t.draws, capName, maxOfAll)
	into.wanted += amount(d.wanted)
	into.got += amount(d.got)
	into.squares, into.calls, into.logs = into.squares+d.squares, into.calls+d.calls, into.logs+d.logs
}

func (t *gateTally) merge(r *pb.GateReport) {
	t.use.merge(r.GetUse())
	t.quiet.MergeProto(r.GetQuiet())
	t.active.MergeProto(r.GetActive())
	for _, s := range r.GetStages() {
		if len(s.Plan) <= MaxName && len(s.Stage) <= MaxName {
			t.addStage(s.Plan, s.Stage, stageTally{units: s.Units, seconds: s.Seconds, lost: s.LostSeconds, parts: s.MostParts}).costs.Merge(s.Costs)
		}
	}
	for _, d := range r.GetDraws() {
		t.addDraw(d.Cap, drawTally{wanted: d.Wanted, got: d.Got})
	}
}

func (t *gateTally) report() *pb.GateReport {
	return &pb.GateReport{
		Use: t.use.report(), Quiet: t.quiet.Proto(), Active: t.active.Proto(),
		Stages: list(&t.stages, func(k [2]string, s *stageTally) *pb.StageWork {
			return &pb.StageWork{Plan: k[0], Stage: k[1], Units: s.units, Seconds: s.seconds, LostSeconds: s.lost, MostParts: s.parts, Costs: s.costs.Proto()}
		}),
		Draws: list(&t.draws, func(name string, d *drawTally) *pb.CapDraw {
			return &pb.CapDraw{Cap: name, Wanted: d.wanted, Got: d.got, Squares: d.squares, Calls: d.calls, Logs: d.logs}
		}),
	}
}

func (u *useTally) merge(r *pb.GateUse) {
	total := amount(r.GetTotal())
	u.total += total
	u.baseline += min(amount(r.GetBaseline()), total)
	u.usable += min(amount(r.GetUsable()), total)
	u.extra += amount(r.GetExtra())
	u.calls, u.bytes, u.trips = u.calls+amount(r.GetCalls()), u.bytes+amount(r.GetBytes()), u.trips+amount(r.GetTripSeconds())
	u.surplus += min(amount(r.GetSurplus()), total) - amount(-r.GetSurplus())
	u.stolen += min(amount(r.GetStolen()), total)
	u.squeezed += min(amount(r.GetSqueezed()), total)
	for _, h := range r.GetHeld() {
		*entry(&u.held, h.Reason, scanLimit) += min(amount(h.Seconds), total)
	}
}

func (u *useTally) report() *pb.GateUse {
	return &pb.GateUse{
		Total: u.total, Baseline: u.baseline, Usable: u.usable, Extra: u.extra, Surplus: u.surplus, Stolen: u.stolen, Squeezed: u.squeezed,
		Calls: u.calls, Bytes: u.bytes, TripSeconds: u.trips,
		Held: list(&u.held, func(reason string, seconds *float64) *pb.HeldTime {
			return &pb.HeldTime{Reason: reason, Seconds: *seconds}
		}),
	}
}
