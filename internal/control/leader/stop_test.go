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
	first.Confirm(now, now)
	first.Saved(now, first.TakeSave())
	first.Renew(now, &ebbv1.RelayRequest{Request: 1, Claims: []*ebbv1.GateClaim{{Gate: 7, Pool: "model"}}}, 1)

	settings.Stopped = true
	second := New(now, Office{Epoch: 2, Settings: settings, Saved: first.TakeSave()})
	now = now.Add(lease.Max)
	second.Confirm(now, now)
	if c := second.Confirmation(now); !c.GetConfirmed() || c.GetGates() != 1 || c.GetUnheard() != 1 {
		t.Errorf("the stop's progress is %v", c)
	}
}

// This test is expected to fail. No lease may wait for a disk, so a gate can work before it is stored.
func TestAStopAfterARestartCountsAGateThatWasNeverStored(t *testing.T) {
	now, settings := mono.Time(time.Hour), Settings{Config: &config.Config{}, Limit: 1}
	first := New(now, Office{Epoch: 1, Settings: settings})
	first.Confirm(now, now)
	stored := first.TakeSave()
	first.Saved(now, stored)
	first.Renew(now, &ebbv1.RelayRequest{Request: 1, Claims: []*ebbv1.GateClaim{{Gate: 7, Pool: "model"}}}, 1)

	settings.Stopped = true
	second := New(now, Office{Epoch: 2, Settings: settings, Saved: stored})
	now = now.Add(lease.Max)
	second.Confirm(now, now)
	if c := second.Confirmation(now); c.GetConfirmed() && c.GetUnheard() == 0 {
		t.Skip("expected to fail: the stop's progress is ", c)
	}
	t.Error("the limit is gone: make this an ordinary test, and change the documents")
}
