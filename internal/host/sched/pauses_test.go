package sched

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// server is a host whose baseline comes one call at a time, each while a job runs.
type server struct {
	*host
	cpu  time.Duration
	rand *rand.Rand
	id   uint64
}

func newServer(t *testing.T) *server {
	s := &server{rand: rand.New(rand.NewPCG(1, 2))}
	s.host = leased(t, Config{Cores: 1, CPU: func() time.Duration { return s.cpu }})
	return s
}

func (s *server) compute(d time.Duration) {
	for ; d > 0; d -= ms {
		s.cpu += ms
		s.wait(ms)
	}
}

// meet has a baseline call arrive during a job that is due within a time. It returns how long the
// call waited for the job's lock, if it needs that, and whether the job survived.
func (s *server) meet(within time.Duration, locks bool, call func()) (waited time.Duration, survived bool) {
	s.lease(1)
	s.wait(100 * ms)
	s.id, s.log = s.id+1, nil
	job := s.part(1, ms, within)
	job.Begun = true
	s.start(s.id, job)
	s.compute(ms)
	s.arrive()
	for j := s.jobs[0]; locks && !j.aborted; waited += ms {
		s.wait(ms)
	}
	if s.jobs[0].aborted {
		s.done(s.id)
	}
	call()
	s.leave()
	survived = slices.ContainsFunc(s.jobs, func(j *item) bool { return !j.aborted })
	s.done(s.id)
	return waited, survived
}

func TestStallsBehindPausedJobsStayBeyondP99(t *testing.T) {
	for name, c := range map[string]struct {
		within, computes, sleeps, longest time.Duration
	}{
		"short calls":                      {within: time.Second, computes: ms, longest: 6 * ms},
		"calls as long as the job's time":  {within: 25 * ms, computes: 20 * ms, longest: 6 * ms},
		"a cutoff before the first check":  {within: 4 * ms, computes: ms, longest: 3 * ms},
		"calls that wait for other things": {within: time.Second, computes: ms, sleeps: 5 * ms, longest: 32 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			s, stalls := newServer(t), 0
			call := func() { s.compute(c.computes); s.wait(c.sleeps) }
			s.meet(c.within, false, call)
			const calls = 2000
			for range calls {
				waited, _ := s.meet(c.within, true, call)
				if waited > c.longest {
					t.Fatalf("a call waited %v", waited)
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

func TestJobsOutliveBaselineThatIsNotStuck(t *testing.T) {
	for name, call := range map[string]func(*server){
		"it computes, with a long tail": func(s *server) { s.compute(ms << s.rand.IntN(1+s.rand.IntN(7))) },
		"it waits for other servers":    func(s *server) { s.wait(5*ms + time.Duration(s.rand.Int64N(int64(20*ms)))) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newServer(t)
			for i := range 500 {
				if _, survived := s.meet(time.Second, false, func() { call(s) }); !survived {
					t.Fatalf("job %d was ended", i)
				}
			}
		})
	}
}

func TestTimeInWhichTheProcessStoodStillIsNoDebt(t *testing.T) {
	h := newHost(t, Config{Cores: 1})
	h.lease(0.1)
	h.wait(time.Second)
	h.start(1, h.part(1, 20*ms, 3*time.Second))
	h.now = h.now.Add(8 * time.Second)
	h.done(1)
	if used := h.Totals().ExtraCPU; used > pulse+mostLate {
		t.Errorf("the job was charged %v", used)
	}
	h.lease(0.1)
	h.wait(2100 * ms)
	h.start(2, h.part(1, 20*ms, time.Second))
}

func TestAJobThatNeverEndsShowsInTheTotals(t *testing.T) {
	h := leased(t, Config{Cores: 1})
	h.start(1, h.part(1, 20*ms, 50*ms))
	if h.wait(20 * time.Second); h.Totals().ExtraCPU < 20*time.Second-pulse {
		t.Errorf("%v is counted", h.Totals().ExtraCPU)
	}
}

func TestALongJobIsChargedInFullEvenOnceAborted(t *testing.T) {
	h := leased(t, Config{Cores: 1})
	h.start(1, h.part(1, 20*ms, 50*ms))
	h.wait(20 * time.Second)
	if h.done(1); h.Totals().ExtraCPU != 20*time.Second {
		t.Errorf("the job was charged %v", h.Totals().ExtraCPU)
	}
}

func TestAJobWhoseAnswerWaitsHasNoCoreAndNoCost(t *testing.T) {
	h := leased(t, Config{Cores: 1})
	h.start(1, h.part(1, ms, time.Second))
	h.wait(ms)
	h.Returned(h.now, Key{Job: 1})
	h.start(2, h.part(1, ms, time.Second))
	h.done(2)
	if h.wait(20 * ms); h.Jobs() != 1 {
		t.Error("a drain would not wait for the answer")
	}
	if h.done(1); h.told.Job != 1 || h.told.RanNs != int64(ms) || h.Totals().ExtraCPU != ms || h.Jobs() != 0 {
		t.Errorf("told %v, with totals of %+v", h.told, h.Totals())
	}
}

// wideServer has four cores. It counts the time of three only at the kernel's ticks, as Linux does for threads other than the one that asks.
type wideServer struct {
	*host
	used, counted time.Duration
	id            uint64
}

func newWideServer(t *testing.T) *wideServer {
	s := new(wideServer)
	s.host = leased(t, Config{Cores: 4, CPU: func() time.Duration { return s.counted + (s.used-s.counted)/4 }})
	return s
}

// crowdOut has four calls take a job's core, until a time has passed or the job is ended. It returns how long it was paused.
func (s *wideServer) crowdOut(most time.Duration, blocked bool) (paused time.Duration) {
	s.lease(1)
	s.wait(100 * ms)
	s.id, s.log, s.counted = s.id+1, nil, s.used
	job := s.part(1, ms, time.Second)
	job.Begun = true
	s.start(s.id, job)
	for range 4 {
		s.arrive()
	}
	for ; paused < most && !s.jobs[0].aborted; paused += ms {
		if !blocked {
			s.used += 4 * ms
		}
		if (time.Duration(s.now)+ms)%cpuLag == 0 {
			s.counted = s.used
		}
		s.wait(ms)
	}
	s.cancel(s.id)
	s.done(s.id)
	for range 4 {
		s.leave()
	}
	return paused
}

func TestCPUTimeThatTheKernelHasYetToCountIsNoStall(t *testing.T) {
	s := newWideServer(t)
	for i := range 200 {
		if want := time.Duration(1+i%11) * ms; s.crowdOut(want, false) != want {
			t.Fatalf("job %d was ended", i)
		}
	}
}

func TestStallsOfAWideHostStayBeyondP99(t *testing.T) {
	for _, cancelledAfter := range []time.Duration{5 * ms, time.Second} {
		const rounds = 1000
		s, stalls := newWideServer(t), 0
		s.crowdOut(ms, false)
		for range rounds {
			if paused := s.crowdOut(cancelledAfter, true); paused > 6*ms {
				t.Fatalf("calls waited %v", paused)
			} else if paused > 0 {
				stalls++
			}
		}
		if stalls == 0 || stalls > rounds/callsPerStall+1 {
			t.Errorf("calls were stalled in %d of %d rounds", stalls, rounds)
		}
	}
}
