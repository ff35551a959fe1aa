package uplift

import (
	"math"

	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Tokens name no service or endpoint, so one segment's outcomes may be of several kinds: clicks for one plan, and seconds for another.
// A cell goes by all of its segment's records, which are many more, only while its own are like them.

const (
	// A cell's outcomes are of another kind if their mean is apartWidths of their usual range from the segment's,
	// or if one range is apartRatio times the other.
	apartWidths, apartRatio = 0.5, 8
	// ownAnswers is how many outcomes it takes to show by themselves that only events are recorded.
	ownAnswers = 100
)

func (c *curve) apartFrom(segment *curve) bool {
	own, all := c.OutcomeSpan.usual().width(), segment.OutcomeSpan.usual().width()
	return c.N >= curveWarmup && !math.IsInf(own+all, 0) &&
		(math.Abs(c.Y/c.N-segment.Y/segment.N) > apartWidths*own || max(own, all) > apartRatio*min(own, all))
}

// curveAmong returns the curve that the cell's outcomes are measured against.
func (w *watch) curveAmong(segment *curve) *curve {
	if w.Own.apartFrom(segment) {
		return &w.Own
	}
	return segment
}

// biasAmong is bias for a cell's own answers. Another plan's missing outcomes say nothing of this one's.
func (a *answers) biasAmong(segment *answers, uneven bool) ebbv1.Bias {
	if own := a.bias(uneven); a.Outcomes >= ownAnswers || a.Outcomes > 0 && own == ebbv1.Bias_BIAS_NONE {
		return own
	}
	return segment.bias(uneven)
}

// answers describes the outcomes of a row that leaves out the requests with none.
func (c *cellTally) answers(segment *answers) *answers {
	a := &answers{Outcomes: c.arms[0].requests + c.arms[1].requests}
	a.Requests = math.Round(a.Outcomes * (c.turnout[0].requests + c.turnout[1].requests) / (c.turnout[0].outcomes + c.turnout[1].outcomes))
	seen := extremes{math.Inf(1), math.Inf(-1)}
	for i := range c.arms {
		own := &c.arms[i]
		if a.NotPositive += own.requests - own.nonzero; own.nonzero > 0 {
			seen = seen.with(own.lowest.value).with(own.highest.value)
		}
	}
	if a.Vary = seen.Low < seen.High; seen.Low < 0 {
		a.NotPositive = max(a.NotPositive+1, a.Outcomes*segment.NotPositive/segment.Outcomes) // Its own sums do not say how many.
	}
	return a
}
