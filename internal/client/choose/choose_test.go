package choose

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const ms = time.Millisecond

// begin is when the tests' clients have finished phasing in.
const begin = mono.Time(time.Minute)

// testTerms charges 1 for "spot", 2 for "web" on shard "a", and 3 for "both".
func testTerms() *pb.Terms {
	plan := func(name string, stages ...*pb.StageTerms) *pb.PlanTerms {
		sure := slices.Repeat([]float32{1}, Classes)
		return &pb.PlanTerms{Name: name, Version: "v1", Mode: pb.PlanMode_PLAN_MODE_LIVE, Users: 1, Stages: stages, Finish: sure, Served: slices.Clone(sure), ExploreBid: 9}
	}
	worth := func() []*pb.ValueTerms {
		return []*pb.ValueTerms{{Slope: 1, Ceiling: 1}, {Slope: 1, Ceiling: 1}, {Slope: 1, Ceiling: 1}}
	}
	spot := &pb.StageTerms{Name: "infer", Pool: "spot", CostMs: 10}
	fetch := &pb.StageTerms{Name: "fetch", Pool: "store", CostMs: 10, Draws: []*pb.DrawTerms{{Cap: "rows", PerSize: 100}}}
	return &pb.Terms{
		SampleRate: 1,
		Pools: []*pb.PoolTerms{
			{Name: "spot", Price: 0.1, Cores: 8, Curve: []float64{1, 0.4, 0.3, 0.2}},
			{Name: "store", Reserved: true, Sharded: true, Price: 0.1, Cores: 2, Shards: []*pb.ShardTerms{{Name: "a", Price: 0.1}, {Name: "b", Price: 1, CutoffTrim: 0.5}}},
			{Name: "web", Reserved: true, Price: 0.1, Cores: 8},
		},
		Caps:      []*pb.CapTerms{{Name: "rows"}},
		Plans:     []*pb.PlanTerms{plan("spot", spot), plan("web", fetch, &pb.StageTerms{Name: "score", Pool: "web", Or: "spot", CostMs: 10}), plan("both", fetch, spot, spot)},
		Endpoints: []*pb.EndpointTerms{{Name: "home", CutoffUs: 50_000, SafeCutoffUs: 50_000, MedianUs: 20_000}},
		Segments:  []*pb.SegmentTerms{{Plans: worth()}, {Name: "daily", Plans: worth()}},
	}
}

func leased(t *pb.Terms) *Chooser {
	c := NewChooser(1)
	c.Renew(0, Compile(t), 10*begin)
	return c
}

func request(spot, web, both float64) Input {
	return Input{Endpoint: "home", Segment: "daily", Shard: "a", User: "user-1234567", Hints: []Hint{{"spot", spot}, {"web", web}, {"both", both}}}
}

// shares returns how often a request gets each plan, or each reason for getting none.
func shares(c *Chooser, now mono.Time, in Input) map[string]float64 {
	const n = 4096
	got, random := map[string]float64{}, rand.New(rand.NewPCG(1, 1))
	for range n {
		if d := c.Decide(now, &in, random.Uint64()); d.Plan != nil {
			got[d.Plan.Name] += 1.0 / n
		} else {
			got[d.Reason.String()] += 1.0 / n
		}
	}
	return got
}

func TestDecide(t *testing.T) {
	tight := func(t *pb.Terms) { t.Plans[1].Finish = append(t.Plans[1].Finish[:6:6], make([]float32, Classes)...) }
	for name, c := range map[string]struct {
		want   string
		change func(t *pb.Terms, in *Input)
	}{
		"the largest net value":    {"web", func(*pb.Terms, *Input) {}},
		"a dear shard":             {"spot", func(_ *pb.Terms, in *Input) { in.Shard = "b" }},
		"a shard with no gate":     {"spot", func(_ *pb.Terms, in *Input) { in.Shard = "z" }},
		"a dear cap":               {"spot", func(t *pb.Terms, _ *Input) { t.Caps[0].Price = 0.1 }},
		"the cheaper of two pools": {"web", func(t *pb.Terms, _ *Input) { t.Pools[2].Price = 50 }},
		"the other pool gone":      {"web", func(t *pb.Terms, _ *Input) { t.Pools[0].Closed = true }},
		"both pools gone":          {"no_capacity", func(t *pb.Terms, _ *Input) { t.Pools[0].Closed, t.Pools[2].Closed = true, true }},
		"a large request":          {"low_value", func(_ *pb.Terms, in *Input) { in.Size = 10 }},
		"a size that is no number": {"web", func(_ *pb.Terms, in *Input) { in.Size = math.NaN() }},
		"a hint that is no number": {"spot", func(_ *pb.Terms, in *Input) { in.Hints[1].Value = math.Inf(1) }},
		"no hints":                 {"both", func(t *pb.Terms, in *Input) { in.Hints, t.Segments[1].Plans[2].Unhinted = nil, 4 }},
		"a corrected hint":         {"spot", func(t *pb.Terms, _ *Input) { t.Segments[1].Plans[0].Offset = 9 }},
		"an unlisted segment":      {"spot", func(t *pb.Terms, in *Input) { in.Segment, t.Segments[0].Plans[0].Offset = "new", 9 }},
		"a withdrawn plan":         {"spot", func(t *pb.Terms, _ *Input) { t.Segments[1].Plans[1].Ceiling = 0 }},
		"time enough":              {"web", func(t *pb.Terms, _ *Input) { tight(t) }},
		"a short deadline":         {"spot", func(t *pb.Terms, in *Input) { tight(t); in.Deadline = 15 * ms }},
		"a short added wait": {"spot", func(t *pb.Terms, _ *Input) {
			tight(t)
			t.Endpoints[0].MedianUs, t.Endpoints[0].MaxAddedWaitUs = 9000, 1000
		}},
		"a deadline that is past":   {"no_cutoff", func(_ *pb.Terms, in *Input) { in.Deadline = -ms }},
		"an unknown endpoint":       {"no_cutoff", func(_ *pb.Terms, in *Input) { in.Endpoint = "other" }},
		"a plan the caller lacks":   {"spot", func(_ *pb.Terms, in *Input) { in.Has = func(p string) bool { return p != "web" } }},
		"a caller with no plans":    {"no_plan", func(_ *pb.Terms, in *Input) { in.Has = func(string) bool { return false } }},
		"a plan of an unknown pool": {"spot", func(t *pb.Terms, _ *Input) { t.Plans[1].Stages[1].Pool = "gpu" }},
		"a mode from the future":    {"spot", func(t *pb.Terms, _ *Input) { t.Plans[1].Mode = 9 }},
		"dark yields to live":       {"spot", func(t *pb.Terms, _ *Input) { t.Plans[1].Mode = pb.PlanMode_PLAN_MODE_DARK }},
		"shadow":                    {"shadow", func(t *pb.Terms, in *Input) { t.Plans[1].Mode, in.Hints[0].Value = pb.PlanMode_PLAN_MODE_SHADOW, 0 }},
		"an excluded request":       {"excluded", func(_ *pb.Terms, in *Input) { in.Exclude = true }},
		"an excluded segment":       {"ceiling", func(t *pb.Terms, _ *Input) { t.Segments[1].Skip = 1 }},
		"a stop":                    {"stopped", func(t *pb.Terms, _ *Input) { t.Stopped = true }},
	} {
		terms, in := testTerms(), request(2, 5, 1)
		c.change(terms, &in)
		if got := shares(leased(terms), begin, in); got[c.want] != 1 {
			t.Errorf("%s: got %v, want %s", name, got, c.want)
		}
	}
}

func TestDecisionCarriesItsCutoffAndAssignment(t *testing.T) {
	terms, in := testTerms(), request(2, 0, 0)
	c := leased(terms)
	c.SetClock(begin, 1_000_000)
	d := c.Decide(begin.Add(3*time.Second), &in, 1)
	if a := d.Assignment; d.Cutoff != 50*ms || d.Value != 2 || a.Plan != "spot" || a.Version != "v1" || a.Hint != 2 || !a.Treated || a.Issued != 1003 || a.Check() != nil {
		t.Errorf("got %+v", d)
	}
	if in.Deadline = 30 * ms; c.Decide(begin, &in, 1).Cutoff != 30*ms-deadlineMargin {
		t.Error("the deadline did not shorten the cutoff")
	}
	if in.Shard = "b"; c.Decide(begin, &in, 1).Cutoff != 25*ms {
		t.Error("the shard's trim did not shorten the cutoff")
	}
	terms.Plans[0].Mode = pb.PlanMode_PLAN_MODE_DARK
	if d := leased(terms).Decide(begin, &in, 1); !d.Dark || d.Plan == nil || d.Assignment.Plan != "" {
		t.Errorf("dark work is no experiment, but got %+v", d)
	}
	if n := testing.AllocsPerRun(100, func() { c.Decide(begin, &in, 1) }); n != 0 {
		t.Errorf("Decide allocates %v times", n)
	}
}

func TestLeaseRampsUpAndFadesBeforeItEnds(t *testing.T) {
	c, in := NewChooser(1), request(2, 0, 0)
	expect := func(at time.Duration, low, high float64) {
		t.Helper()
		if got := shares(c, mono.Time(at), in)["spot"]; got < low || got > high {
			t.Errorf("at %v, %.2f of requests attempt; want %v to %v", at, got, low, high)
		}
	}
	expect(0, 0, 0)
	terms := Compile(testTerms())
	c.Renew(0, terms, mono.Time(4000*ms))
	expect(0, 0, 0)
	c.Renew(mono.Time(1000*ms), terms, mono.Time(5000*ms))
	expect(1250*ms, 0.35, 0.65)
	expect(2500*ms, 1, 1)
	expect(4650*ms, 0.45, 0.55)
	expect(4900*ms, 0, 0)
	expect(time.Hour, 0, 0)
	c.Renew(mono.Time(9000*ms), terms, mono.Time(13000*ms))
	expect(9500*ms, 0, 0.27)
	expect(11500*ms, 1, 1)
}

func TestAClientThatMissesRenewalsShortensItsCutoff(t *testing.T) {
	terms, in := testTerms(), request(2, 0, 0)
	terms.Endpoints[0].SafeCutoffUs = terms.Endpoints[0].CutoffUs
	full := time.Duration(terms.Endpoints[0].CutoffUs) * time.Microsecond
	c := NewChooser(1)
	c.Renew(0, Compile(terms), mono.Time(10*time.Second))
	for left, want := range map[time.Duration]time.Duration{2850 * ms: full, 2500 * ms: full * 3 / 4} {
		if d := c.Decide(mono.Time(10*time.Second-left), &in, 1); d.Plan == nil || d.Cutoff != want {
			t.Errorf("with %v of the lease left: %v, and a cutoff of %v; want %v", left, d.Reason, d.Cutoff, want)
		}
	}
}

func TestABusyClientCountsItsSlowBaselinesToo(t *testing.T) {
	terms, in := testTerms(), request(2, 0, 0)
	terms.Endpoints[0].SafeCutoffUs = terms.Endpoints[0].CutoffUs
	c, compiled := NewChooser(1), Compile(terms)
	for range 10 {
		c.Renew(begin, compiled, 10*begin)
		var slow []Decision
		for i := range uint64(4 * countsPerRenewal) {
			if d := c.Decide(begin, &in, i); i%50 == 0 {
				slow = append(slow, d)
			} else {
				d.BaselineTook(d.SafeCutoff / 4)
			}
		}
		for _, d := range slow {
			d.BaselineTook(2 * d.SafeCutoff)
		}
	}
	if tail := find(&c.view.Load().tails.index, "home"); tail.times.count == 0 || tail.trim != 0 {
		t.Errorf("2%% of baselines passed the cutoff, and it is trimmed by %v on %v requests", tail.trim, tail.times.count)
	}
}

func TestLossOnlyRemovesWorkAtFirst(t *testing.T) {
	closed := testTerms()
	closed.Pools[0].Closed, closed.Pools[0].Price, closed.Pools[0].Cores = true, 0, 0
	for name, lose := range map[string]func(*Chooser){
		"news":  func(c *Chooser) { c.Capacity(begin, "spot", 0) },
		"terms": func(c *Chooser) { c.Renew(begin, Compile(closed), 10*begin) },
		"both":  func(c *Chooser) { c.Capacity(begin, "spot", 0); c.Renew(begin, Compile(closed), 10*begin) },
	} {
		terms := testTerms()
		for _, worth := range append(terms.Segments[1].Plans, closed.Segments[1].Plans...) {
			worth.Explore = 0.01
		}
		c := leased(terms)
		lose(c)
		for _, step := range []struct {
			after     time.Duration
			low, high float64
		}{{0, 0, 0}, {substituteAfter, 0, 0}, {substituteAfter + substituteRamp/2, 0.4, 0.6}, {substituteAfter + substituteRamp, 1, 1}} {
			got := shares(c, begin.Add(step.after), request(5, 3, 0))
			if got["web"] < step.low || got["web"] > step.high || got["spot"]+got["both"] > 0 {
				t.Errorf("%s, after %v: %v", name, step.after, got)
			}
		}
		if got := shares(c, begin, request(0, 3, 0)); math.Abs(got["web"]-(1-lossRelief)) > 0.03 {
			t.Errorf("%s: a plan that can do without the pool: %v", name, got)
		}
	}
}

func TestLossLeavesAPlanThatNeverUsedThePool(t *testing.T) {
	terms := testTerms()
	terms.Plans[1].Stages = []*pb.StageTerms{{Name: "score", Pool: "web", CostMs: 10}}
	c := leased(terms)
	c.Capacity(begin, "spot", 0)
	if got := shares(c, begin, request(0, 3, 0)); got["web"] != 1 {
		t.Errorf("it was dropped: %v", got)
	}
}

func TestPartialLossDropsTheLowestValue(t *testing.T) {
	c := leased(testTerms())
	c.Capacity(0, "spot", 8)
	c.Capacity(begin, "spot", 4)
	low, high := request(2.5, 0, 0), request(3.5, 0, 0)
	if l, h := shares(c, begin, low), shares(c, begin, high); l["spot"] != 0 || h["spot"] != 1 {
		t.Errorf("with half the pool: %v and %v", l, h)
	}
	back := begin.Add(10 * time.Second)
	c.Capacity(back, "spot", 8)
	if got := shares(c, back, low); got["spot"] != 1 {
		t.Errorf("with all of it back: %v", got)
	}
	c.Capacity(back, "store", 1, "a")
	if got := shares(c, back, request(2, 9, 0)); got["no_capacity"] != 1 {
		t.Errorf("with its shard lost: %v", got)
	}
}

func TestStatedProbabilitiesAreTrue(t *testing.T) {
	terms := testTerms()
	for _, worth := range terms.Segments[1].Plans {
		worth.Holdout, worth.Explore = 0.1, 0.03
	}
	c, random := leased(terms), rand.New(rand.NewPCG(2, 2))
	type arm struct {
		plan   string
		chance float64
	}
	all, treated := map[arm]float64{}, map[arm]float64{}
	for i := range 100_000 {
		in := request(float64(i%2)*3, 0, 0)
		d := c.Decide(begin, &in, random.Uint64())
		key := arm{d.Assignment.Plan, d.Assignment.Probability}
		if all[key]++; d.Assignment.Treated {
			treated[key]++
		}
		if d.Assignment.Treated != (d.Plan != nil) || d.Plan != nil && (d.Plan.Name != key.plan || key.chance <= 0.5 && d.Value != 9) {
			t.Fatalf("the decision and its assignment disagree: %+v", d)
		}
	}
	if len(all) != 6 {
		t.Errorf("want a winner, two plans explored beside it and three without it: %v", all)
	}
	for key, n := range all {
		if math.Abs(treated[key]-n*key.chance) > 4*math.Sqrt(n*key.chance*(1-key.chance)) {
			t.Errorf("%+v: %v of %v were treated", key, treated[key], n)
		}
	}
}

func TestAllControlArmsTogetherKeepToTheHoldout(t *testing.T) {
	for _, plans := range []int{1, 2, 8, MaxPlans} {
		terms := testTerms()
		one := terms.Plans[0]
		terms.Plans, terms.Segments = nil, []*pb.SegmentTerms{{}}
		for i := range plans {
			p := proto.CloneOf(one)
			p.Name = fmt.Sprint("plan", i)
			terms.Plans = append(terms.Plans, p)
			terms.Segments[0].Plans = append(terms.Segments[0].Plans, &pb.ValueTerms{Unhinted: 5, Ceiling: 1, Holdout: MostHeldOut, Explore: 0.05})
		}
		if got := shares(leased(terms), begin, Input{Endpoint: "home"}); math.Abs(got["holdout"]-MostHeldOut) > 0.012 {
			t.Errorf("with %d plans, %v are held out", plans, got["holdout"])
		}
	}
}

func TestARequestHeldOutFromABookedPlanGoesOnToTheDarkOne(t *testing.T) {
	terms := testTerms()
	terms.Plans[0].Mode, terms.Segments[1].Plans[1].Holdout = pb.PlanMode_PLAN_MODE_DARK, 1
	in := request(5, 9, 0)
	for _, answered := range []bool{false, true} {
		d := leased(terms).Decide(begin, &in, 1)
		if d.Plan != nil || d.Book == nil {
			t.Fatalf("a held-out request must first ask: %+v", d)
		}
		d.Unbook(answered)
		if ran := d.Dark && d.Plan.Name == "spot" && d.Value == 5; ran != answered || d.Book != nil || d.Assignment.Plan != "web" || d.Assignment.Treated {
			t.Errorf("answered %v: %+v", answered, d)
		}
	}
}

func TestSharesOfUsersAreSticky(t *testing.T) {
	small, large := testTerms(), testTerms()
	small.Plans[0].Users, small.UserHoldout = 0.1, 0.2
	large.Plans[0].Users, large.UserHoldout = 0.5, 0.2
	a, b := leased(small), leased(large)
	var got, held float64
	const users = 20_000
	for i := range uint64(users) {
		in := request(2, 0, 0)
		in.User = fmt.Sprint("u", i)
		first, later := a.Decide(begin, &in, i), b.Decide(begin, &in, ^i)
		if first.Plan != nil && later.Plan == nil || first.Assignment.Sticky != later.Assignment.Sticky {
			t.Fatalf("%s changed sides: %v, then %v", in.User, first.Reason, later.Reason)
		}
		if first.Plan != nil {
			got++
		} else if first.Assignment.Sticky {
			held++
		}
	}
	if math.Abs(got/users-0.08) > 0.01 || math.Abs(held/users-0.2) > 0.015 {
		t.Errorf("%v of users got the plan and %v were held out", got/users, held/users)
	}
	if cohort := (&Input{User: "alice"}).Cohort(0); cohort != 19036 {
		t.Errorf("cohorts must never change, and alice's is now %d", cohort)
	}
}

func TestCeilingBindsWhenHintsOutrunThePrices(t *testing.T) {
	terms := testTerms()
	terms.Segments[1].Plans[0].Ceiling = 0.3
	c := leased(terms)
	for range 3 {
		shares(c, begin, request(50, 0, 0))
		c.Renew(begin, Compile(terms), 10*begin)
	}
	if got := shares(c, begin, request(50, 0, 0)); math.Abs(got["spot"]-0.3) > 0.03 {
		t.Errorf("got %v", got)
	}
}

func TestAClientThatStaysUnlikeTheFleetIsNotHeldDownForGood(t *testing.T) {
	terms := testTerms()
	terms.Segments[1].Plans[0].Ceiling = 0.3
	c, now := leased(terms), begin
	for range 14 {
		shares(c, now, request(50, 0, 0))
		now = now.Add(time.Second)
		c.Renew(now, Compile(terms), 10*begin)
	}
	if got := shares(c, now, request(50, 0, 0)); got["ramping"] > 0 {
		t.Errorf("got %v", got)
	}
}

func TestACeilingIsAShareOfAllRequestsAndNotOfThoseInTheRollOut(t *testing.T) {
	terms := testTerms()
	terms.Plans, terms.Plans[0].Users, terms.Segments[1].Plans[0].Ceiling = terms.Plans[:1], 0.05, 0.125
	c, in := leased(terms), request(50, 0, 0)
	in.User = ""
	for range 10 {
		shares(c, begin, in)
		c.Renew(begin, Compile(terms), 10*begin)
	}
	if got := shares(c, begin, in); got["ramping"] > 0 || math.Abs(got["spot"]-0.05) > 0.01 {
		t.Errorf("got %v", got)
	}
}

func TestAFastClientShortensItsOwnCutoff(t *testing.T) {
	for p99, want := range map[time.Duration]time.Duration{58 * ms: 50 * ms, 38 * ms: 35 * ms} {
		tailOnly := testTerms()
		tailOnly.Endpoints[0].MedianUs = 0 // The pace has its own test.
		c, terms, in, random := leased(tailOnly), Compile(tailOnly), request(2, 0, 0), rand.New(rand.NewPCG(3, 3))
		for range 100 {
			for range 40 {
				d := c.Decide(begin, &in, random.Uint64())
				d.BaselineTook(time.Duration(float64(p99) * math.Exp(0.45*(random.NormFloat64()-2.326))))
			}
			c.Renew(begin, terms, 10*begin)
		}
		if got := c.Decide(begin, &in, 1).Cutoff; got.Round(ms) != want {
			t.Errorf("with its own p99 at %v, the cutoff is %v, want %v", p99, got, want)
		}
	}
}

func TestAFewQuickBaselinesShortenTheCutoffAtOnce(t *testing.T) {
	terms := testTerms()
	e := terms.Endpoints[0]
	e.SafeCutoffUs, e.MedianUs = e.CutoffUs, e.CutoffUs/2
	// A fifth of baselines hit a cache.
	e.PaceMargin = PaceMargin(func(q float64) time.Duration { return map[bool]time.Duration{true: ms, false: 100 * ms}[q < 0.2] })
	full, usual := time.Duration(e.CutoffUs)*time.Microsecond, time.Duration(e.MedianUs)*time.Microsecond
	c, in := leased(terms), request(9, 0, 0)
	cutoffAfter := func(n int, took time.Duration) (cutoff time.Duration) {
		for i := range n {
			d := c.Decide(begin, &in, uint64(i))
			d.BaselineTook(took)
		}
		for rnd := uint64(0); cutoff == 0 && rnd < 100; rnd++ {
			cutoff = c.Decide(begin, &in, rnd).Cutoff
		}
		return cutoff
	}
	cutoffAfter(10, usual)
	if got := cutoffAfter(1, usual/100); got < full*9/10 {
		t.Errorf("one cache hit cut the cutoff to %v of %v", got, full)
	}
	if got := cutoffAfter(5, usual/3); got == 0 || got > full/2 {
		t.Errorf("after five baselines at a third of the usual time, the cutoff is %v of %v", got, full)
	}
	if got := cutoffAfter(5, usual); got != full {
		t.Errorf("after five usual ones, it is %v of %v", got, full)
	}
}

func TestPlansThatHoldRepliesInVainShortenTheCutoff(t *testing.T) {
	c, in := leased(testTerms()), request(9, 0, 0)
	cutoffAfter := func(n int, ending Reason, held time.Duration) time.Duration {
		for range n {
			d := c.Decide(begin, &in, 1)
			d.Ended(ending, held)
		}
		return c.Decide(begin, &in, 1).Cutoff
	}
	if got := cutoffAfter(9, Late, 5*ms); got != 50*ms {
		t.Errorf("after plans that were late beside slow baselines, the cutoff is %v", got)
	}
	if one, many := cutoffAfter(1, Late, 30*ms), cutoffAfter(9, Late, 30*ms); one > 41*ms || many >= one || many == 0 {
		t.Errorf("the cutoff is %v after one long wait, and %v after many", one, many)
	}
	if got := cutoffAfter(1, Enhanced, 0); got != 50*ms {
		t.Errorf("after a plan was served, it is %v", got)
	}
	cutoffAfter(99, Late, 30*ms)
	for range mostMisses {
		c.Renew(begin, Compile(testTerms()), 10*begin)
	}
	if got := cutoffAfter(0, Late, 0); got != 50*ms {
		t.Errorf("after some seconds with no plan, it is %v", got)
	}
}

func TestOnlyAShortCutoffThatComesFromAP99GetsItsSlackBack(t *testing.T) {
	for _, c := range []struct{ cutoff, safe, want int64 }{{8000, 8000, 8800}, {6000, 8000, 6000}, {8000, 0, 8000}, {20000, 20000, 20000}} {
		terms, in := testTerms(), request(9, 0, 0)
		terms.Endpoints[0].CutoffUs, terms.Endpoints[0].SafeCutoffUs = c.cutoff, c.safe
		if got := leased(terms).Decide(begin, &in, 1).Cutoff; got.Microseconds() != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestABusyClientShortensItsCutoffOnlyAfterSeveralLatePlans(t *testing.T) {
	c, in := leased(testTerms()), request(9, 0, 0)
	for range 2 * excuseEach {
		d := c.Decide(begin, &in, 1)
		d.BaselineTook(50 * ms)
	}
	c.Renew(begin, Compile(testTerms()), 10*begin)
	for late, want := range []bool{false, false, false, true} {
		d := c.Decide(begin, &in, 1)
		if d.Ended(Late, 30*ms); d.Cutoff < 50*ms != want {
			t.Errorf("after %d late plans the cutoff is %v", late, d.Cutoff)
		}
	}
}

func TestTheCutoffStaysShortForAWhileAfterAMissedRenewal(t *testing.T) {
	c, in := NewChooser(1), request(9, 0, 0)
	c.Renew(0, Compile(testTerms()), begin.Add(2*time.Second))
	c.Renew(begin, Compile(testTerms()), 10*begin)
	soon, later := c.Decide(begin.Add(time.Second), &in, 1), c.Decide(begin.Add(2*time.Second), &in, 1)
	if soon.Cutoff == 0 || soon.Cutoff > 40*ms || later.Cutoff != 50*ms {
		t.Errorf("the cutoff is %v after one second, and %v after two", soon.Cutoff, later.Cutoff)
	}
}

func FuzzAnyTermsAreSafe(f *testing.F) {
	seed, _ := proto.Marshal(testTerms())
	f.Add(seed, 1.0, 4.0)
	f.Add([]byte{}, math.Inf(1), math.NaN())
	f.Fuzz(func(t *testing.T, wire []byte, size, cores float64) {
		terms := &pb.Terms{}
		if proto.Unmarshal(wire, terms) != nil {
			return
		}
		c, in := leased(testTerms()), request(2, 5, 1)
		in.Size = size
		c.Renew(begin, Compile(terms), 10*begin)
		c.Capacity(begin, "spot", cores)
		for rnd := range uint64(20) {
			if d := c.Decide(begin, &in, rnd); (d.Plan != nil) != (d.Reason == Chosen) || d.Plan != nil && d.Cutoff <= 0 {
				t.Fatalf("got %+v", d)
			}
		}
		c.Renew(begin, Compile(terms), 10*begin)
	})
}

func BenchmarkDecide(b *testing.B) {
	terms := testTerms()
	for _, worth := range terms.Segments[1].Plans {
		worth.Holdout, worth.Explore = 0.03, 0.01
	}
	for i := range 480 {
		terms.Pools[1].Shards = append(terms.Pools[1].Shards, &pb.ShardTerms{Name: fmt.Sprint(i), Price: 0.1})
	}
	// A client that knows of a loss cannot use the charges that came with the terms.
	for name, left := range map[string]float64{"whole": 1, "after-a-loss": 0.99} {
		c := leased(terms)
		for _, p := range terms.Pools {
			c.Capacity(0, p.Name, left*p.Cores)
		}
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			b.RunParallel(func(p *testing.PB) {
				in := request(2, 5, 1)
				in.Has = func(string) bool { return true }
				for rnd := rand.Uint64(); p.Next(); rnd++ {
					c.Decide(begin, &in, rnd)
				}
			})
			b.ReportMetric(float64(b.Elapsed())*float64(runtime.GOMAXPROCS(0))/float64(b.N), "ns/call")
		})
	}
}
