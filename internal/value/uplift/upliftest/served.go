package upliftest

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"gonum.org/v1/gonum/stat"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A Service gives no hints, and has the real chooser decide its requests at fixed prices.
type Service struct {
	Name string
	// Plans are alike, and together win the share Wanted of requests.
	Plans  int
	Wanted float64
	// SizeSigma is the spread of the logarithms of sizes. Larger requests have larger outcomes.
	SizeSigma float64
	// Refused is the share of the first plan's bookings that fail. Those requests have smaller outcomes.
	Refused float64
	// The governor cuts the first plan to the share Cut, and the last has a Ceiling. Zero means no limit.
	Cut, Ceiling float64
	// Doubt is the controller's, from 0 to 1. It sets the holdout and the dither.
	Doubt float64
}

// Services are the ways of choosing that intervals are checked under.
func Services() []Service {
	return []Service{
		{Name: "one plan", Plans: 1, Wanted: 0.35, Doubt: 1},
		{Name: "one plan, no doubt left", Plans: 1, Wanted: 0.3},
		{Name: "three plans", Plans: 3, Wanted: 0.5, Doubt: 1},
		{Name: "three plans, room for all", Plans: 3, Wanted: 1, Doubt: 1},
		{Name: "six plans", Plans: 6, Wanted: 0.6, Doubt: 1},
		{Name: "refusals and second choices", Plans: 2, Wanted: 0.4, Refused: 0.2, Doubt: 1},
		{Name: "a cut and a ceiling", Plans: 2, Wanted: 1, Cut: 0.3, Ceiling: 0.2},
		{Name: "unequal sizes", Plans: 1, Wanted: 0.35, SizeSigma: 0.45, Doubt: 1},
		{Name: "unequal sizes, no doubt left", Plans: 1, Wanted: 0.3, SizeSigma: 0.45},
		{Name: "all of these", Plans: 3, Wanted: 0.7, SizeSigma: 0.45, Refused: 0.2, Cut: 0.5, Ceiling: 0.1, Doubt: 1},
	}
}

func (s Service) terms() *pb.Terms {
	gains, random := make([]float64, 4096), rand.New(rand.NewPCG(0, 0))
	t := PlainTerms(s.Plans, s.Doubt)
	compiled, bid := choose.Compile(t), choose.Bid{Options: make([]choose.Option, s.Plans)}
	for i := range gains {
		compiled.Weigh(&choose.Input{Size: lognormal(random, s.SizeSigma)}, 0, random.Uint64(), &bid)
		for _, o := range bid.Options {
			gains[i] = max(gains[i], o.Gain/bid.Size)
		}
	}
	slices.Sort(gains)
	price := stat.Quantile(1-s.Wanted, stat.Empirical, gains, nil)
	t.Pools[0].Price = price
	if s.Refused > 0 {
		t.Pools = append(t.Pools, &pb.PoolTerms{Name: "shards", Cores: 1, Sharded: true, Price: price, Shards: []*pb.ShardTerms{{Name: "0", Price: float32(price)}}})
		t.Plans[0].Stages[0].Pool = "shards"
	}
	if s.Cut > 0 { // The rate binds as well as the share.
		t.Cuts = []*pb.CutStatus{{Plan: "0", Share: s.Cut, ClientRate: 0.9 * s.Cut * s.Wanted / float64(s.Plans) * servedPerSecond}}
	}
	if s.Ceiling > 0 {
		t.Segments[0].Plans[s.Plans-1].Ceiling = s.Ceiling
	}
	return t
}

// PlainTerms has one free pool, and live plans named "0", "1" and so on that each cost 1 and are worth 1.
func PlainTerms(plans int, doubt float64) *pb.Terms {
	t := &pb.Terms{
		SampleRate: 1, SharesControls: true, Pools: []*pb.PoolTerms{{Name: "pool", Cores: 1}},
		Endpoints: []*pb.EndpointTerms{{CutoffUs: 50_000}}, Segments: []*pb.SegmentTerms{{}},
	}
	sure := slices.Repeat([]float32{1}, choose.Classes)
	for i := range plans {
		t.Plans = append(t.Plans, &pb.PlanTerms{
			Name: strconv.Itoa(i), Mode: pb.PlanMode_PLAN_MODE_LIVE, Users: 1, Finish: sure, Served: sure,
			Stages: []*pb.StageTerms{{Pool: "pool", CostMs: 1}},
		})
		t.Segments[0].Plans = append(t.Segments[0].Plans, worth(1, doubt, doubt))
	}
	return t
}

func worth(value, doubt, risk float64) *pb.ValueTerms {
	return &pb.ValueTerms{Unhinted: value, Ceiling: 1, Holdout: 0.02 + (choose.MostHeldOut-0.02)*risk, Explore: 0.009, Dither: choose.DitherFor(doubt)}
}

const servedPerSecond = 8000

// A Reply is what the chooser made of one request.
type Reply struct {
	token.Assignment
	// scale multiplies the request's mean outcome, with a plan or without.
	scale float64
}

// Serve decides so many requests.
func (s Service) Serve(seed uint64, requests int) []Reply {
	random, terms, chooser := rand.New(rand.NewPCG(seed, 1)), choose.Compile(s.terms()), choose.NewChooser(seed)
	chooser.Renew(0, terms, math.MaxInt64)
	replies := make([]Reply, requests)
	for i := range replies {
		now := mono.Time(time.Minute + time.Duration(i)*time.Second/servedPerSecond)
		if i%(servedPerSecond/50) == 0 {
			chooser.Renew(now, terms, math.MaxInt64)
		}
		in, busy := choose.Input{Shard: "0", Size: lognormal(random, s.SizeSigma)}, random.Float64() < s.Refused
		d, scale := chooser.Decide(now, &in, random.Uint64()), in.Size
		if busy {
			if scale /= 2; d.Book != nil {
				d = chooser.Instead(now, &in, random.Uint64(), &d)
			}
		}
		d.Assignment.ID, d.Assignment.Delivered = token.ID{Source: seed, Seq: uint64(i + 1)}, d.Plan != nil
		replies[i] = Reply{d.Assignment, scale}
	}
	return replies
}

// A Verdict sums up the intervals of many trials.
type Verdict struct {
	Given, Held int
	// Margins sums their half widths, and PlainMargins those of a two-sample comparison of a plan's replies with all baseline replies.
	Margins, PlainMargins float64
	// PlainHeld counts that comparison's intervals that held the truth.
	PlainHeld int
	// Errors sums the estimates less the truth.
	Errors float64
}

// Coverage is the share of the intervals that held the truth.
func (v *Verdict) Coverage() float64 { return float64(v.Held) / float64(v.Given) }

// Width is that of the intervals, over a plain comparison's.
func (v *Verdict) Width() float64 { return v.Margins / v.PlainMargins }

// Bias is the mean error, in margins.
func (v *Verdict) Bias() float64 { return v.Errors / v.Margins }

// Add draws outcomes for the replies, and judges each plan's interval. The i'th plan multiplies the mean outcome by 1 + (i+1) x lift.
func (v *Verdict) Add(seed uint64, replies []Reply, outcome Outcome, lift float64) {
	type sample struct{ n, sum, squares, gain float64 }
	var samples [1 + choose.MaxPlans]sample // Baseline's replies, and then each plan's.
	random, tally := rand.New(rand.NewPCG(seed, 2)), uplift.NewTally(false)
	for i := range replies {
		r, arm := uplift.Record{Assignment: replies[i].Assignment, First: true, HasOutcome: true}, 0
		if r.Delivered {
			arm = armOf(r.Plan)
		}
		base := outcome.Mean * replies[i].scale
		gain := base * lift * float64(arm)
		r.Outcome = outcome.Draw(random, base+gain)
		s := &samples[arm]
		*s = sample{s.n + 1, s.sum + r.Outcome, s.squares + r.Outcome*r.Outcome, s.gain + gain}
		_ = tally.Add(&r) // A few cells always fit.
	}
	noise := func(s sample) float64 { return (s.squares - s.sum*s.sum/s.n) / (s.n * (s.n - 1)) }
	for _, p := range tally.Plans() {
		if p.Uplift == nil {
			continue
		}
		s := samples[armOf(p.Plan)]
		truth := s.gain / s.n
		off, margin := p.Uplift.Estimate-truth, (p.Uplift.High-p.Uplift.Low)/2
		if v.Given++; p.Uplift.Low <= truth && truth <= p.Uplift.High {
			v.Held++
		}
		plain := 1.96 * math.Sqrt(noise(s)+noise(samples[0]))
		if math.Abs((s.sum-s.gain)/s.n-samples[0].sum/samples[0].n) <= plain {
			v.PlainHeld++
		}
		v.Errors, v.Margins, v.PlainMargins = v.Errors+off, v.Margins+margin, v.PlainMargins+plain
	}
}

func armOf(plan string) int {
	i, _ := strconv.Atoi(plan) // PlainTerms names them.
	return i + 1
}
