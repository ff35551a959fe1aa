package ledger

import (
	"crypto/sha256"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/quorum"
	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift/upliftest"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// showGain records a trial in which a plan helps.
func (c *cluster) showGain(seed uint64) {
	c.t.Helper()
	world, signer := upliftest.NewWorld(seed), token.NewSigner(testKey)
	world.Holdout, world.Noise = 0.5, 0.5
	var entries []*ebbv1.LedgerEntry
	for range 1000 {
		r := world.Request(&upliftest.Segment{Name: "helped", Base: 10, Hinted: [3]float64{5}, Uplift: [3]float64{5}}).Record
		r.Issued = time.Now().Unix()
		entries = append(entries, ledgerclient.Entry(signer.Issue(r.Assignment, ""), "", r.Outcome))
	}
	if c.send(entries); !c.acquits() {
		c.t.Fatal("the trial shows no gain")
	}
}

// acquits reports whether the ledger's estimates would end a withdrawal.
func (c *cluster) acquits() bool {
	return slices.ContainsFunc(must(c.client.Estimates(patient(c.t), false)).Estimates, func(e *ebbv1.Estimate) bool { return e.Low > 0 && !e.Unproven })
}

func TestALedgerThatIsRebuiltAcquitsNoPlanOnTheRecordsThatItHasLeft(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.showGain(2)
	survivor := c.leader()
	c.powerOff(c.all()...)
	c.start(survivor)
	eventually(t, "it is rebuilt", func() bool {
		return quorum.Admin{Group: "ledger", Addrs: c.addrs}.Rebuild(patient(t), c.addrs[survivor]) == nil
	})
	if c.acquits() {
		t.Error("the earlier trial would end a withdrawal")
	}
	eventually(t, "ten estimates in a row write nothing to the ledger", func() bool { // The leader's chores write too.
		info := c.hosts[survivor].node.machine.meta.Load()
		for range 10 {
			c.acquits()
		}
		return c.hosts[survivor].node.machine.meta.Load() == info
	})
}

func TestALedgerThatKeepsItsOwnEstimatesAcquitsNoPlanOnThemAfterAnImport(t *testing.T) {
	t.Parallel()
	from, into := newCluster(t, 1), newCluster(t, 1)
	into.showGain(2)
	saved := must(from.hosts[0].node.machine.savedEstimators())
	sum := sha256.Sum256(saved)
	done := must(into.client.RestoreParts(patient(t), func(give func(*ebbv1.ScanPart, *block.Block) error) error {
		return errors.Join(
			give(&ebbv1.ScanPart{Part: &ebbv1.ScanPart_Head{Head: from.hosts[0].node.Info()}}, new(block.Block)),
			give(&ebbv1.ScanPart{Part: &ebbv1.ScanPart_Estimators{Estimators: &ebbv1.EstimatorsPiece{Data: saved}}}, new(block.Block)),
			give(&ebbv1.ScanPart{Part: &ebbv1.ScanPart_End{End: &ebbv1.ScanEnd{EstimatorsSha256: sum[:], Newest: time.Now().Unix()}}}, new(block.Block)))
	}))
	if done.EstimatesRestored || into.acquits() {
		t.Errorf("the import gave %v, or the earlier trial would end a withdrawal", done)
	}
}
