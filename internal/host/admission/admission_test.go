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
	s := New(3, nil)
	leave := extra(t, s)
	first, second, displaced := s.Baseline(), s.Baseline(), s.Baseline()
	if first.MustWait() || second.MustWait() || !displaced.MustWait() {
		t.Fatal("it is not the third call that waits")
	}
	if first.End(); displaced.MustWait() {
		t.Fatal("it was not given the first slot to come free")
	}
	if leave(); extra(t, s) != nil {
		t.Error("extra work began while baseline was behind")
	}
	displaced.End()
	for range 3 {
		if s.Baseline().MustWait() {
			t.Error("a call waits with no extra work in the server")
		}
	}
}

func TestACallThatHangsKeepsBaselineWaitingOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(1, nil)
		leave, start, c := extra(t, s), time.Now(), s.Baseline()
		c.Wait(t.Context())
		if c.End(); time.Since(start) != LeastPatience || s.Baseline().MustWait() {
			t.Errorf("the first call waited %v, or the second waits too", time.Since(start))
		}
		if leave(); s.own != 0 {
			t.Errorf("%d calls are counted", s.own)
		}
	})
}

func TestARefusalBesideExtraWorkLowersTheLimitUntilBaselineShowsMoreRoom(t *testing.T) {
	s := New(8, nil)
	leave, first := extra(t, s), s.Baseline()
	s.Baseline().Refused()
	next := s.Baseline()
	if !next.MustWait() {
		t.Fatal("the next call would be refused too")
	}
	leave()
	first.End()
	next.End()
	for _, c := range []*Call{s.Baseline(), s.Baseline(), s.Baseline()} {
		c.Answered()
	}
	if s.limit != 3 {
		t.Errorf("the limit is %d", s.limit)
	}
}

func TestARefusalThatEbbHadNoPartInLowersNoLimit(t *testing.T) {
	s := New(8, nil)
	extra(t, s)()
	c := s.Baseline()
	if c.Refused(); s.limit != 8 {
		t.Errorf("the limit is %d", s.limit)
	}
}

func TestRefusalsThatComeOnlyWhenTheServerIsFullTeachItsLimit(t *testing.T) {
	for name, between := range map[string]func(*Slots){"full": func(*Slots) {}, "moody": func(s *Slots) { s.Baseline().Answered() }} {
		s := New(12, nil)
		for range 3 {
			extra(t, s)
		}
		for range enoughDoubts {
			between(s)
			s.Baseline().MaybeRefused()
		}
		if waits := s.Baseline().MustWait(); waits != (name == "full") {
			t.Errorf("before a %s server, the next call waits: %v", name, waits)
		}
	}
}
