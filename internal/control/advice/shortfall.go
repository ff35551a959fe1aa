package advice

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/control/market"
)

const (
	// A longer cutoff is tried that leaves so many times their cost to nine requests in ten, and is at least so many times the present one.
	roomToSpare = 1.25
	// A plan that splits gives each part about this share of the time that it has.
	partShare = 0.5
	// Attempts may lose up to this share of their cost, on average, to trips and to costs that vary.
	mostDelay = 0.5
)

// Want is a sampled request that would have a plan if there were room and time.
type Want struct {
	// Rate is how many a second it stands for.
	Rate, Value float64
	// CostMs is its CPU time on the pool that is shortest of room, and ElsewhereMs that on others.
	CostMs, ElsewhereMs float64
	// Deadline is the caller's, or 0.
	Allowed, Deadline time.Duration
}

// Room is what one plan has of that pool.
type Room struct {
	// Slots is how many one request can reach. Cores is the whole pool's spare ones, and Others those that other plans use.
	Slots, Cores, Others float64
	// Parts is the most that the plan splits its work into, and FixedMs the part of its cost that is the same at any size.
	Parts, FixedMs float64
}

// Shortfall says why some wants are not served, and what would serve them. Its shares are of all the wants.
type Shortfall struct {
	// Slow would miss their cutoff in a pool of any size, and Full only in this one.
	Slow, Full float64
	// These are the gains from twice the cores, from the cutoff Longer, and from a split into Parts, which may be a loss.
	MoreCores, LongerCutoff, Split float64
	Parts                          float64
	// Allowed and the costs are those of the median request, and HighCostMs that of the dearest tenth.
	Allowed, Longer    time.Duration
	CostMs, HighCostMs float64
}

// Explain replays the wants through the pool's queue, as it is and with each change. served is the share of them that
// is measured to get the plan. Slow and Full fall short of the rest if something else is the cause.
func Explain(wants []Want, room Room, served float64) Shortfall {
	wholeMs := func(w Want) float64 { return w.CostMs + w.ElsewhereMs }
	allowedMs := quantile(wants, 0.5, func(w Want) float64 { return 1e3 * w.Allowed.Seconds() })
	s := Shortfall{CostMs: quantile(wants, 0.5, wholeMs), HighCostMs: quantile(wants, 0.9, wholeMs), Parts: max(2*room.Parts, usualParts)}
	now := setting{Room: room, splitMs: partShare * allowedMs, longer: 1, learnedParts: room.Parts}
	// Where stages on other pools take much of the time, a part must be that much smaller.
	now.splitMs *= quantile(wants, 0.5, func(w Want) float64 { return w.CostMs / wholeMs(w) })
	q := newQueue(1, 0)
	with := func(change func(*setting)) float64 {
		changed := now
		change(&changed)
		return changed.served(q, wants)
	}
	var wantedCores float64
	for _, w := range wants {
		wantedCores += w.Rate * w.CostMs / 1e3
	}
	anySize := func(c *setting) { c.Slots, c.Cores, c.Others = mostSlots, mostSlots*wantedCores, 0 }

	// What is measured to be lost beyond the replay is put down to delays, as far as the pool is not what limits it.
	full := max(with(anySize)-now.served(q, wants), 0)
	for step := mostDelay / 2 * (1 - full/max(1-served, 1e-9)); step > 0.01; step /= 2 {
		if now.delay += step; now.served(q, wants) < served {
			now.delay -= step
		}
	}
	present := now.served(q, wants)
	ample := max(with(anySize), present)
	s.Slow, s.Full = 1-ample, ample-present

	longer := max(roomToSpare*s.HighCostMs/room.Parts/allowedMs, roomToSpare)
	s.Allowed, s.Longer = time.Duration(allowedMs*1e6), time.Duration(longer*allowedMs*1e6)
	gain := func(change func(*setting)) float64 { return min(max(with(change)-present, -served), 1-served) }
	s.MoreCores = gain(func(c *setting) { c.Slots, c.Cores = 2*c.Slots, 2*c.Cores })
	s.LongerCutoff = gain(func(c *setting) { c.longer = longer })
	s.Split = gain(func(c *setting) { c.Parts = s.Parts })
	return s
}

// setting is what one replay runs under.
type setting struct {
	Room
	// longer multiplies cutoffs, and delay is the share of their cost that attempts lose on average.
	splitMs, longer, delay float64
	// learnedParts is the split that costs were learned under. Each further part pays its own fixed cost.
	learnedParts float64
}

func (s setting) parts(costMs float64) float64 { return min(1+math.Round(costMs/s.splitMs), s.Parts) }

// served is the share of the wants that finish in time.
func (s setting) served(q *queue, wants []Want) float64 {
	attempts := make([]market.Attempt, len(wants))
	for i, w := range wants {
		parts, allowed := s.parts(w.CostMs), s.longer*w.Allowed.Seconds()
		had := min(parts, s.learnedParts)
		attempts[i] = market.Attempt{
			Rate: w.Rate, Value: w.Value, CostMs: w.CostMs + (parts-had)*s.FixedMs/had, UsualMs: w.CostMs, ElsewhereMs: w.ElsewhereMs / parts,
			AllowedMs: 1e3 * min(allowed, cmp.Or(w.Deadline.Seconds(), allowed)), BaselineMs: s.delay * (w.CostMs + w.ElsewhereMs) / parts,
		}
	}
	q.splitMs, q.mostParts = s.splitMs, s.Parts
	t := q.replay(attempts, cell{slots: s.Slots, cores: max(s.Cores-s.Others, s.Cores/100)})[0].classes[0]
	return t.finished / max(t.arrived, 1)
}

func quantile(wants []Want, q float64, of func(Want) float64) float64 {
	var rank float64
	for _, w := range wants {
		rank += q * w.Rate
	}
	for _, w := range slices.SortedFunc(slices.Values(wants), func(a, b Want) int { return cmp.Compare(of(a), of(b)) }) {
		if rank -= w.Rate; rank <= 0 {
			return of(w)
		}
	}
	return 0
}
