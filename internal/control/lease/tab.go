package lease

import (
	"github.com/lanternfeed/ebb/internal/base/mono"
)

// Draw is an amount of a cap that one plan takes for its work on one pool.
type Draw struct {
	Plan, Pool string
	// Called marks what a call to a gate draws, as opposed to what the plan declared when it was admitted.
	Called bool
	Amount float64
}

// Tab counts a relay's draws on one cap: those that running work may still make, and those of the last second.
//
// A plan's calls are usually the draws that it declared, but it may draw with no call, or call more
// than it declared. So for each plan and pool, the greater of the two counts. The zero value is ready.
type Tab struct {
	lines map[[2]string]*line
	spent []spending // oldest first
	total float64
}

type line struct {
	declared, called float64
	draws            int
}

type spending struct {
	Draw
	until mono.Time
}

// Total is what counts against the slice at now.
func (t *Tab) Total(now mono.Time) float64 {
	for ; len(t.spent) > 0 && t.spent[0].until <= now; t.spent = t.spent[1:] {
		t.Refund(t.spent[0].Draw)
	}
	return t.total
}

// Rise is by how much a draw would raise the total.
func (t *Tab) Rise(d Draw) float64 {
	l := t.lines[[2]string{d.Plan, d.Pool}]
	if l == nil {
		return d.Amount
	}
	covered := l.called - l.declared
	if d.Called {
		covered = -covered
	}
	if covered >= d.Amount*(1-1e-9) { // The shares of a split plan may add up to a last digit over 1.
		return 0
	}
	return d.Amount - max(covered, 0)
}

// Reserve counts a draw until Spend or Refund.
func (t *Tab) Reserve(d Draw) { t.add(d, +1) }

// Spend notes that a reserved draw has been made by now, and so counts for one more second.
func (t *Tab) Spend(now mono.Time, d Draw) { t.spent = append(t.spent, spending{d, now.Add(window)}) }

// Refund notes that a reserved draw was not made.
func (t *Tab) Refund(d Draw) { t.add(d, -1) }

func (t *Tab) add(d Draw, sign int) {
	key := [2]string{d.Plan, d.Pool}
	if t.lines == nil {
		t.lines = map[[2]string]*line{}
	}
	l := t.lines[key]
	if l == nil {
		l = &line{}
		t.lines[key] = l
	}
	before := max(l.declared, l.called)
	if l.draws += sign; l.draws == 0 {
		*l = line{} // and not what rounding has left
		delete(t.lines, key)
	} else if d.Called {
		l.called += float64(sign) * d.Amount
	} else {
		l.declared += float64(sign) * d.Amount
	}
	if t.total += max(l.declared, l.called) - before; len(t.lines) == 0 {
		t.total = 0
	}
}
