package busy

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const (
	ms       = time.Millisecond
	patience = 30 * time.Second
)

// server is a Slot that counts how it is given back.
type server struct {
	*Counter
	t                *testing.T
	timed, discarded atomic.Int64
}

func (s *server) End()     { s.timed.Add(1) }
func (s *server) Discard() { s.discarded.Add(1) }

func (s *server) after(d time.Duration, working int) {
	s.t.Helper()
	time.Sleep(d)
	synctest.Wait()
	if s.Working() != working {
		s.t.Fatalf("%d calls are working, want %d", s.Working(), working)
	}
}

func TestWhenACallCounts(t *testing.T) {
	for name, story := range map[string]struct {
		tell             func(*server, *Call)
		timed, discarded int64
	}{
		"a slow unary call counts throughout": {timed: 1, tell: func(s *server, c *Call) {
			c.Asked()
			s.after(patience-ms, 1)
			c.Answered()
		}},
		"a generating stream counts throughout": {timed: 1, tell: func(s *server, c *Call) {
			c.Asked()
			for range 1000 {
				c.Answered()
				s.after(Lull-ms, 1)
			}
		}},
		"a watch counts only around its messages": {discarded: 2, tell: func(s *server, c *Call) {
			c.Asked()
			c.Answered()
			c.AskedAll()
			s.after(Lull, 0)
			c.Answered()
			s.after(0, 1)
		}},
		"an idle stream counts again from a question to its answer": {discarded: 2, tell: func(s *server, c *Call) {
			s.after(Lull, 0)
			c.Asked()
			s.after(10*Lull, 1)
			c.Answered()
			s.after(Lull, 0)
		}},
		"a subscription with nothing to report stops counting": {discarded: 1, tell: func(s *server, c *Call) {
			c.AskedAll()
			s.after(patience-ms, 1)
			s.after(ms, 0)
		}},
		"a cancelled stream ends at once": {discarded: 1, tell: func(s *server, c *Call) {
			c.Asked()
			c.Answered()
			c.Abandon()
			s.after(0, 0)
		}},
		"a cancelled call counts for as long again as calls take": {timed: 2, tell: func(s *server, c *Call) {
			c.Asked()
			s.after(80*ms, 1)
			c.End()
			c = s.Begin()
			c.Asked()
			c.Abandon()
			c.Answered()
			s.after(79*ms, 1)
			s.after(ms, 0)
		}},
		"a pause does not count": {discarded: 2, tell: func(s *server, c *Call) {
			c.Asked()
			c.Pause(func() { s.after(0, 0) })
			s.after(10*Lull, 1)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := &server{t: t}
				s.Counter = NewCounter(func() Slot { return s }, patience)
				c := s.Begin()
				story.tell(s, c)
				c.End()
				c.End()
				s.after(0, 0)
				if s.Open() != 0 || s.timed.Load() != story.timed || s.discarded.Load() != story.discarded {
					t.Errorf("%d open, %d timed and %d discarded, want 0, %d and %d", s.Open(), s.timed.Load(), s.discarded.Load(), story.timed, story.discarded)
				}
			})
		})
	}
}
