package proxy

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// story is a backend and a valve that write down what happens to them.
type story struct {
	t *testing.T
	*watcher

	mu         sync.Mutex
	down, cold error
	events     []string
}

func (s *story) Ready()                  { s.note("ready") }
func (s *story) Resume()                 { s.note("resume") }
func (s *story) Reclaim(d time.Duration) { s.note(fmt.Sprint("reclaim ", d)) }

func (s *story) note(event string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.events = append(s.events, event)
}

func (s *story) setBackend(down, cold error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.down, s.cold = down, cold
}

func (s *story) backend() (down, cold error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.down, s.cold
}

// after lets d pass, and checks what happened since the last check.
func (s *story) after(d time.Duration, want ...string) {
	s.t.Helper()
	time.Sleep(d)
	synctest.Wait()
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.Equal(s.events, want) {
		s.t.Fatalf("events = %q, want %q", s.events, want)
	}
	s.events = nil
}

var errDown = errors.New("connection refused")

// finds is a probe that is answered at once.
func finds(err error) func(context.Context) finding {
	return func(context.Context) finding {
		return finding{err: err, alive: err == nil, rest: probeEvery, leastRest: probeGap}
	}
}

// tell starts a watcher whose backend is down at first.
func tell(t *testing.T, plot func(*story)) {
	synctest.Test(t, func(t *testing.T) {
		s := &story{t: t, down: errDown}
		probe := func(ctx context.Context) finding { down, _ := s.backend(); return finds(down)(ctx) }
		warm := func(context.Context) error {
			_, cold := s.backend()
			if cold == nil {
				s.note("warm")
			}
			return cold
		}
		s.watcher = newWatcher(s, probe, warm, slog.New(slog.DiscardHandler))
		go s.run(t.Context())
		plot(s)
	})
}

func (s *story) comeUp() {
	s.t.Helper()
	s.setBackend(nil, nil)
	s.after(time.Second+probeEvery/2, "warm", "ready")
}

func TestNothingIsOfferedBeforeWarmUp(t *testing.T) {
	tell(t, func(s *story) {
		s.after(time.Second)
		s.setBackend(nil, errors.New("the model is loading"))
		s.after(time.Second)
		s.comeUp()
	})
}

func TestDeadBackendIsWithdrawnAtItsFirstFailedCallAndWarmedAgain(t *testing.T) {
	tell(t, func(s *story) {
		s.comeUp()
		s.setBackend(errDown, nil)
		s.suspect()
		s.after(0, "reclaim 0s")
		s.setBackend(nil, nil)
		s.after(time.Second, "warm", "resume")
	})
}

func TestOneBadCallDoesNotWithdrawAHealthyBackend(t *testing.T) {
	tell(t, func(s *story) {
		s.comeUp()
		s.suspect()
		s.after(time.Second)
	})
}

func TestRecoveryDoesNotUndoANotice(t *testing.T) {
	tell(t, func(s *story) {
		s.comeUp()
		s.setReclaimed(true, time.Second)
		s.condemn(errors.New("hung"))
		s.after(time.Second, "reclaim 1s", "warm")
		s.setReclaimed(false, 0)
		s.after(0, "resume")
	})
}

func TestResumeDoesNotOfferADeadBackend(t *testing.T) {
	tell(t, func(s *story) {
		s.setReclaimed(true, time.Second)
		s.setReclaimed(false, 0)
		s.after(time.Second)
		s.comeUp()
	})
}

func TestProbesGoOnDuringAWarmUpAndAFailedOneSpoilsIt(t *testing.T) {
	tell(t, func(s *story) {
		s.comeUp()
		warmed := make(chan error)
		s.change(0, func() { s.warm = func(context.Context) error { return <-warmed } })
		s.condemn(errors.New("hung"))
		s.after(time.Second, "reclaim 0s")
		s.setBackend(errDown, nil)
		if s.after(time.Second); s.serving() {
			t.Error("a dead backend is fit for baseline")
		}
		s.setBackend(nil, nil)
		warmed <- nil
		s.after(time.Second)
		warmed <- nil
		s.after(0, "resume")
	})
}

func TestResumeDoesNotUndoTheLastNotice(t *testing.T) {
	tell(t, func(s *story) {
		s.comeUp()
		s.leave(time.Second)
		s.setReclaimed(false, 0)
		if s.after(time.Second, "reclaim 1s"); s.serving() {
			t.Error("a proxy that is stopping is fit for baseline")
		}
	})
}

func TestANoticeCutsARestShort(t *testing.T) {
	tell(t, func(s *story) {
		s.comeUp()
		s.setCrowded(true, time.Minute)
		s.setReclaimed(true, time.Second)
		s.after(0, "reclaim 1m0s", "reclaim 1s")
	})
}

func TestABackendWithNoRoomForExtraWorkIsFitForBaseline(t *testing.T) {
	tell(t, func(s *story) {
		s.setCrowded(true, time.Minute)
		s.setBackend(nil, nil)
		if s.after(time.Second, "warm"); !s.serving() {
			t.Error("it is not")
		}
		s.setCrowded(false, 0)
		s.after(0, "ready")
	})
}
