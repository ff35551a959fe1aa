package ledger

import (
	"testing"
	"time"
)

// The rolling upgrade in cmd/ebb checks that a ledger of 0.3 keeps its format.
func TestANewLedgerLeavesTheOldFormatToShareControls(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.send(newSource(1).entries(10, time.Now()))
	c.powerOff(0)
	c.start(0)
	if shares := must(c.client.Estimates(patient(t), false)).SharesControls; !shares || !c.hosts[0].node.upgraded() {
		t.Errorf("sharing is %v, and the new format %v", shares, c.hosts[0].node.upgraded())
	}
}
