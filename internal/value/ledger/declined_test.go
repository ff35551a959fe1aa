package ledger

import (
	"crypto/sha256"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternfeed/ebb/internal/base/bubble"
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
	bubble.Test(t, func(t *testing.T) {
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
	})
}

// Version 0.4 leaves its estimates as they were before an import, and writes the meta record with nothing after it.
func TestANodeThatAppliedAnImportAsVersion04LiftsNoWithdrawal(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.showGain(2)
		restartAfter := func(write func(*pebble.DB, *meta) error) {
			h := c.hosts[0]
			must(0, h.node.group.Compact(patient(t), []byte{0}, []byte{0xff})) // which flushes
			c.powerOff(0)
			db := must(pebble.Open("ledger/state/db-0000000000000000", &pebble.Options{FS: h.disk, DisableWAL: true, ErrorIfNotExists: true, Logger: quiet{pebble.DefaultLogger}}))
			var m meta
			must(0, get(db, tableMeta.key(), decode(&m)))
			must(0, errors.Join(write(db, &m), db.Flush(), db.Close()))
			c.start(0)
		}
		if restartAfter(func(*pebble.DB, *meta) error { return nil }); !c.acquits() {
			t.Fatal("a plain restart has put the gain in doubt")
		}
		restartAfter(func(db *pebble.DB, m *meta) error { return db.Set(tableMeta.key(), encode(m), pebble.NoSync) })
		c.send(newSource(1).entries(1, time.Now())) // The need for a doubt outlasts this version's writes.
		if restartAfter(func(*pebble.DB, *meta) error { return nil }); c.acquits() {
			t.Error("a gain from before the import would end its withdrawal")
		}
		if restartAfter(func(*pebble.DB, *meta) error { return nil }); c.hosts[0].node.machine.mayLackDoubt() {
			t.Error("each start would doubt the gains again")
		}
	})
}

func TestALedgerThatKeepsItsOwnEstimatesAcquitsNoPlanOnThemAfterAnImport(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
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
	})
}
