package peer

import (
	"testing"
	"time"
)

// drain returns how long a backlog takes to leave, and its largest batch.
func drain(p *pace, now time.Time, backlog int) (took time.Duration, largest int) {
	for backlog > 0 {
		took += paceEvery
		n := p.batch(now.Add(took), backlog)
		backlog, largest = backlog-n, max(largest, n)
	}
	return took, largest
}

// running returns a pace that has seen a minute of records at rate, and the time then.
func running(t *testing.T, rate int) (*pace, time.Time) {
	t.Helper()
	p, now := &pace{}, time.Unix(1e9, 0)
	for range 60 * rate {
		if now = now.Add(time.Second / time.Duration(rate)); !p.free(now) {
			t.Fatal("a record was held while the ledger answered")
		}
	}
	return p, now
}

func TestTenMinutesOfRecordsLeaveInSmallBatches(t *testing.T) {
	p, now := running(t, 18)
	now = now.Add(10 * time.Minute)
	p.failed(now)
	took, largest := drain(p, now, 18*600)
	if took > 25*time.Second || largest > 16 {
		t.Errorf("the backlog took %v, in batches of up to %d", took, largest)
	}
	if p.free(now.Add(took)) {
		t.Error("the pace ended while callers may still have had a backlog")
	}
	if !p.free(now.Add(took + caughtUpAfter)) {
		t.Error("the pace outlived the backlog")
	}
}

func TestABusyRecorderCatchesUpFasterThanItFallsBehind(t *testing.T) {
	const rate = 20_000
	p, now := running(t, rate)
	p.failed(now)
	if took, _ := drain(p, now, rate); took > 300*time.Millisecond {
		t.Errorf("a second of records took %v", took)
	}
}

func TestThePaceRisesForARecorderThatStartedInAnOutage(t *testing.T) {
	p, now := &pace{}, time.Unix(1e9, 0)
	p.failed(now)
	if n := p.batch(now.Add(3*time.Minute), MaxPending); n < 500 {
		t.Errorf("after three minutes a batch holds %d", n)
	}
}
