package extra

import (
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// One start of a plan in startsPerEscape may call on baseline's connections, and escapesSaved more at first.
const startsPerEscape, escapesSaved = 100, 4

// Escapes rations the plans that call on baseline's connections. Such a call cannot be
// refused, so all that can be done is to start plans less often. The zero value is ready.
type Escapes struct {
	debts    sync.Map // by plan, its *debt
	borrowed sync.Map // the error of each Borrow in progress, by its *Mark
}

type debt struct {
	starts  atomic.Int64
	resting atomic.Pointer[error]
}

// Admit counts a start of the plan, or of a job of it. It fails while the plan must rest, or any has a connection of baseline's.
func (e *Escapes) Admit(plan string) error {
	for _, why := range e.borrowed.Range {
		return status.Errorf(codes.FailedPrecondition, "ebb: no plan starts while an earlier one has a baseline connection: %v", why)
	}
	if v, ok := e.debts.Load(plan); ok {
		if d := v.(*debt); d.starts.Load() > 0 && d.starts.Add(-1) > escapesSaved*startsPerEscape {
			return *d.resting.Load()
		}
	}
	return nil
}

func (e *Escapes) charge(plan string, why error) {
	v, _ := e.debts.LoadOrStore(plan, new(debt))
	resting := status.Errorf(codes.FailedPrecondition, "ebb: the plan rests, since it keeps calling on a baseline connection, where no limit counts it: %v", why)
	v.(*debt).resting.Store(&resting)
	v.(*debt).starts.Add(startsPerEscape)
}
