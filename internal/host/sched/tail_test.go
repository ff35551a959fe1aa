package sched

import (
	"math/rand/v2"
	"testing"
	"time"
)

// timedServer is a server whose calls are timed. With burning, other goroutines use all the CPU that is left.
func timedServer(t *testing.T, burning bool) *server {
	s := &server{rand: rand.New(rand.NewPCG(1, 2))}
	s.host = leased(t, Config{Cores: 1, Timed: true, CPU: func() time.Duration {
		if burning && s.host != nil {
			return time.Duration(s.now) - time.Hour
		}
		return s.cpu
	}})
	return s
}

// meetTimed is meet, for a call whose times are told.
func (s *server) meetTimed(within time.Duration, locks bool, call func()) (waited time.Duration, survived bool) {
	began := s.now.Add(101 * ms)
	return s.meet(within, locks, func() { call(); s.Load().Took(began, s.now) })
}

func TestOtherGoroutinesHideNoStall(t *testing.T) {
	for name, c := range map[string]struct {
		within, computes, longest time.Duration
		waits, locksEvery         int
	}{
		"short calls":                     {within: time.Second, longest: 6 * ms, locksEvery: 1},
		"longer calls":                    {within: time.Second, computes: 10 * ms, longest: 22 * ms, locksEvery: 1},
		"calls as long as the job's time": {within: 25 * ms, computes: 20 * ms, longest: 25 * ms, locksEvery: 1},
		"a lock that few calls take":      {within: 25 * ms, computes: 20 * ms, longest: 25 * ms, locksEvery: 20},
		"calls that wait three times":     {within: 25 * ms, computes: 20 * ms, longest: 25 * ms, locksEvery: 1, waits: 3},
	} {
		t.Run(name, func(t *testing.T) {
			const calls = 2000
			s, stalls := timedServer(t, true), 0
			for i := range calls {
				waited, _ := s.meetTimed(c.within, i%c.locksEvery == 0, func() {
					s.compute(c.computes)
					for range c.waits {
						s.Load().Partial()
						s.leave()
						s.arrive()
					}
				})
				if waited > c.longest || i == 0 && waited > 0 {
					t.Fatalf("call %d waited %v", i, waited)
				} else if waited > 0 {
					stalls++
				}
			}
			if stalls == 0 || stalls > calls/callsPerStall+1 {
				t.Errorf("%d of %d calls were stalled", stalls, calls)
			}
		})
	}
}

func TestAJobThatLostItsCoreToAnotherIsNoStall(t *testing.T) {
	s := timedServer(t, false)
	s.start(1, s.part(1, ms, time.Second))
	s.send(2, s.part(1, ms, 500*ms))
	s.compute(100 * ms)
	s.done(2)
	s.expect("run 2", "pause 1", "run 1")
}

func TestBaselinesOwnTailEndsFewPauses(t *testing.T) {
	for _, within := range []time.Duration{time.Second, 25 * ms} {
		survivors := func(s *server) (n int) {
			for range 4000 {
				if _, survived := s.meetTimed(within, false, func() { s.compute(ms + time.Duration(s.rand.ExpFloat64()*float64(5*ms))) }); survived {
					n++
				}
			}
			return n
		}
		timed, untimed := survivors(timedServer(t, false)), survivors(newServer(t))
		if t.Logf("due in %v, %d jobs survive, and %d with no timing", within, timed, untimed); timed < untimed/2 {
			t.Fail()
		}
	}
}
