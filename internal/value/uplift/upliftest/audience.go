package upliftest

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/control/binning"
	"github.com/lanternfeed/ebb/internal/value/feature"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A Visitor is one kind of request, with its mean outcome and what the plan adds to that.
type Visitor struct {
	Segment          int // from 0 to 3
	Features         []feature.Feature
	Size, Base, Gain float64
}

// An Audience closes the loop of the real chooser, bins and estimator around one plan with no hints. Only the price is its own.
type Audience struct {
	Name     string
	Visitors []Visitor
	Outcome  Outcome
	// Capacity is the share of all requests' sizes that the plan has room for.
	Capacity           float64
	PerSecond, Seconds int
	// Outcomes come Delay seconds late, and are posted every Batch seconds. Zeros are not posted.
	Delay, Batch int
	// From the second Turn, if set, the plan has the version NextVersion, and gains are mirrored about their mean if Reversed.
	// Only that time is scored.
	Turn        int
	NextVersion string
	Reversed    bool
}

const (
	audienceSegments = 4
	repriceSeconds   = 4
)

// Run returns the gain that was delivered, over that of a random choice with the same capacity.
func (a Audience) Run(seed uint64, withFeatures bool) float64 {
	random, estimator, layouts, chooser := rand.New(rand.NewPCG(seed, 3)), uplift.New(true), binning.New(seed), choose.NewChooser(seed)
	draw := func() (*Visitor, choose.Input) {
		v := &a.Visitors[random.IntN(len(a.Visitors))]
		in := choose.Input{Segment: strconv.Itoa(v.Segment), Size: v.Size}
		if withFeatures {
			in.Features = v.Features
		}
		return v, in
	}
	var meanGain, delivered float64
	for _, v := range a.Visitors {
		meanGain += v.Gain / float64(len(a.Visitors))
	}
	due, version := map[int][]uplift.Record{}, ""
	chooser.SetClock(0, 1_800_000_000_000)
	for second := range a.Seconds {
		now := time.Duration(second+1) * time.Second
		if second == a.Turn {
			version, delivered = a.NextVersion, 0
		}
		if second%repriceSeconds == 0 {
			sample := make([]choose.Input, 1000)
			for i := range sample {
				_, sample[i] = draw()
				layouts.Survey(mono.Time(now), "", sample[i].Features)
			}
			chooser.Renew(mono.Time(now), a.price(random, version, estimator.Estimates(), layouts, sample), math.MaxInt64)
		}
		for range a.PerSecond {
			v, in := draw()
			r := uplift.Record{Assignment: chooser.Decide(mono.Time(now), &in, random.Uint64()).Assignment, First: true}
			var gain float64
			if r.Delivered = r.Treated; r.Treated {
				if gain = v.Gain; a.Reversed && second >= a.Turn {
					gain = 2*meanGain - gain
				}
			}
			delivered += gain
			estimator.Observe(now, &r)
			if r.Outcome = a.Outcome.Draw(random, v.Base+gain); r.Outcome != 0 {
				batch := max(a.Batch, 1)
				at := (second + a.Delay + batch - 1) / batch * batch
				r.First, r.HasOutcome = false, true
				due[at] = append(due[at], r)
			}
		}
		for _, r := range due[second] {
			estimator.Observe(now, &r)
		}
		delete(due, second)
	}
	return delivered / (meanGain * a.Capacity * float64(a.PerSecond*(a.Seconds-a.Turn)))
}

// price returns terms under which the sample just fills the capacity.
func (a Audience) price(random *rand.Rand, version string, estimates *pb.Estimates, layouts *binning.Layouts, sample []choose.Input) *choose.Compiled {
	t := PlainTerms(1, 1)
	for i := range audienceSegments {
		s := PlainTerms(1, 1).Segments[0]
		s.Name, t.Segments = strconv.Itoa(i), append(t.Segments, s)
		for _, e := range estimates.Estimates {
			if e.Segment == s.Name && e.Version == version && !uplift.TooEarly(e) {
				risk := uplift.Doubt(e)
				if len(sample[0].Features) == 0 || a.Capacity >= 1 { // As the leader does.
					risk = uplift.Risk(e, choose.MostHeldOut)
				}
				s.Plans[0] = worth(uplift.Unhinted(e), uplift.Doubt(e), risk)
			}
		}
	}
	layouts.Learned(estimates.Models)
	t.Plans[0].Version, t.Features = version, layouts.Terms(func(string) bool { return true })
	type bid struct{ price, load float64 }
	compiled, b, bids, room := choose.Compile(t), choose.Bid{Options: make([]choose.Option, 1)}, make([]bid, len(sample)), 0.0
	for i := range sample {
		compiled.Weigh(&sample[i], 0, random.Uint64(), &b)
		worth := t.Segments[b.Segment].Plans[0]
		bids[i], room = bid{b.Options[0].Gain / b.Size, b.Size * (1 - worth.Holdout - worth.Explore)}, room+b.Size*(a.Capacity-worth.Explore)
	}
	slices.SortFunc(bids, func(a, b bid) int { return cmp.Compare(b.price, a.price) })
	for _, b := range bids {
		if room -= b.load; room < 0 {
			t.Pools[0].Price = max(b.price, 0)
			break
		}
	}
	return choose.Compile(t)
}
