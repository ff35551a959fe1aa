package cores

import (
	"errors"
	"testing"
	"time"
)

const ms = time.Millisecond

// underAQuarter gives the process a quota of 25 ms in each period. Each look at its use takes a millisecond of the returned clock.
func underAQuarter(t *testing.T) *note {
	now, before := new(note), ownLimit
	ownLimit = &limit{readQuota: func() float64 { return 0.25 }, readUse: func() note {
		now.at = now.at.Add(ms)
		return *now
	}}
	t.Cleanup(func() { ownLimit = before })
	return now
}

func TestAStageBeginsOnlyIfTheQuotaHasRoomForIt(t *testing.T) {
	now := underAQuarter(t)
	turn, err := Take(t.Context(), 12*ms)
	if err != nil {
		t.Fatal(err)
	}
	now.at, now.cpu = now.at.Add(12*ms), 12*ms
	turn.End()
	if turn, err = Take(t.Context(), 12*ms); !errors.Is(err, ErrNoQuota) {
		turn.End()
		t.Error("a second stage began in the same period")
	}
	now.at = now.at.Add(period)
	if turn, err = Take(t.Context(), 12*ms); err != nil {
		t.Fatal("a period later:", err)
	}
	turn.End()
}

func TestAStageThatOverrunsPausesBeforeTheQuotaIsSpent(t *testing.T) {
	now := underAQuarter(t)
	turn, err := Take(t.Context(), ms)
	if err != nil {
		t.Fatal(err)
	}
	defer turn.End()
	now.at, now.cpu, turn.looked = now.at.Add(23*ms), 23*ms, turn.looked.Add(-time.Second)
	if err := turn.Yield(t.Context()); err != nil || now.at.Sub(0) < period {
		t.Errorf("it went on after %v, with %v", now.at.Sub(0), err)
	}
}

func TestOnlyTheQuotaIsOffered(t *testing.T) {
	now := underAQuarter(t)
	var a Account
	load := OwnLoad()
	a.Use(now.at.Add(time.Second), load)
	if use := a.Use(now.at.Add(2*time.Second), load); use.Total != 0.25 || use.Usable != fullShare*0.25 {
		t.Errorf("got %v", use)
	}
}
