package services

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A service rests between turns for restPerService times the number of services, up to longestTurnRest.
	// Reports cost less in batches, and a lone service loses nothing.
	restPerService, longestTurnRest = 500 * time.Microsecond, 100 * time.Millisecond
	// A service's cost is that of its dearest recent turn. It fades by costFade with each turn, and counts up to mostCost.
	// Those under leastCost take turns as equals. A turn costs more for having waited, so the busiest would otherwise wait ever longer.
	costFade, leastCost, mostCost = 0.7, 100 * time.Millisecond, time.Second
	// The quick services are the cheapest, as many as one core can give a turn in lateAfter. One that has waited that long goes first.
	lateAfter = time.Second
	// From overdueAfter on, it waits for no other turn to end. That comes up to overdueSpread later for some, so that they do not all start together.
	overdueAfter, overdueSpread = 1500 * time.Millisecond, time.Second
)

// A claim to the next turn is judged by its rank, and then by the time waited for the service's cost.
type claim struct {
	rank   rank
	waited float64
}

type rank int

const (
	ordinary rank = iota
	ordered       // Its terms will be stopped, unless it soon prices new orders.
	late
)

// Next starts the turn of the service with the best claim, or returns nil if none is due.
// When cores are short, it is the dearest services whose terms grow old. A service has at most one turn for each Share.
func (a *All) Next() *Turn {
	a.mu.Lock()
	defer a.mu.Unlock()
	var next *service
	var best claim
	for _, s := range a.list {
		if !a.isDue(s) {
			continue
		}
		if s.busy {
			s.passedOver = !s.inTurn
		} else if c := a.claimOf(s); next == nil || cmp.Or(cmp.Compare(c.rank, best.rank), cmp.Compare(c.waited, best.waited)) > 0 {
			next, best = s, c
		}
	}
	if next == nil || a.halted {
		return nil
	}
	return a.begin(next)
}

// Overdue starts the turns that must run even if no core is free. Costs are known only afterwards, so when many services
// become slow at once, one that is still quick would otherwise wait behind them all.
func (a *All) Overdue() (turns []*Turn) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for i, s := range a.list {
		if s.quick && !s.busy && !a.halted && a.now.Sub(s.turnAt) >= overdueAfter+overdueSpread*time.Duration(i)/time.Duration(len(a.list)) {
			turns = append(turns, a.begin(s))
		}
	}
	return turns
}

func (a *All) isDue(s *service) bool {
	rest := min(time.Duration(len(a.list))*restPerService, longestTurnRest)
	return s.round != a.round && (s.hurried || len(a.list) == 1 || a.now.Sub(s.turnAt) >= rest)
}

func (a *All) claimOf(s *service) claim {
	waited := a.now.Sub(s.turnAt)
	c := claim{ordinary, float64(waited) / float64(max(s.cost, leastCost))}
	if s.quick && waited >= lateAfter {
		c.rank = late
	} else if s.tightened {
		c.rank = ordered
	}
	return c
}

func (a *All) findQuick() {
	var sum time.Duration
	for _, s := range slices.SortedStableFunc(slices.Values(a.list), func(x, y *service) int { return cmp.Compare(x.cost, y.cost) }) {
		sum += s.cost
		s.quick = sum < lateAfter
	}
}
