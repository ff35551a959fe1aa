package leader

import (
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/lease"
	"github.com/lanternfeed/ebb/internal/ops/config"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestAStopAfterARestartCountsAGateThatOnlyThePredecessorKnew(t *testing.T) {
	now, settings := mono.Time(time.Hour), Settings{Config: &config.Config{}, Limit: 1}
	first := New(now, Office{Epoch: 1, Settings: settings})
	first.Think(now)
	first.Confirm(now)
	first.Saved(now, first.TakeSave())
	first.Renew(now, &ebbv1.RelayRequest{Request: 1, Claims: []*ebbv1.GateClaim{{Gate: 7, Pool: "model"}}}, 1)

	settings.Stopped = true
	second := New(now, Office{Epoch: 2, Settings: settings, Saved: first.TakeSave()})
	now = now.Add(lease.Max)
	second.Think(now)
	second.Confirm(now)
	if c := second.Confirmation(now, nil); !c.GetConfirmed() || c.GetGates() != 1 || c.GetUnheard() != 1 {
		t.Errorf("the stop's progress is %v", c)
	}
}

func TestAGateWorksOnlyWhileASuccessorWouldCountIt(t *testing.T) {
	const forgotten = 25 * time.Hour
	now := mono.Time(time.Hour)
	l := New(now, Office{Epoch: 1, Settings: Settings{Config: &config.Config{Pools: []config.Pool{{Name: "model"}}}, Limit: 1}})
	expect := func(when string, works bool) {
		t.Helper()
		l.Think(now)
		l.Confirm(now)
		grant := l.Renew(now, &ebbv1.RelayRequest{Request: 1, Claims: []*ebbv1.GateClaim{{Gate: 7, Pool: "model"}}}, 1)
		if share := grant.GetAllowances()[0].GetShare(); share > 0 != works {
			t.Errorf("%s, the gate's share is %v", when, share)
		}
	}
	expect("at its first claim", false)
	save := l.TakeSave()
	expect("while it is being stored", false)
	l.Saved(now, save)
	expect("once it is stored", true)

	now = now.Add(forgotten)
	l.Think(now)
	l.Confirm(now)
	l.Saved(now, l.TakeSave())
	expect("back after it was forgotten", false)
	l.Saved(now, l.TakeSave())
	expect("once it is stored again", true)

	now = now.Add(forgotten)
	l.Think(now)
	l.Confirm(now)
	l.TakeSave()
	expect("back while a save that forgets it is under way", false)
}

// Such a gate may begin a warm-up until it hears of the stop.
func TestAStopAwaitsAGateWhoseLeaseHasNoShare(t *testing.T) {
	now, settings := mono.Time(time.Hour), Settings{Config: &config.Config{}, Limit: 1}
	l := New(now, Office{Epoch: 1, Settings: settings})
	now = now.Add(lease.Max)
	l.Think(now)
	l.Confirm(now)
	var applied lease.Version
	renew := func() {
		claim := &ebbv1.GateClaim{Gate: 7, Pool: "model", AppliedEpoch: applied.Epoch, AppliedSerial: applied.Serial}
		applied = lease.OfferFrom(l.Renew(now, &ebbv1.RelayRequest{Request: 1, Claims: []*ebbv1.GateClaim{claim}}, 1).GetOffer()).Version
	}
	renew()
	renew()
	settings.Stopped = true
	l.Set(settings)
	for _, when := range []string{"before the gate is told", "before it has answered"} {
		if l.Confirmation(now, nil).GetConfirmed() {
			t.Errorf("the stop is confirmed %s", when)
		}
		renew()
	}
	if c := l.Confirmation(now, nil); !c.GetConfirmed() || c.GetUnheard() != 0 {
		t.Errorf("once it has, the stop's progress is %v", c)
	}
}
