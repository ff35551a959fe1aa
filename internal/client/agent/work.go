package agent

import (
	"cmp"
	"errors"
	"time"

	"github.com/lanternfeed/ebb/internal/client"
)

// The kinds of work that a plan does in the application.
const (
	storeRead = iota
	localStage
)

var errOutOfTurn = errors.New("ebb: a read ended before the plan had its turn at the store")

// work is a read of a store, or a local stage, that is in progress in the application.
type work struct {
	scope *scope
	took  time.Duration
	err   error
	// reported is closed once took and err are set. begun and counted are closed as the SDK takes note.
	begun, reported, counted chan struct{}
}

// beginWork answers a read once the plan has its turn, or can have none. A local stage needs no answer, and
// the SDK has taken note of it on return, so that it sees a plan's steps in order.
func (s *session) beginWork(id int64, in *reader) {
	sc, isRead, name := s.ownScope(in.int()), in.int() != localStage, in.text()
	track, answer := s.process.Local, func(error) {}
	if isRead {
		track, answer = client.TimedRead, func(err error) { s.answer(id, err, nil) }
	}
	if sc == nil || in.err != nil {
		answer(errPlanOver)
		return
	}
	w := &work{scope: sc, begun: make(chan struct{}), reported: make(chan struct{}), counted: make(chan struct{})}
	s.works[id] = w
	sc.works++
	go func() {
		defer close(w.counted)
		err := track(sc.ctx, name, func() (time.Duration, error) { // An error has failed the plan.
			close(w.begun)
			answer(nil)
			select {
			case <-w.reported:
				return w.took, w.err
			case <-s.ctx.Done():
				return 0, s.ctx.Err()
			}
		})
		if !w.hasBegun() {
			answer(cmp.Or(err, errPlanOver))
		}
	}()
	if !isRead {
		select {
		case <-w.begun:
		case <-w.counted:
		}
	}
}

func (w *work) hasBegun() bool {
	select {
	case <-w.begun:
		return true
	default:
		return false
	}
}

// endWork returns once the SDK has taken note, which never blocks. Work that had no leave to begin stays unfinished.
func (s *session) endWork(id int64, in *reader) {
	w, took, err := s.works[id], in.duration(), in.error()
	if w == nil || in.err != nil {
		return
	}
	delete(s.works, id)
	if !w.hasBegun() {
		w.err = errOutOfTurn
		close(w.reported)
		return
	}
	w.took, w.err = took, err
	close(w.reported)
	<-w.counted
	w.scope.works--
}
