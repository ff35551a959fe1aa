package ledger

import (
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/bubble"
)

// The rolling upgrade in cmd/ebb checks that a ledger of 0.3 keeps its format.
func TestANewLedgerLeavesTheOldFormatToShareControls(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.send(newSource(1).entries(10, time.Now()))
		c.powerOff(0)
		c.start(0)
		if shares := must(c.client.Estimates(patient(t), false)).SharesControls; !shares || !c.hosts[0].node.upgraded() {
			t.Errorf("sharing is %v, and the new format %v", shares, c.hosts[0].node.upgraded())
		}
	})
}
