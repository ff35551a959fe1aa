package ledger

import (
	"testing"
	"time"
)

func TestOnlyANewLedgerLeavesTheOldFormatToShareControls(t *testing.T) {
	t.Parallel()
	for _, isNew := range []bool{true, false} {
		c := newCluster(t, 1)
		if c.send(newSource(1).entries(10, time.Now())); !isNew {
			c.powerOff(0)
			c.start(0)
		}
		if shares := must(c.client.Estimates(patient(t), false)).SharesControls; shares != isNew || c.hosts[0].node.upgraded() != isNew {
			t.Errorf("new is %v, and sharing %v", isNew, shares)
		}
	}
}
