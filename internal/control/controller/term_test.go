package controller

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/leader"
	"github.com/lanternfeed/ebb/internal/ops/config"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// usesHeard is a ledger that only notes what it is asked to follow.
type usesHeard struct{ uses *ebbv1.OutcomeUses }

func (l *usesHeard) EstimatesFor(_ context.Context, _ bool, uses *ebbv1.OutcomeUses) (*ebbv1.Estimates, error) {
	l.uses = uses
	return nil, errors.ErrUnsupported
}

func TestAControllerWithNoPlansLeavesTheLedgersOutcomesAlone(t *testing.T) {
	for _, cfg := range []*config.Config{{}, {Plans: []config.Plan{{Name: "heavy"}}}} {
		ledger, settings := &usesHeard{}, leader.Settings{Config: cfg}
		c := &Controller{cfg: Config{Ledger: ledger}}
		c.term.Store(&term{Leader: leader.New(mono.Now(), leader.Office{Settings: settings}), settings: settings})
		if c.estimate(t.Context()); (ledger.uses == nil) != (len(cfg.Plans) == 0) {
			t.Errorf("with %d plans, the ledger is told to follow %#v", len(cfg.Plans), ledger.uses)
		}
	}
}

// slowLedger lets something happen before its answer arrives.
type slowLedger func()

func (meanwhile slowLedger) EstimatesFor(context.Context, bool, *ebbv1.OutcomeUses) (*ebbv1.Estimates, error) {
	meanwhile()
	return &ebbv1.Estimates{Estimates: []*ebbv1.Estimate{{Plan: "heavy", Uplift: 2, Low: 1, High: 3}}}, nil
}

func TestEstimatesThatWereOnTheirWayDuringAnImportEndNoWithdrawal(t *testing.T) {
	now, settings := mono.Now(), leader.Settings{Config: &config.Config{}}
	office := &term{Leader: leader.New(now, leader.Office{Settings: settings}), settings: settings}
	c := &Controller{}
	c.term.Store(office)
	withdrawnAfter := func(meanwhile slowLedger) bool {
		c.cfg.Ledger = meanwhile
		c.estimate(t.Context())
		now = now.Add(time.Minute)
		office.Think(now)
		return len(office.TakeSave().GetWithdrawals()) > 0
	}
	if !withdrawnAfter(func() {
		c.inherit(now, office, &ebbv1.InheritRequest{Withdrawals: []*ebbv1.SavedWithdrawal{{Plan: "heavy"}}})
	}) {
		t.Error("estimates from before the import have ended its withdrawal")
	}
	if withdrawnAfter(func() {}) {
		t.Error("later estimates have not")
	}
}
