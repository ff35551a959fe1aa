package extra

import (
	"context"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// One start of a plan in startsPerEscape may make detached calls, and escapesSaved more at first.
const startsPerEscape, escapesSaved = 100, 4

var errResting = status.Error(codes.FailedPrecondition,
	"ebb: the plan rests, since its detached work keeps calling on a baseline connection, where no cap counts it")

// Escapes rations the plans whose detached work calls on baseline's connections. Such a call cannot be
// refused, so all that can be done is to start the plan less often. The zero value is ready.
type Escapes struct {
	debts sync.Map // by plan, an *atomic.Int64 in starts
}

// Admit counts a start of the plan, or of a job of it, and fails while the plan must rest.
func (e *Escapes) Admit(plan string) error {
	if v, ok := e.debts.Load(plan); ok {
		if debt := v.(*atomic.Int64); debt.Load() > 0 && debt.Add(-1) > escapesSaved*startsPerEscape {
			return errResting
		}
	}
	return nil
}

func (e *Escapes) charge(plan string) {
	debt, _ := e.debts.LoadOrStore(plan, new(atomic.Int64))
	debt.(*atomic.Int64).Add(startsPerEscape)
}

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
	m, _ := From(ctx)
	if _ = Refuse(ctx, refusal); m.Tether == nil {
		return refusal
	}
	if m.Tether.Cut != nil {
		m.Tether.Cut(refusal)
	}
	if ctx.Err() != nil {
		return refusal
	}
	if !m.Tether.charged.Swap(true) {
		m.Tether.Escapes.charge(m.Plan)
	}
	if mono.Now() < m.FinishBy {
		defer m.Stray()()
	}
	return call()
}
