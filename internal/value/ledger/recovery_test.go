package ledger

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/bubble"
	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift/upliftest"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestALedgerThatIsMadeAnewTakesItsOwnBackupsEstimates(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		lost, anew, source := newCluster(t, 1), newCluster(t, 1), newSource(1)
		lost.send(source.entries(20, time.Now())) // It leads once this returns.
		for minute := range 10 {                  // It has learned for longer.
			must(lost.hosts[0].node.group.Propose(patient(t), new(block.Block).AppendTo(commandAppend.with(uint64(time.Duration(1+minute)*time.Minute), nil))))
		}
		restore := func(madeBy *cluster, age time.Duration) bool {
			anew.send(source.entries(20, time.Now()))
			lost.send(source.entries(200, time.Now()))
			saved := must(lost.hosts[0].node.machine.savedEstimators())
			sum := sha256.Sum256(saved)
			return must(anew.client.RestoreParts(patient(t), func(give func(*ebbv1.ScanPart, *block.Block) error) error {
				return errors.Join(
					give(&ebbv1.ScanPart{Part: &ebbv1.ScanPart_Head{Head: madeBy.hosts[0].node.Info()}}, new(block.Block)),
					give(&ebbv1.ScanPart{Part: &ebbv1.ScanPart_Estimators{Estimators: &ebbv1.EstimatorsPiece{Data: saved}}}, new(block.Block)),
					give(&ebbv1.ScanPart{Part: &ebbv1.ScanPart_End{End: &ebbv1.ScanEnd{EstimatorsSha256: sum[:], Newest: time.Now().Add(-age).Unix()}}}, new(block.Block)))
			})).EstimatesRestored
		}
		if restore(lost, time.Hour) {
			t.Error("it took another cluster's")
		}
		if !restore(anew, time.Hour) || !proto.Equal(learned(anew.client.Estimates(patient(t), false)), asRestored(lost.client.Estimates(patient(t), false))) {
			t.Error("the estimates are not its backup's")
		}
		if !restore(anew, 30*time.Minute) {
			t.Error("it kept an older backup's")
		}
		world := upliftest.NewWorld(2)
		world.Holdout, world.Noise = 0.5, 0.5
		for range 30 {
			var entries []*ebbv1.LedgerEntry
			for range 100 {
				r := world.Request(&upliftest.Segment{Name: "hurt", Base: 10, Hinted: [3]float64{5}, Uplift: [3]float64{-5}}).Record
				r.Issued = time.Now().Unix()
				signed := source.signer.Issue(r.Assignment, "")
				entries = append(entries, &ebbv1.LedgerEntry{Token: signed}, ledgerclient.Entry(signed, "", r.Outcome))
			}
			anew.send(entries)
			must(0, service{Node: anew.hosts[0].node}.forgetStart(patient(t))) // A proof takes time, and this adds a minute.
		}
		provesHarm := func() bool {
			return slices.ContainsFunc(must(anew.client.Estimates(patient(t), false)).Estimates, func(e *ebbv1.Estimate) bool {
				return e.Segment == "hurt" && e.HarmsServed && e.High < 0
			})
		}
		if !provesHarm() {
			t.Fatal("it has proved no harm")
		}
		if !restore(anew, time.Minute) {
			t.Error("a proof of harm kept it from the backup's")
		}
		if !provesHarm() {
			t.Error("it gave up its own proof of harm")
		}
		for _, e := range must(anew.client.Estimates(patient(t), false)).Estimates {
			if !e.Unproven || e.HelpsAnyway {
				t.Errorf("the backup would end a withdrawal: %v", e)
			}
		}
	})
}

func (m *machine) savedEstimators() ([]byte, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.store.estimators.encode()
}

func TestNoImportVoidsAnEarlierSourcesTokens(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		var keys [][]byte
		for i := range maxKeys + 1 {
			keys = append(keys, fmt.Append(nil, "source ", i))
		}
		for _, key := range keys[:min(40, len(keys))] {
			must(c.client.Keys(patient(t), key))
		}
		if _, err := c.client.Keys(patient(t), keys...); err == nil {
			t.Error("it took more keys than it can hold")
		}
		c.send([]*ebbv1.LedgerEntry{{Token: token.NewSigner(keys[0]).Issue(token.Assignment{Issued: time.Now().Unix(), SampleRate: 1}, "")}})
	})
}
