package peer

import (
	"testing"
	"time"
)

var never time.Time

// drain returns how long a backlog takes to leave when so many callers share it, and its largest batch.
func drain(p *pace, now time.Time, backlog, callers int) (took time.Duration, largest int) {
	for backlog > 0 {
		took += paceEvery
		n := p.batch(now.Add(took), min(backlog, callers))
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
		if p.unanswered(now, 300*time.Millisecond); !p.free(now, never, 0) {
			t.Fatal("a record was held while the ledger answered")
		}
	}
	return p, now
}

func TestTenMinutesOfRecordsLeaveInSmallBatches(t *testing.T) {
	p, now := running(t, 18)
	now = now.Add(10 * time.Minute)
	p.unanswered(now, awayAfter)
	took, largest := drain(p, now, 18*600, 64)
	if took > 25*time.Second || largest > 16 {
		t.Errorf("the backlog took %v, in batches of up to %d", took, largest)
	}
	if p.free(now.Add(took), never, 0) {
		t.Error("the pace ended while callers may still have had a backlog")
	}
	if !p.free(now.Add(took+caughtUpAfter), never, 0) {
		t.Error("the pace outlived the backlog")
	}
}

func TestABusyRecorderCatchesUpFasterThanItFallsBehind(t *testing.T) {
	const rate = 20_000
	p, now := running(t, rate)
	for outage := range 2 { // The first must not make it forget its rate.
		now = now.Add(10 * time.Minute)
		p.unanswered(now, awayAfter)
		took, _ := drain(p, now, rate, 2000)
		if took > 400*time.Millisecond {
			t.Errorf("after outage %d, a second of records took %v", outage, took)
		}
		now = now.Add(took + caughtUpAfter)
		p.free(now, never, 0)
	}
}

func TestARecorderThatStartedInAnOutageKeepsUp(t *testing.T) {
	p, now := &pace{}, time.Unix(1e9, 0)
	p.unanswered(now, awayAfter)
	const rate = 10_000
	for turn, waiting := 0, 0; turn < 1000; turn++ {
		if waiting += int(rate * paceEvery.Seconds()); waiting > MaxPending {
			t.Fatalf("%d records wait after %d turns", waiting, turn)
		}
		now = now.Add(paceEvery)
		waiting -= p.batch(now, waiting)
	}
	if n := p.batch(now.Add(3*time.Minute), 500); n < 500 {
		t.Errorf("after three minutes, 500 callers share batches of %d", n)
	}
}

func TestARecordThatCannotWaitItsTurnLeavesAtOnce(t *testing.T) {
	p, now := &pace{}, time.Unix(1e9, 0)
	p.unanswered(now, awayAfter)
	deadline := now.Add(2 * time.Second)
	if p.free(now, deadline, 64) {
		t.Error("it passed a short line")
	}
	if !p.free(now, deadline, 1000) {
		t.Error("it joined a line that may outlast its deadline")
	}
}
