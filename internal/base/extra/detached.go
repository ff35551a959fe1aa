package extra

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// Strays is the calls in progress that may outlive their jobs. The zero value is ready.
type Strays struct {
	calls sync.Map // each one's plan, by its *Mark
}

// Stray counts such a call of the marked work, if that is a gate's job.
func (m Mark) Stray() (ended func()) {
	if m.Strays == nil {
		return func() {}
	}
	m.Strays.calls.Store(&m, m.Plan)
	return func() { m.Strays.calls.Delete(&m) }
}

// Plans has the plan of each.
func (s *Strays) Plans() (plans []string) {
	for _, plan := range s.calls.Range {
		plans = append(plans, plan.(string))
	}
	return plans
}

// Marks has the mark of each.
func (s *Strays) Marks() (marks []Mark) {
	for m := range s.calls.Range {
		marks = append(marks, *m.(*Mark))
	}
	return marks
}

// Tether ties one plan or job to the work that it detaches.
type Tether struct {
	Escapes *Escapes
	// Cut ends the work's context. It is nil where a refused call does that.
	Cut context.CancelCauseFunc

	charged atomic.Bool
}

// Trespass is for a call that extra work makes on a baseline connection, which fails and ends that work.
//
// If ctx ends with it, the call is refused. Otherwise ctx was detached, as for a cache's fill, and any
// baseline request may be waiting for the answer. So the call is made. A stop waits for it if it begins
// before the work's cutoff. Later ones, such as a refresher's, are the server's own and may never cease.
func Trespass(ctx context.Context, refusal error, call func() error) error {
	m := endWork(ctx, refusal)
	if m.Tether == nil || ctx.Err() != nil {
		return refusal
	}
	defer m.escape(refusal)()
	return call()
}

// Borrow is for a call that extra work makes on baseline's client of a store, which is always made. It spoils
// that work with why, and no other starts until giveBack is called.
func Borrow(ctx context.Context, why error) (giveBack func()) {
	defer Spoil(ctx, why) // Last, since the work's request may then return and be followed by the next.
	m, _ := From(ctx)
	if m.Tether == nil {
		return func() {}
	}
	escapes := m.Tether.Escapes
	escapes.borrowed.Store(&m, why)
	ended := m.escape(why)
	return func() {
		ended()
		escapes.borrowed.Delete(&m)
	}
}

func endWork(ctx context.Context, why error) Mark {
	m, _ := From(ctx)
	if _ = Refuse(ctx, why); m.Tether != nil && m.Tether.Cut != nil {
		m.Tether.Cut(why)
	}
	return m
}

// escape counts a call that is about to be made on a baseline connection.
func (m Mark) escape(why error) (ended func()) {
	if !m.Tether.charged.Swap(true) {
		m.Tether.Escapes.charge(m.Plan, why)
	}
	if mono.Now() < m.FinishBy {
		return m.Stray()
	}
	return func() {}
}
