package ledger

import (
	"bytes"
	"fmt"
	"maps"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/bubble"
	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func (c *cluster) backup() []byte {
	var file bytes.Buffer
	must(c.client.Backup(patient(c.t), ledgerclient.Query{}, &file))
	return file.Bytes()
}

func (c *cluster) restore(backup []byte) *ebbv1.RestoreResponse {
	return must(c.client.Restore(patient(c.t), bytes.NewReader(backup), ledgerclient.RestoreOptions{}))
}

func TestBackupsRestoreAlikeInEitherOrder(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		from, early, late, ctx := newCluster(t, 1), newSource(1), newSource(2), patient(t)
		entries := early.entries(500, time.Now().Add(-2*time.Hour))
		from.send(entries)
		older := from.backup()
		must(from.client.Prune(ctx, time.Now().Add(-time.Hour), func(uint64) {}))
		from.send(late.entries(500, time.Now()))
		newer := from.backup()
		maps.Copy(late.want, early.want)

		for _, order := range [][][]byte{{older, newer}, {newer, older}} {
			to := newCluster(t, 1)
			for _, backup := range order {
				if done := to.restore(backup); done.Pruned > 0 {
					t.Errorf("%d rows were left out of a ledger that was never pruned", done.Pruned)
				}
			}
			to.requireEverywhere(late.want)
			if !proto.Equal(learned(to.client.Estimates(ctx, false)), asRestored(from.client.Estimates(ctx, false))) {
				t.Error("the estimates are not the newer backup's")
			}
			to.send(entries) // Duplicates, now that it holds them.
		}
	})
}

func TestARestoreRefusesNoneOfALiveLedgersOutcomes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		from, live, s := newCluster(t, 1), newCluster(t, 1), newSource(1)
		must(from.client.Prune(patient(t), time.Now().Add(-time.Hour), func(uint64) {}))
		entries := s.entries(200, time.Now().Add(-2*time.Hour))
		live.send(entries[:100])
		live.restore(from.backup())
		live.send(entries[100:])
		live.requireEverywhere(s.want)
	})
}

func TestTheNewerOfTwoLedgersBackupsStandsHoweverTheyAreRestored(t *testing.T) {
	slowtest.Sweep(t)
	bubble.Test(t, func(t *testing.T) {
		lost, next := newCluster(t, 1), newCluster(t, 1)
		next.send(newSource(2).entries(40, time.Now()))
		newer := next.backup()
		for i := range uint64(20) { // The lost ledger ran for longer.
			lost.send(newSource(3+i).entries(40, time.Now().Add(-time.Hour)))
		}
		older := lost.backup()
		for _, order := range [][][]byte{{older, newer}, {newer, older}, nil, nil, nil} {
			to := newCluster(t, 1)
			for _, backup := range order {
				to.restore(backup)
			}
			if order == nil {
				var both sync.WaitGroup
				both.Go(func() { to.restore(newer) })
				both.Go(func() { to.restore(older) })
				both.Wait()
			}
			if !proto.Equal(learned(to.client.Estimates(patient(t), false)), asRestored(next.client.Estimates(patient(t), false))) {
				t.Error("the estimates are not the newer backup's")
			}
		}
	})
}

func TestTokensDatedInTheFutureDoNotMakeABackupTheNewer(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		lost, next := newCluster(t, 1), newCluster(t, 1)
		lost.send(newSource(1).entries(40, time.Now().Add(-time.Hour)))
		lost.send(newSource(2).entries(1, time.Now().Add(24*time.Hour)))
		older, made := lost.backup(), time.Now().Unix()
		next.send(newSource(3).entries(40, time.Unix(made+1, 0)))
		time.Sleep(time.Until(time.Unix(made+1, 0))) // Dates are in seconds.
		newer := next.backup()
		for _, order := range [][][]byte{{older, newer}, {newer, older}, {undated(older), newer}, {newer, undated(older)}} {
			to := newCluster(t, 1)
			to.restore(order[0])
			to.restore(order[1])
			if !proto.Equal(learned(to.client.Estimates(patient(t), false)), asRestored(next.client.Estimates(patient(t), false))) {
				t.Error("the estimates are not the newer backup's")
			}
		}
	})
}

// newerStands restores two backups of 48a21cb, of which the older has a token that was dated ahead and is now past.
func newerStands(t *testing.T, olderWritten time.Time) bool {
	lost, next, to := newCluster(t, 1), newCluster(t, 1), newCluster(t, 1)
	lost.send(newSource(1).entries(40, time.Now().Add(-4*time.Hour)))
	lost.send(newSource(2).entries(1, time.Now().Add(-time.Hour)))
	next.send(newSource(3).entries(40, time.Now().Add(-2*time.Hour)))
	to.restore(undated(next.backup()))
	return !must(to.client.Restore(patient(t), bytes.NewReader(undated(lost.backup())), ledgerclient.RestoreOptions{Written: olderWritten})).EstimatesRestored
}

func TestAnUndatedBackupIsNoNewerThanItsFile(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		if !newerStands(t, time.Now().Add(-3*time.Hour)) {
			t.Error("the older backup's estimates were taken")
		}
	})
}

// This test is expected to fail. It shows a limit that docs/ledger.md states.
func TestALateCopyOfAnUndatedBackupIsNoNewerThanItWas(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		knownbug.Shows(t, !newerStands(t, time.Now()), "it is the same as a backup that was made now, of right dates")
	})
}

// undated returns a backup as 48a21cb would have written it.
func undated(backup []byte) []byte {
	return edited(backup, func(part *ebbv1.ScanPart) {
		if end := part.GetEnd(); end != nil {
			end.Newest, end.PrunedBeforeCrc = 0, nil
		}
	})
}

func edited(backup []byte, edit func(*ebbv1.ScanPart)) []byte {
	in := bytes.NewBuffer(backup)
	out := bytes.NewBufferString(must(in.ReadString('\n')))
	for in.Len() > 0 {
		part := new(ebbv1.ScanPart)
		must(0, protodelim.UnmarshalFrom(in, part))
		edit(part)
		must(protodelim.MarshalTo(out, part))
	}
	return out.Bytes()
}

func TestARestoreSendsItsEstimatesAgainIfAnothersCrossThem(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, ctx := newCluster(t, 1), patient(t)
		must(c.client.Leader(ctx))
		s := service{Node: c.hosts[0].node}
		must(s.propose(ctx, commandUpload.with(0, []byte("another's"))))
		if _, err := s.restoreEnd(ctx, &ebbv1.ScanEnd{EstimatorsSha256: make([]byte, 32)}); status.Code(err) != codes.Aborted {
			t.Errorf("got %v", err)
		}
	})
}

func TestEveryBitOfABackupsEndIsChecked(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, ctx := newCluster(t, 1), patient(t)
		must(c.client.Prune(ctx, time.Now().Add(-time.Hour), func(uint64) {}))
		backup := c.backup()
		for bit := 8 * (len(backup) - 48); bit < 8*len(backup); bit++ {
			bad := bytes.Clone(backup)
			if bad[bit/8] ^= 1 << (bit % 8); ledgerclient.CheckBackup(ctx, bytes.NewReader(bad), nil) == nil {
				t.Errorf("bit %d of %d went unnoticed", bit, 8*len(backup))
			}
		}
	})
}

func TestANodeThatKnowsNoGroupIsNotTakenForAnOldOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.awaitVoters()
		backup, wiped := c.backup(), (c.leader()+1)%3
		c.powerOff(wiped)
		c.hosts[wiped].disk = vfs.NewCrashableMem()
		c.adjust = append(c.adjust, func(cfg *Config) { cfg.Quorum.Group, cfg.Quorum.Peers = "another", nil })
		c.start(wiped)
		eventually(t, "it answers", func() bool {
			_, err := c.hosts[c.leader()].node.disk.peers.Describe(patient(t), c.addrs[wiped])
			return err == nil
		})
		c.restore(backup)
	})
}

func TestWhatAnUnfinishedPruneLeftStaysOutOfReportsAfterARestore(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		from, to, old, fresh := newCluster(t, 1), newCluster(t, 1), newSource(1), newSource(2)
		from.send(old.entries(50, time.Now().Add(-2*time.Hour)))
		from.send(fresh.entries(50, time.Now()))
		must(service{Node: from.hosts[0].node}.Prune(patient(t), &ebbv1.PruneRequest{Before: time.Now().Add(-time.Hour).Unix()}))
		backup := from.backup()
		left := to.restore(backup).Pruned
		to.requireEverywhere(fresh.want)
		if told := must(to.client.Estimates(patient(t), false)).PrunedBefore; told != from.hosts[0].node.Info().PrunedBefore {
			t.Errorf("controllers are told that tokens from before %d are refused", told)
		}

		saved := must(to.client.Restore(patient(t), bytes.NewReader(backup), ledgerclient.RestoreOptions{WithPruned: true}))
		if saved.Added != left || saved.Pruned > 0 {
			t.Errorf("%d rows were left out, and on request: %v", left, saved)
		}
		maps.Copy(fresh.want, old.want)
		to.requireEverywhere(fresh.want)

		damaged := edited(backup, func(part *ebbv1.ScanPart) {
			if head := part.GetHead(); head != nil {
				head.DoomedBefore |= 1 << 32
			}
		})
		if ledgerclient.CheckBackup(patient(t), bytes.NewReader(damaged), nil) == nil {
			t.Error("a flipped bit in the prune's time, which would leave out every row, went unnoticed")
		}
	})
}

func TestRecordsFromBeforeThePruneTimeThatAnOldRestoreSetStayInSight(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, to, s := newCluster(t, 1), newCluster(t, 1), newSource(1)
		c.send(s.entries(50, time.Now().Add(-2*time.Hour)))
		must(service{Node: c.hosts[0].node}.propose(patient(t), commandAdoptV1.with(uint64(time.Now().Add(-time.Hour).Unix()), nil)))
		c.requireEverywhere(s.want)
		to.restore(c.backup())
		to.requireEverywhere(s.want)
	})
}

// This test is expected to fail. It shows a limit that docs/guarantees.md states.
func TestWhatAnOlderReleasesUnfinishedPruneLeftIsNotRestored(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		from, to := newCluster(t, 1), newCluster(t, 1)
		from.send(newSource(1).entries(50, time.Now().Add(-2*time.Hour)))
		must(service{Node: from.hosts[0].node}.Prune(patient(t), &ebbv1.PruneRequest{Before: time.Now().Add(-time.Hour).Unix()}))
		older := edited(from.backup(), func(part *ebbv1.ScanPart) {
			if head := part.GetHead(); head != nil {
				head.DoomedBefore = 0
			}
		})
		knownbug.Shows(t, to.restore(older).Added > 0, "those rows look like whole records that e6f8121 restored, which must stay in sight")
	})
}

func TestABlockWithVeryManyNamesIsRestored(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, long := newCluster(t, 1), strings.Repeat("n", 120)
		var rows block.Block
		for i := range uint64(8000) {
			a := token.Assignment{ID: token.ID{Source: 1, Seq: i + 1}, Issued: time.Now().Unix(), Segment: fmt.Sprint(long, i), Plan: long, Version: long, Probability: 0.5, SampleRate: 1}
			rows.Add(&uplift.Record{Assignment: a, First: true})
		}
		done, err := c.client.RestoreParts(patient(t), func(give func(*ebbv1.ScanPart, *block.Block) error) error {
			return give(&ebbv1.ScanPart{Part: &ebbv1.ScanPart_Block{}}, &rows)
		})
		if err != nil || done.Added != 8000 {
			t.Errorf("it restored %v, with %v", done, err)
		}
	})
}
