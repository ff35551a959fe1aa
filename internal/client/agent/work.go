package agent

import (
	"time"

	"github.com/lanternfeed/ebb/internal/client"
)

// The kinds of work that a plan does in the application.
const (
	storeRead = iota
	localStage
)

// work is a read of a store, or a local stage, that is in progress in the application.
type work struct {
	took time.Duration
	err  error
	// reported is closed once took and err are set. begun and counted are closed as the SDK takes note.
	begun, reported, counted chan struct{}
}

// beginWork and endWork return once the SDK has taken note, which never blocks, so that it sees a plan's steps in order.
func (s *session) beginWork(id int64, in *reader) {
	sc, kind, name := s.ownScope(in.int()), in.int(), in.text()
	if sc == nil || in.err != nil {
		return
	}
	track := client.RemoteRead
	if kind == localStage {
		track = s.process.Local
	}
	w := &work{begun: make(chan struct{}), reported: make(chan struct{}), counted: make(chan struct{})}
	go func() {
		defer close(w.counted)
		_ = track(sc.ctx, name, func() (time.Duration, error) { // An error has failed the plan.
			close(w.begun)
			select {
			case <-w.reported:
				return w.took, w.err
			case <-s.ctx.Done():
				return 0, s.ctx.Err()
			}
		})
	}()
	select {
	case <-w.begun:
		s.works[id] = w
	case <-w.counted:
	}
}

func (s *session) endWork(id int64, in *reader) {
	w, took, err := s.works[id], in.duration(), in.error()
	if w == nil || in.err != nil {
		return
	}
	delete(s.works, id)
	w.took, w.err = took, err
	close(w.reported)
	<-w.counted
}
