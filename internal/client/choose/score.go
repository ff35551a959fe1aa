package choose

import (
	"math"
	"math/bits"
	"time"

	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/value/feature"
	"github.com/lanternfeed/ebb/internal/value/token"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// An attempt's tightness is its stages' CPU time, end to end, over the time
// that it has. Chances are learned in classes half an octave apart, from 1/8 to
// 16. One scale thus covers large requests, short deadlines, a falling cutoff
// and a rising cost.
const (
	Classes       = 15
	loosestOctave = -3
)

// Tightness returns the tightness in the middle of a class.
func Tightness(class int) float64 { return math.Exp2(loosestOctave + float64(class)/2) }

// halfOctaves is twice the logarithm of x to base 2. A float's bits are that
// to within 0.1, once centred.
func halfOctaves(x float64) float64 {
	return float64(int64(math.Float64bits(x)))/(1<<51) - 2*(1023-0.043)
}

// chance is one class of a plan's tables, and the change from it to the next.
type chance struct{ finish, finishStep, served, servedStep float64 }

func chancesOf(t *pb.PlanTerms) (table [Classes]chance) {
	for i := range table {
		next := min(i+1, Classes-1)
		table[i] = chance{
			float64(t.Finish[i]), float64(t.Finish[next] - t.Finish[i]),
			float64(t.Served[i]), float64(t.Served[next] - t.Served[i]),
		}
	}
	return table
}

// Prices holds one price for each pool, cap and plan of the terms, in their order.
type Prices struct {
	Pools [MaxPools]float64
	// Means is Pools before any shard's price has been put in. It is read only for sharded pools.
	Means [MaxPools]float64
	Caps  [MaxCaps]float64
	Tolls [MaxPlans]float64
}

// Charges holds each plan's price per unit of size.
type Charges [MaxPlans]float64

// Charge prices every plan. A stage with two pools pays for the cheaper.
func (c *Compiled) Charge(prices *Prices, out *Charges) {
	for i := range c.plans {
		sum := prices.Tolls[i]
		for _, u := range c.plans[i].uses {
			price := prices.Pools[u.Pool]
			if u.AnyShard {
				price = prices.Means[u.Pool]
			} else if or := prices.Pools[u.Or]; or < price {
				price = or
			}
			sum += u.CostMs * price
		}
		for _, d := range c.plans[i].draws {
			sum += d.PerSize * prices.Caps[d.Cap]
		}
		out[i] = sum
	}
}

// Option is one plan as it looks to one request, before prices.
type Option struct {
	Value float64 // the hint, corrected by measurement
	hint  float64 // or 0
	shift float64 // from the hint to the peer hint
	// Gain is Value times the chance of finishing, dithered; 0 for a withdrawn plan.
	Gain float64
	// Served is below 1 where gates refuse most such attempts. Those cost nothing,
	// so it scales gain and cost alike: it can steer a request to another plan, but
	// never makes a plan a loss.
	Served float64
	Class  int

	surcharge float64
	// Gain was drawn evenly from within reach of meanGain.
	meanGain, reach float64
	// luck is the share that it gained beyond the usual dither, if that is positive.
	luck float64
}

// Bid is a request with everything worked out that does not depend on prices.
type Bid struct {
	Size float64
	// Segment is the segment's place in the terms.
	Segment int
	// Plans is the set of plans that the request may get. Options is valid for those.
	Plans   uint16
	Options []Option
	// Allowed is the time that a plan has.
	Allowed time.Duration

	segment  *segment
	endpoint *pb.EndpointTerms
	cutoff   time.Duration
	// model is nil unless the request has features that count.
	model    *feature.Model
	features token.Features
}

// Median is that of baseline's latency at the request's endpoint.
func (b *Bid) Median() time.Duration {
	return time.Duration(b.endpoint.GetMedianUs()) * time.Microsecond
}

// Weigh fills in b, whose Options must have room for every plan of the terms.
// It returns Chosen if there is a plan to consider, and otherwise why not.
func (c *Compiled) Weigh(in *Input, cohort uint16, rnd uint64, b *Bid) Reason {
	return c.weigh(in, cohort, 0, rnd, b)
}

func (c *Compiled) weigh(in *Input, cohort uint16, trim float64, rnd uint64, b *Bid) Reason {
	b.Plans, b.Size = 0, in.Units()
	b.segment = c.segment(in.Segment)
	b.Segment, b.endpoint = b.segment.index, find(&c.endpoints, in.Endpoint)
	if b.model = nil; len(in.Described()) > 0 {
		if b.model = find(&c.models, in.Endpoint); b.model != nil {
			b.features = b.model.Sort(in.Features)
		}
	}
	switch {
	case in.Exclude:
		return Excluded
	case inShare(cohort, 0, c.terms.UserHoldout):
		return UserHoldout
	case b.segment.Skip >= 1:
		return Ceiling
	case b.endpoint == nil:
		return NoCutoff
	}
	b.cutoff = time.Duration(b.endpoint.CutoffUs) * time.Microsecond
	if safe := b.endpoint.SafeCutoffUs; safe > 0 && trim > 0 {
		b.cutoff = min(b.cutoff, time.Duration(float64(safe)*1e3*(1-trim)))
	}
	if safe := time.Duration(b.endpoint.SafeCutoffUs) * time.Microsecond; b.endpoint.CutoffUs == b.endpoint.SafeCutoffUs && 0 < safe && safe < shortCutoff {
		b.cutoff += b.cutoff * (TimerSlack - alarmSlack) / safe
	}
	if b.endpoint.SafeCutoffUs > 0 && in.RestSpread > 0 {
		b.cutoff = BeforeRest(b.cutoff, time.Duration(b.endpoint.MedianUs)*time.Microsecond, in.RestSpread)
	}
	if in.Deadline != 0 {
		b.cutoff = min(b.cutoff, in.Deadline-deadlineMargin)
	}
	b.Allowed = b.cutoff
	if wait := b.endpoint.MaxAddedWaitUs; wait > 0 {
		b.Allowed = min(b.Allowed, time.Duration(b.endpoint.MedianUs+wait)*time.Microsecond)
	}
	if b.Allowed <= 0 {
		return NoCutoff
	}
	hurry := b.Size * float64(time.Millisecond) / float64(b.Allowed)
	var hints hintSet
	hints.gather(c, in, b.segment)
	b.Plans = c.offered(in, cohort)
	for set := b.Plans; set != 0; set &= set - 1 {
		i := bits.TrailingZeros16(set) % MaxPlans
		p, worth := &c.plans[i], b.segment.Plans[i]
		value, shift := hints.value(i, worth)
		if b.model != nil && value > 0 {
			value *= b.model.Uplift(i, &b.features)
		}
		surcharge := p.surcharge(b.Size)
		x := p.class + halfOctaves(hurry*(1+surcharge))
		if x > Classes-1 {
			x = Classes - 1
		} else if !(x > 0) {
			x = 0
		}
		class := int(x)
		odds, along := &p.chances[class], x-float64(class)
		o := &b.Options[i]
		o.Value, o.Gain, o.Served, o.Class = value, 0, odds.served+odds.servedStep*along, int(x+0.5)
		o.surcharge, o.meanGain, o.reach, o.luck = surcharge, 0, 0, 0
		if o.hint, o.shift = hints.hints[i], shift; worth.Ceiling > 0 {
			rnd = rnd*6364136223846793005 + 1442695040888963407
			dither := leastDither
			if worth.Dither > leastDither {
				dither = min(float64(worth.Dither), MostDither)
			}
			draw := 1 + dither*(2*unit(rnd)-1)
			o.meanGain = value * (odds.finish + odds.finishStep*along)
			o.Gain, o.reach, o.luck = o.meanGain*draw, dither*o.meanGain, draw-1-leastDither
		}
	}
	if b.Plans == 0 {
		return NoPlan
	}
	return Chosen
}

// offered is the set of plans that the caller can run, and that are on for the cohort.
func (c *Compiled) offered(in *Input, cohort uint16) (set uint16) {
	for i := range c.plans {
		if p := &c.plans[i]; p.usable && inShare(cohort, p.salt, p.terms.Users) && (in.Has == nil || in.Has(p.Name)) {
			set |= 1 << (i % MaxPlans)
		}
	}
	return set
}

// HintFor returns the request's hint for a plan, if it has a usable one.
func (in *Input) HintFor(plan string) (float64, bool) {
	for i := range in.Hints {
		if h := &in.Hints[i]; spelling.Same(h.Plan, plan) && h.usable() {
			return h.Value, true
		}
	}
	return 0, false
}

// Best returns the plan with the largest net value above bar, or -1. A dark
// plan gets only requests that no live plan wants, and a shadow plan only what
// is left, so trying a plan out never takes one away from a user. See also [Compiled.Dark].
func (c *Compiled) Best(b *Bid, charges *Charges, bar float64) int {
	for _, mode := range c.modes {
		best, most := -1, 0.0
		for set := b.Plans & mode; set != 0; set &= set - 1 {
			i := bits.TrailingZeros16(set) % MaxPlans
			if net := (b.Options[i].Gain - b.Charged(i)*charges[i] - bar) * c.worthTrying(b, i); net > most {
				best, most = i, net
			}
		}
		if best >= 0 {
			return best
		}
	}
	return -1
}

// worthTrying scales a plan's net value. A refused booking loses nothing: the request turns to another plan.
func (c *Compiled) worthTrying(b *Bid, plan int) float64 {
	if c.plans[plan].booked {
		return 1
	}
	return b.Options[plan].Served
}

// Dark returns the best dark plan, or -1. It runs if the request is held out from a live one.
func (c *Compiled) Dark(b *Bid, charges *Charges, bar float64) int {
	if b.Plans&c.dark == 0 {
		return -1
	}
	rest := *b
	rest.Plans &= c.dark
	return c.Best(&rest, charges, bar)
}

// Booked reports whether a plan is booked before it starts. If so, second is the
// plan that the request turns to when the booking fails, or -1.
func (c *Compiled) Booked(plan int, b *Bid, charges *Charges, bar float64) (second int, booked bool) {
	if !c.plans[plan].booked {
		return -1, false
	}
	rest := *b
	rest.Plans &= c.elsewhere
	return c.Best(&rest, charges, bar), true
}
