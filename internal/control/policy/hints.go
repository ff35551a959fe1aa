package policy

import (
	"math"

	"github.com/lanternfeed/ebb/internal/client/choose"
)

const (
	// Hints are described over about the last hintMemory surveyed requests of a segment, from minHints on.
	hintMemory = 1000
	minHints   = 50
	// Pooling starts at the first correlation between plans' hints, and stops under the second.
	poolFrom, poolUntil = 0.3, 0.2
	// farthestLog is how far one hint's logarithm is taken to lie from the mean, at most.
	farthestLog = 6
)

// hintPool learns what clients need to pool one segment's hints. It sees offered requests, because
// those that win a plan are the ones whose hint for it erred high.
type hintPool struct {
	logs map[string]*runningMean // of each plan's positive hints
	// Of those logarithms less their means: the product of two from one request, and the square of one.
	product, square runningMean
	// pooled says that hints move together. If they do not, one says nothing about another.
	pooled bool
}

type runningMean struct{ count, mean float64 }

func (m *runningMean) add(x float64) {
	m.count = min(m.count+1, hintMemory)
	m.mean += (x - m.mean) / m.count
}

func (p *hintPool) learn(hints []choose.Hint) {
	var n, sum, squares float64
	for _, h := range hints {
		if !(h.Value > 0) {
			continue
		}
		logs := p.logs[h.Plan]
		if logs == nil {
			// Starting over sheds the names of plans that are gone.
			if p.logs == nil || len(p.logs) >= 2*choose.MaxPlans {
				p.logs = map[string]*runningMean{}
			}
			logs = &runningMean{}
			p.logs[h.Plan] = logs
		}
		x := math.Log(h.Value)
		if logs.count >= minHints {
			x = min(max(x, logs.mean-farthestLog), logs.mean+farthestLog)
		}
		logs.add(x)
		x -= logs.mean
		n, sum, squares = n+1, sum+x, squares+x*x
	}
	if n < 2 {
		return
	}
	p.product.add((sum*sum - squares) / (n * (n - 1)))
	p.square.add(squares / n)
	correlation := ratio(p.product.mean, p.square.mean)
	p.pooled = p.square.count >= minHints && (correlation > poolFrom || p.pooled && correlation > poolUntil)
}

// typicalHint is the geometric mean of a plan's hints, or 0 if they are not to be pooled. s may be nil.
func (s *segmentTraffic) typicalHint(plan string) float64 {
	if s == nil || !s.hints.pooled {
		return 0
	}
	if logs := s.hints.logs[plan]; logs != nil && logs.count >= minHints {
		return math.Exp(logs.mean)
	}
	return 0
}
