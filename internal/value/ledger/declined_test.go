package ledger

import (
	"crypto/sha256"
	"errors"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/value/uplift/upliftest"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestALedgerThatKeepsItsOwnEstimatesAcquitsNoPlanOnThemAfterAnImport(t *testing.T) {
	t.Parallel()
	from, into, source := newCluster(t, 1), newCluster(t, 1), newSource(1)
	world := upliftest.NewWorld(2)
	world.Holdout, world.Noise = 0.5, 0.5
	var entries []*ebbv1.LedgerEntry
	for range 1000 {
		r := world.Request(&upliftest.Segment{Name: "helped", Base: 10, Hinted: [3]float64{5}, Uplift: [3]float64{5}}).Record
		r.Issued = time.Now().Unix()
		entries = append(entries, ledgerclient.Entry(source.signer.Issue(r.Assignment, ""), "", r.Outcome))
	}
	into.send(entries)
	acquits := func() (some bool) {
		for _, e := range must(into.client.Estimates(patient(t), false)).Estimates {
			some = some || e.Low > 0 && !e.Unproven
		}
		return some
	}
	if !acquits() {
		t.Fatal("the trial shows no gain")
	}
	saved := must(from.hosts[0].node.machine.savedEstimators())
	sum := sha256.Sum256(saved)
	done := must(into.client.RestoreParts(patient(t), func(give func(*ebbv1.ScanPart, *block.Block) error) error {
		return errors.Join(
			give(&ebbv1.ScanPart{Part: &ebbv1.ScanPart_Head{Head: from.hosts[0].node.Info()}}, new(block.Block)),
			give(&ebbv1.ScanPart{Part: &ebbv1.ScanPart_Estimators{Estimators: &ebbv1.EstimatorsPiece{Data: saved}}}, new(block.Block)),
			give(&ebbv1.ScanPart{Part: &ebbv1.ScanPart_End{End: &ebbv1.ScanEnd{EstimatorsSha256: sum[:], Newest: time.Now().Unix()}}}, new(block.Block)))
	}))
	if done.EstimatesRestored || acquits() {
		t.Errorf("the import gave %v, or the earlier trial would end a withdrawal", done)
	}
}
