package lease

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

const (
	// turnFor is long beside the second or two in which a slice changes hands and its bucket fills.
	turnFor = 10 * time.Second
	// turnDraws is how many of its usual draws a holder's bucket should hold in its turn.
	turnDraws = 2
	// keptPart is the least of its slice that a holder keeps for its common calls.
	keptPart = 0.5
	// A slice of under fewDraws comes in whole draws if those are of one size, to within sameSize.
	fewDraws, sameSize = 5, 0.001
	// rounding is the share by which such a slice errs upwards, lest it fall short of its last draw by a sum's last digit.
	rounding = 1e-12
)

// pool joins the slices that are too small for one draw, and so would admit nothing. Their holders
// take turns at holding the sum, in the order of their demand times how long they have waited.
// A holder whose common calls fit its slice keeps a part for those. Where all calls draw the same,
// a last fraction of a draw admits nothing either, and is pooled too.
func (t *tally) pool(now mono.Time, name string, accounts []*account) {
	usual := meanDraw(name, accounts, func(c Claim) float64 { return c.Draws[name] })
	usualCommon := meanDraw(name, accounts, func(c Claim) float64 { return c.CommonDraws[name] })
	var queue []turn
	var sum float64
	for _, a := range accounts {
		want, draws := a.claim.Wants[name]
		draw, due := cmp.Or(a.claim.Draws[name], usual, a.claim.Configured[name]), t.fair(want, t.holders, t.wanted)
		common := cmp.Or(a.claim.CommonDraws[name], usualCommon, draw)
		uniform := usual > 0 && math.Abs(draw-common) <= sameSize*draw
		if !draws || due >= fewDraws*draw || due >= draw && !uniform {
			continue
		}
		q := a.turn(now, name, draw)
		if uniform {
			q.unit = draw
			if q.keeps = q.whole(due); q.keeps > 0 {
				q.needs = draw
			}
		} else if room := turnDraws * common; room <= due {
			q.keeps = max(room, keptPart*due)
		}
		queue, sum = append(queue, q), sum+due-q.keeps
	}
	if !slices.ContainsFunc(queue, func(q turn) bool { return q.claim.Wants[name] > 0 }) {
		return
	}
	slices.SortStableFunc(queue, byTurn)
	t.pooled = make(map[uint64]float64, len(queue))
	var taken float64
	for i, q := range queue {
		// The first has its turn even if the sum is short of what it needs.
		if i > 0 && (q.claim.Wants[name] == 0 || taken+q.needs > sum*(1+rounding/10)) {
			queue[i].needs = 0
			continue
		}
		if taken += q.needs; !q.running {
			q.beginTurn(now, name)
		}
	}
	left := sum
	for _, q := range queue[1:] {
		part := q.whole(sum * q.needs / taken)
		t.pooled[q.claim.Holder], left = q.keeps+part, left-part
	}
	t.pooled[queue[0].claim.Holder] = queue[0].keeps + max(left, 0)
}

// meanDraw weighs a size of draw by demand, over the holders that state it. Those with no demand do not.
func meanDraw(name string, accounts []*account, draw func(Claim) float64) float64 {
	var sum, demand float64
	for _, a := range accounts {
		if want := a.claim.Wants[name]; want > 0 && draw(a.claim) > 0 {
			sum, demand = sum+draw(a.claim)*want, demand+want
		}
	}
	if demand == 0 {
		return 0
	}
	return sum / demand
}

// turn is a holder's place in the queue for one cap.
type turn struct {
	*account
	needs   float64
	running bool
	owed    float64
	keeps   float64
	unit    float64 // the size of all its draws, or zero if they differ
}

// whole is as much of a slice as the holder could use.
func (q turn) whole(slice float64) float64 {
	if q.unit == 0 {
		return slice
	}
	return math.Floor(slice/q.unit*(1+rounding/10)) * q.unit
}

func (a *account) turn(now mono.Time, name string, draw float64) turn {
	if _, known := a.turnAt[name]; !known {
		a.beginTurn(now.Add(-turnFor), name) // It waits as if its turn had just ended.
	}
	waited := now.Sub(a.turnAt[name])
	return turn{account: a, needs: turnDraws * draw, running: waited < turnFor && a.claim.Wants[name] > 0, owed: a.claim.Wants[name] * waited.Seconds()}
}

func (a *account) beginTurn(now mono.Time, name string) {
	if a.turnAt == nil {
		a.turnAt = map[string]mono.Time{}
	}
	a.turnAt[name] = now
}

// byTurn puts first the turns that are under way.
func byTurn(a, b turn) int {
	switch {
	case a.running == b.running:
		return cmp.Compare(b.owed, a.owed)
	case a.running:
		return -1
	}
	return 1
}
