package peer

import (
	"testing"
	"time"
)

// drain returns how long a backlog takes when so many callers share it, and its largest turn.
func drain(p *pace, now time.Time, backlog, callers int) (took time.Duration, largest int) {
	for backlog > 0 {
		took += p.every(now.Add(took))
		n := p.turn(now.Add(took), min(backlog, callers))
		backlog, largest = backlog-n, max(largest, n)
	}
	return took, largest
}

// running returns a pace that has seen a minute of records at rate, and the time then.
func running(t *testing.T, rate int) (*pace, time.Time) {
	t.Helper()
	p, now := &pace{}, time.Unix(1e9, 0)
	for range 60 * rate {
		now = now.Add(time.Second / time.Duration(rate))
		if p.waited(now, now.Add(-300*time.Millisecond)); !p.free(now) {
			t.Fatal("a record was held while the ledger answered")
		}
	}
	return p, now
}

func TestTenMinutesOfRecordsAreAnsweredInSmallTurns(t *testing.T) {
	p, now := running(t, 18)
	now = now.Add(10 * time.Minute)
	p.waited(now, now.Add(-awayAfter))
	took, largest := drain(p, now, 18*600, 64)
	if took > 25*time.Second || largest > 16 {
		t.Errorf("the backlog took %v, in turns of up to %d", took, largest)
	}
	if p.free(now.Add(took)) {
		t.Error("the pace ended while callers may still have had a backlog")
	}
	if !p.free(now.Add(took + caughtUpAfter)) {
		t.Error("the pace outlived the backlog")
	}
}

func TestThePaceFollowsTheLengthOfTheOutage(t *testing.T) {
	for _, rate := range []int{30, 80, 200} {
		p, now := running(t, rate)
		made := now
		now = now.Add(10 * time.Minute)
		p.waited(now, made)
		took, _ := drain(p, now, rate*600, 128)
		if took > 25*time.Second {
			t.Errorf("ten minutes of %d records/s took %v", rate, took)
		}
		now = now.Add(time.Minute)
		p.waited(now, now.Add(-awayAfter))
		if n := p.turn(now, 128); n > 16 {
			t.Errorf("at %d records/s, a short outage after the long one had a turn of %d", rate, n)
		}
	}
}

func TestRetriesMakeOneOutageAndIdleTimeNone(t *testing.T) {
	const outage = 10 * time.Minute
	for _, rate := range []int{30, 80, 200} {
		for _, timeout := range []time.Duration{2 * time.Second, 30 * time.Second, time.Minute} {
			p, now := running(t, rate)
			for range outage / timeout {
				now = now.Add(timeout)
				p.waited(now, now.Add(-timeout))
			}
			if took, _ := drain(p, now, rate*int(outage.Seconds()), 128); took > 25*time.Second {
				t.Errorf("at %d records/s with calls of %v, the backlog took %v", rate, timeout, took)
			}
		}
		p, now := running(t, rate)
		now = now.Add(outage)
		p.waited(now, now.Add(-awayAfter))
		if n := p.turn(now, 128); n > 16 {
			t.Errorf("at %d records/s, a short outage after a long idle time had a turn of %d", rate, n)
		}
	}
}

func TestABusyRecorderCatchesUpFasterThanItFallsBehind(t *testing.T) {
	const rate = 20_000
	p, now := running(t, rate)
	for outage := range 2 { // The first must not make it forget its rate.
		now = now.Add(10 * time.Minute)
		p.waited(now, now.Add(-awayAfter))
		took, _ := drain(p, now, rate, 2000)
		if took > 400*time.Millisecond {
			t.Errorf("after outage %d, a second of records took %v", outage, took)
		}
		now = now.Add(took + caughtUpAfter)
		p.free(now)
	}
}

func TestARecorderThatStartedInAnOutageKeepsUp(t *testing.T) {
	p, now := &pace{}, time.Unix(1e9, 0)
	p.waited(now, now.Add(-awayAfter))
	const rate = 10_000
	for turn, waiting := 0, 0; turn < 1000; turn++ {
		if waiting += int(rate * paceEvery.Seconds()); waiting > MaxPending {
			t.Fatalf("%d records wait after %d turns", waiting, turn)
		}
		now = now.Add(paceEvery)
		waiting -= p.turn(now, waiting)
	}
	if n := p.turn(now.Add(3*time.Minute), 500); n < 500 {
		t.Errorf("after three minutes, 500 callers share turns of %d", n)
	}
}

func TestEveryBacklogThatATenthOfTheCoresCanClearTakesUnder30Seconds(t *testing.T) {
	const outage = 10 * time.Minute
	for name, c := range map[string]struct {
		usual, cores, backlog int
		pause                 time.Duration
	}{
		"a busy client":                       {1000, 8, 600_000, time.Second},
		"callers that pause between tries":    {200, 1, 120_000, 10 * time.Second},
		"a client that started in the outage": {0, 1, 120_000, time.Second},
		"a client whose rate rose meanwhile":  {18, 1, 40_000, time.Second},
	} {
		p, now := running(t, c.usual)
		p.cores = c.cores
		for range outage / c.pause {
			now = now.Add(c.pause)
			p.gaveUp(now, now.Add(-200*time.Millisecond))
		}
		now = now.Add(c.pause)
		if p.waited(now, now.Add(-20*time.Millisecond)); p.free(now) {
			t.Errorf("%s: the backlog is not paced", name)
		}
		// The pace doubles in that time, which is how a client with too few cores ever catches up.
		if took, largest := drain(p, now, c.backlog, 2000/max(9-c.cores, 1)); took > 30*time.Second || largest > 200*c.cores {
			t.Errorf("%s: the backlog took %v, in turns of up to %d", name, took, largest)
		}
	}
}

func TestHalfAMillionRecordsTakeUnder30SecondsOnOneCore(t *testing.T) {
	p, now := running(t, 1000)
	p.waited(now.Add(10*time.Minute), now)
	if took, largest := drain(p, now.Add(10*time.Minute), 500_000, 128); took > 30*time.Second || largest > 200 {
		t.Errorf("the backlog took %v, in turns of up to %d", took, largest)
	}
}
