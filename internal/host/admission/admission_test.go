package admission

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func extra(t *testing.T, s *Slots) (leave func()) {
	ended, end := context.WithCancel(t.Context())
	end()
	leave, _ = s.Extra(ended)
	return leave
}

func TestOnlyACallWhoseSlotExtraWorkHasTakenWaits(t *testing.T) {
	s := New(3)
	leave := extra(t, s)
	first, second, displaced := s.Baseline(), s.Baseline(), s.Baseline()
	if first.mustWait() || second.mustWait() || !displaced.mustWait() {
		t.Fatal("it is not the third call that waits")
	}
	if first.End(); displaced.mustWait() {
		t.Fatal("it was not given the first slot to come free")
	}
	if leave(); extra(t, s) != nil {
		t.Error("extra work began while baseline was behind")
	}
	displaced.End()
	for range 3 {
		if s.Baseline().mustWait() {
			t.Error("a call waits with no extra work in the server")
		}
	}
}

func TestACallThatHangsKeepsBaselineWaitingOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(1)
		leave, start, c := extra(t, s), time.Now(), s.Baseline()
		c.Wait(t.Context())
		if c.End(); time.Since(start) != patience || s.Baseline().mustWait() {
			t.Errorf("the first call waited %v, or the second waits too", time.Since(start))
		}
		if leave(); s.own != 0 {
			t.Errorf("%d calls are counted", s.own)
		}
	})
}

func (c *Call) mustWait() bool { return c.turn() != nil }
