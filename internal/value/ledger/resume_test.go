package ledger

import (
	"crypto/sha256"
	"errors"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/base/bubble"
	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestALedgerMadeAnewTakesANewerBackupsEstimatesAfterARestart(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		lost, anew, source := newCluster(t, 1), newCluster(t, 1), newSource(1)
		lost.send(source.entries(20, time.Now()))
		for minute := range 30 { // It has learned for longer.
			must(lost.hosts[0].node.group.Propose(patient(t), new(block.Block).AppendTo(commandAppend.with(uint64(time.Duration(1+minute)*time.Minute), nil))))
		}
		restore := func(age time.Duration) bool {
			anew.send(source.entries(20, time.Now()))
			lost.send(source.entries(200, time.Now()))
			saved := must(lost.hosts[0].node.machine.savedEstimators())
			sum := sha256.Sum256(saved)
			return must(anew.client.RestoreParts(patient(t), func(give func(*ebbv1.ScanPart, *block.Block) error) error {
				return errors.Join(
					give(&ebbv1.ScanPart{Part: &ebbv1.ScanPart_Head{Head: anew.hosts[0].node.Info()}}, new(block.Block)),
					give(&ebbv1.ScanPart{Part: &ebbv1.ScanPart_Estimators{Estimators: &ebbv1.EstimatorsPiece{Data: saved}}}, new(block.Block)),
					give(&ebbv1.ScanPart{Part: &ebbv1.ScanPart_End{End: &ebbv1.ScanEnd{EstimatorsSha256: sum[:], Newest: time.Now().Add(-age).Unix()}}}, new(block.Block)))
			})).EstimatesRestored
		}
		if !restore(time.Hour) {
			t.Fatal("it did not take the first backup's estimates")
		}
		anew.powerOff(0)
		anew.start(0)
		if !restore(30 * time.Minute) {
			t.Error("it declined the newer backup's")
		}
	})
}

func TestANewLedgersOwnEarlyBackupReplacesNoEstimates(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		lost, anew, source := newCluster(t, 1), newCluster(t, 1), newSource(1)
		lost.send(source.entries(20, time.Now().Add(-time.Hour))) // It leads once this returns.
		for minute := range 30 {
			must(lost.hosts[0].node.group.Propose(patient(t), new(block.Block).AppendTo(commandAppend.with(uint64(time.Duration(1+minute)*time.Minute), nil))))
		}
		lost.send(source.entries(200, time.Now().Add(-time.Hour)))
		anew.send(source.entries(2, time.Now().Add(-time.Minute)))
		own := anew.backup()
		old := edited(lost.backup(), func(part *ebbv1.ScanPart) {
			if head := part.GetHead(); head != nil {
				head.FoundedAs = anew.hosts[0].node.Info().FoundedAs
			}
		})
		if took, thenOwn := anew.restore(old).EstimatesRestored, anew.restore(own).EstimatesRestored; !took || thenOwn {
			t.Errorf("it took the lost ledger's estimates: %v, and then its own: %v", took, thenOwn)
		}
	})
}

func TestALedgerMadeAnewKnowsABackupOf04ByItsAddress(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		lost, anew, source := newCluster(t, 1), newCluster(t, 1), newSource(1)
		lost.send(source.entries(20, time.Now().Add(-time.Hour))) // It leads once this returns.
		for minute := range 30 {
			must(lost.hosts[0].node.group.Propose(patient(t), new(block.Block).AppendTo(commandAppend.with(uint64(time.Duration(1+minute)*time.Minute), nil))))
		}
		lost.send(source.entries(200, time.Now().Add(-time.Hour)))
		anew.send(source.entries(2, time.Now()))
		takesFrom := func(addr string) bool {
			return anew.restore(edited(lost.backup(), func(part *ebbv1.ScanPart) {
				if head := part.GetHead(); head != nil {
					head.FoundedAs, head.Self = 0, addr
				}
			})).EstimatesRestored
		}
		if others, own := takesFrom(lost.addrs[0]), takesFrom(anew.addrs[0]); others || !own {
			t.Errorf("it took those of another address: %v, and of its own: %v", others, own)
		}
	})
}

func TestAYoungLedgerAsksAgainForABackupsEstimatesThatADoubtHasCleared(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		lost, anew, source, ctx := newCluster(t, 1), newCluster(t, 1), newSource(1), patient(t)
		lost.send(source.entries(20, time.Now().Add(-time.Hour))) // It leads once this returns.
		for minute := range 30 {
			must(lost.hosts[0].node.group.Propose(ctx, new(block.Block).AppendTo(commandAppend.with(uint64(time.Duration(1+minute)*time.Minute), nil))))
		}
		lost.send(source.entries(200, time.Now().Add(-time.Hour)))
		anew.send(source.entries(2, time.Now()))
		s, saved := service{Node: anew.hosts[0].node}, must(lost.hosts[0].node.machine.savedEstimators())
		sum := sha256.Sum256(saved)
		end := &ebbv1.ScanEnd{EstimatorsSha256: sum[:], MadeBy: s.Info().FoundedAs}

		must(s.propose(ctx, commandUpload.with(0, saved)))
		must(0, anew.client.DoubtGains(ctx))
		if done, err := s.restoreEnd(ctx, end); status.Code(err) != codes.Aborted {
			t.Fatalf("the restore ended with %v and %v", done, err)
		}
		must(s.propose(ctx, commandUpload.with(0, saved)))
		if !must(s.restoreEnd(ctx, end)).EstimatesRestored {
			t.Error("it declined them when they came again")
		}
	})
}
