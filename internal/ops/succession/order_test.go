package succession

import (
	"bytes"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/bubble"
	"github.com/lanternfeed/ebb/internal/ops/admin"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

func TestNoOutcomeIsTakenForAFoldersTokensBeforeItsRecordsAreIn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx, from, to, apart := t.Context(), start(t, t.TempDir()), start(t, t.TempDir()), t.TempDir()
		answered := from.token(ctx)
		from.record(ctx, answered)
		records, moved := filepath.Join(from.dir, "ledger"), filepath.Join(apart, "ledger")
		must(0, errors.Join(from.server.Close(), os.Rename(records, moved)))
		job := Import{Into: to.Cluster, Timeout: time.Minute}
		if got := must(job.FromFolder(ctx, from.dir)); !got.KeyAwaitsLedger || to.record(ctx, answered) != pb.EntryStatus_ENTRY_STATUS_FOREIGN {
			t.Fatalf("the controller's folder gave %+v, and let its tokens in", got)
		}
		must(0, os.Mkdir(records, 0o700)) // A ledger's folder that cannot be imported yet.
		if _, err := job.FromFolder(ctx, from.dir); err == nil || to.record(ctx, answered) != pb.EntryStatus_ENTRY_STATUS_FOREIGN {
			t.Fatalf("an import that failed with %v let the tokens in", err)
		}
		must(0, os.Remove(records))
		if got := must(job.FromFolder(ctx, apart)); !got.Estimates || to.record(ctx, answered) != pb.EntryStatus_ENTRY_STATUS_DUPLICATE {
			t.Errorf("the ledger's folder gave %+v, or not its first value", got)
		}
		if must(job.FromFolder(ctx, from.dir)).KeyAwaitsLedger {
			t.Error("it asks for a ledger that it has")
		}
	})
}

func TestAControllersKeyIsImportedIfItsLedgerNeverLearnedItOrIsLost(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for _, folder := range []string{"whole", "gone", "empty"} {
			lost := folder != "whole"
			ctx, from, to := t.Context(), start(t, t.TempDir()), start(t, t.TempDir())
			waiting := from.token(ctx)
			if must(0, from.server.Close()); lost {
				must(0, os.RemoveAll(filepath.Join(from.dir, "ledger")))
			}
			if folder == "empty" {
				must(0, os.Mkdir(filepath.Join(from.dir, "ledger"), 0o700))
			}
			got := must(Import{Into: to.Cluster, Timeout: time.Minute, LedgerLost: lost}.FromFolder(ctx, from.dir))
			if got.KeyAwaitsLedger || to.record(ctx, waiting) != pb.EntryStatus_ENTRY_STATUS_RECORDED {
				t.Errorf("the ledger's folder is %s, and the import gave %+v, but not the key", folder, got)
			}
		}
	})
}

// tappedConn shows what is about to be sent.
type tappedConn struct {
	net.Conn
	sending func([]byte)
}

func (c tappedConn) Write(p []byte) (int, error) {
	c.sending(p)
	return c.Conn.Write(p)
}

func TestTheConfigurationThatAnImportReplacesLiftsNoneOfItsWithdrawals(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		guarded := strings.Replace(testConfig, "live}", "live, guardrails: {complaints: {tolerated_loss: 0.01}}}", 1) +
			"measure: {outcomes: {complaints: {missing: unknown, better: lower}}}\n"
		ctx, from, to := t.Context(), start(t, t.TempDir()), start(t, t.TempDir())
		must(from.admin.Apply(ctx, admin.Author{}, []byte(guarded)))
		must(to.admin.Apply(ctx, admin.Author{}, []byte(testConfig)))
		must(0, from.admin.Inherit(ctx, &pb.InheritRequest{Withdrawals: []*pb.SavedWithdrawal{
			{Plan: "heavy", Version: "v7", OnlyGuardrails: true, Guardrails: []*pb.BrokenGuardrail{{Outcome: "complaints", ToleratedLoss: 0.01}}},
		}}))
		must(0, from.server.Close())
		into := must(Find(ctx, transport.Config{Wrap: func(conn net.Conn, _ string) net.Conn {
			return tappedConn{conn, func(data []byte) {
				if bytes.Contains(data, []byte(guarded)) { // The leader reviews its withdrawals, as it does each second.
					must(0, to.admin.Inherit(ctx, new(pb.InheritRequest)))
				}
			}}
		}}, []string{to.server.Addr()}))
		defer into.Close()
		must(Import{Into: into, Config: Replace, Timeout: time.Minute}.FromFolder(ctx, from.dir))
		if held := must(to.inService(ctx)).GetWithdrawals(); len(held) != 1 {
			t.Errorf("the withdrawals are %v", held)
		}
	})
}

func TestOnlyARepeatedImportThatIsToldToReplacesALaterConfiguration(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx, from, to := t.Context(), start(t, t.TempDir()), start(t, t.TempDir())
		must(from.admin.Apply(ctx, admin.Author{}, []byte(testConfig)))
		must(0, from.server.Close())
		for i, choice := range []Choice{Replace, "", Replace} {
			if got := must(Import{Into: to.Cluster, Config: choice, Timeout: time.Minute}.FromFolder(ctx, from.dir)); got.Config != (choice == Replace) {
				t.Errorf("import %d gave %+v", i, got)
			}
			must(to.admin.Apply(ctx, admin.Author{}, []byte("pools: {}")))
			to.record(ctx, to.token(ctx))
		}
	})
}

func TestTwoCopiesOfAControllerEachBringTheirOwnScopedStop(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx, first, to, copied := t.Context(), start(t, t.TempDir()), start(t, t.TempDir()), t.TempDir()
		must(0, errors.Join(first.server.Close(), os.CopyFS(copied, os.DirFS(first.dir))))
		for zone, dir := range map[string]string{"east": first.dir, "west": copied} {
			from := start(t, dir)
			must(from.admin.Change(ctx, &pb.ChangeRequest{Id: 1, Kind: pb.ChangeKind_CHANGE_KIND_SCOPED_STOP, Zone: zone}))
			must(0, from.server.Close())
			must(Import{Into: to.Cluster, Timeout: time.Minute}.FromFolder(ctx, dir))
		}
		if stops := must(to.inService(ctx)).GetControls().GetScoped(); len(stops) != 2 {
			t.Errorf("the stops are %v", stops)
		}
	})
}

// A late outcome makes the target live. An import that is repeated after that no longer brings the users' hashes.
func TestAnImportGivesTheUsersHashesBeforeItsTokensAreHonored(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for _, running := range []bool{false, true} {
			ctx, from, to := t.Context(), start(t, t.TempDir()), start(t, t.TempDir())
			from.record(ctx, from.token(ctx))
			key, own := must(from.inService(ctx)).GetKey(), must(to.inService(ctx)).GetKey()
			var early atomic.Bool
			into := must(Find(ctx, transport.Config{Wrap: func(conn net.Conn, _ string) net.Conn {
				return tappedConn{conn, func([]byte) {
					honored, _ := to.ledger.Keys(ctx)
					if held, _ := to.admin.Bequest(ctx); bytes.Equal(held.GetKey(), own) && slices.ContainsFunc(honored, func(k []byte) bool { return bytes.Equal(k, key) }) {
						early.Store(true)
					}
				}}
			}}, []string{to.server.Addr()}))
			if job := (Import{Into: into, Timeout: time.Minute}); running {
				must(job.FromCluster(ctx, from.Cluster))
			} else {
				must(0, from.server.Close())
				must(job.FromFolder(ctx, from.dir))
			}
			if must(0, into.Close()); early.Load() {
				t.Errorf("running: %v, and the signing key came first", running)
			}
		}
	})
}
