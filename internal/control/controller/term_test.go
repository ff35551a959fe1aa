package controller

import (
	"context"
	"errors"
	"testing"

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
