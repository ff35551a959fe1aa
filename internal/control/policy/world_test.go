package policy

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/control/meter"
	"github.com/lanternfeed/ebb/internal/ops/config"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// noLevers spares a long test the work of pricing.
const noLevers = `
pools:
  web: {kind: reserved}
  store: {kind: reserved, sharded: true}
  spot: {kind: opportunistic, cost_per_hour: 2}
`

const twoLevers = noLevers + `caps: {rows: 1M/s}
plans:
  big: {uses: {spot: 12ms}, mode: live}
  wide:
    mode: live
    stages:
      - {name: fetch, pool: web, cost: 6ms, draws: {rows: 100}}
      - {name: join, pool: store, cost: 4ms}
      - {name: score, pool: web, or: spot, cost: 12ms}
`

// world closes the loop around a Brain with real choosers and meters. Its gates
// never queue, so it shows what prices ask for, not what gates make of it.
type world struct {
	testing.TB
	cfg     *config.Config
	brain   *Brain
	out     Output
	saved   *pb.PolicyState
	terms   *choose.Compiled
	now     mono.Time
	random  *rand.Rand
	clients []worldClient
	gates   []Gate
	meters  map[Gate]*meter.Gate

	thought time.Duration // the real time that the Brain has taken, for benchmarks

	// Knobs.
	rate         float64
	advised      bool // demand curves are drawn
	cutOff       bool
	oldSDK       bool                          // clients know of no toll, and no cuts
	olderReports bool                          // clients count nothing but times by endpoint and know of no cuts, as in version 0.3
	clock        bool                          // leases carry one, so there are trials and probes
	hints        map[string]map[string]float64 // by segment and plan; nil for none
	shard        func() string
	segment      func() string
	size         func() float64        // may be nil
	decided      func(choose.Decision) // may be nil
	route        func(*choose.Input)   // sets the endpoint and its plans; may be nil
	fails        func() bool           // whether a baseline does; may be nil
	factor       map[string]float64    // of a stage's declared cost
	usual        func() time.Duration  // baseline's time unless a test sets that
	baseline     func(shard string) time.Duration
	ending       func(in *choose.Input, d choose.Decision) choose.Reason
	stolen       func(pool string) float64 // share of core time; may be nil
	squeezed     string                    // the pool, if any, of which a thousandth is

	// sums holds, for the latest run: CPU-ms by pool and by shard, draws by cap,
	// and attempts in all, by plan, by segment and by segment/plan.
	sums map[string]float64
}

type worldClient struct {
	*choose.Chooser
	meter    *meter.Client
	reported mono.Time
}

const (
	worldStep  = 50 * time.Millisecond
	worldSpare = 0.4 // of a reserved core
)

func newWorld(t testing.TB, text string) *world {
	w := &world{TB: t, random: rand.New(rand.NewPCG(1, 2)), rate: 1500, factor: map[string]float64{}, meters: map[Gate]*meter.Gate{}}
	w.cfg = w.parse(text)
	w.brain = New(w.cfg, nil, 0, 1)
	for i := range time.Second / worldStep {
		w.clients = append(w.clients, worldClient{Chooser: choose.NewChooser(uint64(i)), meter: meter.NewClient(uint64(i) << 32)})
	}
	w.hints = map[string]map[string]float64{"rich": {"big": 2, "wide": 2.5}, "poor": {"big": 0.5, "wide": 0.4}}
	w.segment = func() string { return []string{"rich", "poor"}[w.random.IntN(2)] }
	w.shard = func() string { return fmt.Sprint(w.random.IntN(4)) }
	w.usual = func() time.Duration { return w.lognormal(60 * time.Millisecond) }
	w.baseline = func(string) time.Duration { return w.usual() }
	w.ending = func(*choose.Input, choose.Decision) choose.Reason { return choose.Enhanced }
	w.setGates(Gate{"web", "", 16, 0}, Gate{"spot", "", 5, 0}, Gate{"store", "0", 1, 0}, Gate{"store", "1", 1, 0}, Gate{"store", "2", 1, 0}, Gate{"store", "3", 1, 0})
	return w
}

func (w *world) parse(text string) *config.Config {
	cfg, err := config.Parse([]byte(text))
	if err != nil {
		w.Fatal(err)
	}
	return cfg
}

// lognormal draws a time whose p99 is as given.
func (w *world) lognormal(p99 time.Duration) time.Duration {
	return time.Duration(float64(p99) * math.Exp(0.45*(w.random.NormFloat64()-2.326)))
}

func (w *world) setGates(gates ...Gate) {
	w.gates = gates
	w.brain.Gates(w.now, gates)
	for _, p := range w.cfg.Pools {
		cores := 0
		for _, g := range gates {
			if g.Pool == p.Name {
				cores += g.Cores
			}
		}
		for _, c := range w.clients {
			c.Capacity(w.now, p.Name, float64(cores))
		}
	}
}

func (w *world) setCores(pool string, cores int) {
	gates := slices.Clone(w.gates)
	gates[slices.IndexFunc(gates, func(g Gate) bool { return g.Pool == pool })].Cores = cores
	w.setGates(gates...)
}

// run lets time pass, and returns sums per second.
func (w *world) run(d time.Duration) map[string]float64 {
	w.sums = map[string]float64{}
	for range d / worldStep {
		for i, n := 0, int(w.rate*worldStep.Seconds()); i < n; i++ {
			w.request(w.now.Add(worldStep * time.Duration(i) / time.Duration(n)))
		}
		w.now = w.now.Add(worldStep)
		w.exchange()
	}
	for k := range w.sums {
		w.sums[k] /= d.Seconds()
	}
	return w.sums
}

func (w *world) request(now mono.Time) {
	c := w.clients[w.random.IntN(len(w.clients))]
	in := &choose.Input{
		Endpoint: "home", Segment: w.segment(), Shard: w.shard(), User: fmt.Sprint(w.random.Uint32()),
	}
	if w.route != nil {
		w.route(in)
	}
	if w.hints != nil {
		in.Size = math.Exp(0.4 * w.random.NormFloat64())
		for _, p := range w.cfg.Plans {
			in.Hints = append(in.Hints, choose.Hint{Plan: p.Name, Value: w.hints[in.Segment][p.Name] * math.Exp(0.6*w.random.NormFloat64())})
		}
	}
	if w.size != nil {
		in.Size = w.size()
	}
	d := c.Decide(now, in, w.random.Uint64())
	if w.decided != nil {
		w.decided(d)
	}
	ending := d.Reason
	if d.Plan != nil {
		ending = w.ending(in, d)
		for _, key := range []string{"attempts", d.Plan.Name, in.Segment, in.Segment + "/" + d.Plan.Name} {
			w.sums[key]++
		}
		if ending != choose.Refused {
			w.work(in, d)
		}
	}
	if w.fails != nil && w.fails() {
		if w.sums["failed"]++; d.Plan != nil {
			ending = choose.Failed
		}
		c.meter.Failed(in, d, ending)
		return
	}
	c.meter.Observe(in, d, w.baseline(in.Shard), ending, 0)
}

func (w *world) work(in *choose.Input, d choose.Decision) {
	declared, _ := w.cfg.Plan(d.Plan.Name)
	for i, s := range d.Plan.Stages {
		on := Gate{Pool: s.Pool}
		cost := time.Duration(float64(declared.Stages[i].Cost) * in.Units() * cmp.Or(w.factor[s.Name], 1))
		if s.Sharded {
			on.Shard = in.Shard
			w.sums[s.Pool+"/"+in.Shard] += millis(cost)
		}
		if s.Or != "" && s.OrPrice < s.Price {
			on.Pool = s.Or
		}
		w.sums[on.Pool] += millis(cost)
		w.meter(on).Extra(d.Plan.Name, s.Name, in.Units(), cost, true)
		for _, draw := range s.Draws {
			w.sums[draw.Cap] += draw.PerSize * in.Units()
		}
	}
}

func (w *world) meter(g Gate) *meter.Gate {
	if g.Cores = 0; w.meters[g] == nil {
		w.meters[g] = meter.NewGate()
	}
	return w.meters[g]
}

// exchange has one client renew, and every fifth time the gates report.
func (w *world) exchange() {
	turn := int(time.Duration(w.now) / worldStep)
	relay, c := meter.NewMerger(uint64(turn)), &w.clients[turn%len(w.clients)]
	if !w.cutOff {
		r := c.meter.Drain(w.now.Sub(c.reported))
		for _, e := range r.Endpoints {
			if w.olderReports {
				e.Failed, e.Plans, e.ClientSeconds = 0, nil, 0
			}
		}
		if w.olderReports {
			r.Slices, r.InTrials = nil, 0
		}
		relay.AddClient(r)
		c.reported = w.now
	}
	for _, g := range w.gates {
		if span := 5 * worldStep; turn%5 == 0 {
			total := span * time.Duration(g.Cores)
			usable := total
			if p, _ := w.cfg.Pool(g.Pool); !p.Opportunistic {
				usable = time.Duration(worldSpare * float64(total))
			}
			r := w.meter(g).Drain(span, total-usable, usable, g.Cores)
			if w.stolen != nil {
				r.Use.Stolen = r.Use.Total * w.stolen(g.Pool)
			}
			if g.Pool == w.squeezed {
				r.Use.Squeezed = r.Use.Total / 1000
			}
			relay.AddGate(g.Pool, g.Shard, r)
		}
	}
	if unixMs := time.Duration(w.now).Milliseconds(); w.clock {
		w.brain.SetClock(w.now, unixMs)
		c.SetClock(w.now, unixMs)
	}
	report, began := relay.Drain(), time.Now()
	w.brain.Report(w.now, report)
	w.out = w.brain.Advance(w.now)
	if w.thought += time.Since(began); w.out.Save != nil {
		w.saved = w.out.Save
	}
	if w.advised {
		if s := w.brain.Survey(w.now); s != nil {
			s.Draw()
			s.Learn()
		}
	}
	w.trace(turn)
	if w.terms == nil || w.terms.Terms() != w.out.Terms {
		terms := w.out.Terms
		if w.oldSDK {
			terms = proto.CloneOf(terms)
			for _, p := range terms.Plans {
				p.Toll = 0
			}
			terms.Cuts, terms.Trial = nil, nil
		}
		if w.olderReports {
			terms = proto.CloneOf(terms)
			terms.Cuts, terms.Trial = nil, nil
		}
		w.terms = choose.Compile(terms)
	}
	for i := range w.clients {
		if !w.cutOff && (w.out.Cut || c == &w.clients[i]) {
			w.clients[i].Renew(w.now, w.terms, w.now.Add(4*time.Second))
		}
	}
}

// booked is the CPU-ms per second that prices should ask of a pool, or of one of its shards.
func (w *world) booked(pool string, cores float64) float64 {
	if budget := w.out.Pools[pool]; !budget.Opportunistic {
		overbook := overbookReserved
		if named(w.out.Terms.Pools, pool).Sharded {
			overbook = overbookSharded
		}
		return cores * 1e3 * worldSpare * budget.Share * overbook
	}
	return cores * 1e3 * w.out.Pools[pool].Share * overbookOpportunistic
}

func (w *world) within(what string, got, low, high float64) {
	w.Helper()
	w.Logf("%s: %.3g", what, got)
	if !(got >= low && got <= high) {
		w.Errorf("%s is %.4g, want %.4g to %.4g", what, got, low, high)
	}
}

func (w *world) explain(plan string) *pb.Explanation {
	w.Helper()
	e, err := w.brain.Explain(w.now, plan)
	if err != nil {
		w.Fatal(err)
	}
	return e
}

// blames checks that explain gives a cause for at least a share of requests.
func (w *world) blames(plan, kind, name string, share float64) {
	w.Helper()
	e := w.explain(plan)
	if !slices.ContainsFunc(e.Constraints, func(c *pb.Constraint) bool { return c.Kind == kind && c.Name == name && c.Share >= share }) {
		w.Errorf("explain does not blame %s %q for %v of requests: %v", kind, name, share, e)
	}
}
