package succession

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/bubble"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/ops/admin"
	"github.com/lanternfeed/ebb/internal/ops/server"
	"github.com/lanternfeed/ebb/internal/value/token"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

const testConfig = `
pools: {ranker: {kind: opportunistic}}
plans: {heavy: {version: v7, uses: {ranker: 10ms}, mode: live}}
`

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

type single struct {
	*Cluster
	server *server.Server
	dir    string
}

func start(t *testing.T, dir string) single {
	s := must(server.Start(server.Config{Controller: true, Ledger: true, Relay: true, Bootstrap: true, DataDir: dir, Logger: slog.New(slog.DiscardHandler)}))
	c := must(Find(t.Context(), transport.Config{}, []string{s.Addr()}))
	t.Cleanup(func() { _ = errors.Join(c.Close(), s.Close()) })
	must(c.inService(t.Context()))
	return single{c, s, dir}
}

func (s single) token(ctx context.Context) string {
	signer := token.NewSigner(must(s.inService(ctx)).GetKey())
	return signer.Issue(token.Assignment{Issued: time.Now().Unix(), Plan: "heavy", Probability: 0.5, SampleRate: 1}, "ann")
}

// user returns the hash of the user in the cluster's tokens.
func (s single) user(ctx context.Context) uint64 {
	return must(token.NewSigner(must(s.inService(ctx)).GetKey()).Verify(s.token(ctx))).User
}

func (s single) record(ctx context.Context, token string) pb.EntryStatus {
	return must(s.server.Ledger().Append(ctx, []*pb.LedgerEntry{{Token: token, Outcome: new(1.0)}}))[0]
}

func TestAllThatAClusterHoldsSurvivesItsImportAndARestart(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	for name, run := range map[string]func(context.Context, Import, single) (Result, error){
		"running": func(ctx context.Context, i Import, from single) (Result, error) {
			return i.FromCluster(ctx, from.Cluster)
		},
		"folder": func(ctx context.Context, i Import, from single) (Result, error) {
			must(0, from.server.Close())
			return i.FromFolder(ctx, from.dir)
		},
	} {
		bubble.Run(t, name, func(t *testing.T) {
			ctx, from, to := t.Context(), start(t, t.TempDir()), start(t, t.TempDir())
			must(from.admin.Apply(ctx, admin.Author{}, []byte(testConfig)))
			must(from.admin.Limit(ctx, admin.Author{}, 0.4))
			must(from.admin.Stop(ctx, admin.Author{Who: "ann", Why: "p99"}))
			must(0, from.admin.Inherit(ctx, &pb.InheritRequest{Withdrawals: []*pb.SavedWithdrawal{{Segment: "rich", Plan: "heavy", Version: "v7"}}}))
			answered, waiting := from.token(ctx), from.token(ctx)
			user := from.user(ctx)
			from.record(ctx, answered)

			got := must(run(ctx, Import{Into: to.Cluster, Timeout: time.Minute}, from))
			if want := (Result{Cluster: to.ID.String(), Added: 1, Estimates: true, Config: true, Withdrawals: 1, Stopped: true, Limit: 0.4}); got != want {
				t.Errorf("got %+v, want %+v", got, want)
			}
			must(0, to.server.Close())
			to = start(t, to.dir)
			if held := must(to.inService(ctx)); len(held.GetWithdrawals()) != 1 || held.GetControls().GetStop() == nil || string(held.GetConfig()) != testConfig {
				t.Errorf("after a restart it holds %v", held)
			}
			if first, second := to.record(ctx, answered), to.record(ctx, waiting); first != pb.EntryStatus_ENTRY_STATUS_DUPLICATE || second != pb.EntryStatus_ENTRY_STATUS_RECORDED {
				t.Errorf("the source's tokens get %v and %v", first, second)
			}
			if before, after := user, to.user(ctx); before != after {
				t.Errorf("the user %x has become %x", before, after)
			}
		})
	}
}

func TestTwoCopiesOfASingleNodeThatHaveBothRunAreMerged(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx, first, copied := t.Context(), start(t, t.TempDir()), t.TempDir()
		first.record(ctx, first.token(ctx))
		must(0, errors.Join(first.server.Close(), os.CopyFS(copied, os.DirFS(first.dir))))
		first, second := start(t, first.dir), start(t, copied)
		for config, s := range map[string]single{testConfig: first, "pools: {}": second} {
			must(s.admin.Apply(ctx, admin.Author{}, []byte(config)))
			s.record(ctx, s.token(ctx))
		}
		must(second.admin.Stop(ctx, admin.Author{}))
		job, key := Import{Into: first.Cluster, Timeout: time.Minute}, must(first.inService(ctx)).GetKey()
		if _, err := job.FromFolder(ctx, t.TempDir()); !errors.Is(err, ErrNoFolder) {
			t.Errorf("an empty folder: %v", err)
		}
		if _, err := job.FromFolder(ctx, second.dir); err == nil {
			t.Error("a folder in use was imported")
		}
		must(0, second.server.Close())
		if got := must(job.FromFolder(ctx, second.dir)); got != (Result{Cluster: first.ID.String(), Added: 1, KeptConfig: true, Stopped: true, Limit: 1}) {
			t.Errorf("got %+v", got)
		}
		if outcomes := first.server.Stats().Ledger.GetOutcomes(); outcomes != 3 || !bytes.Equal(key, must(first.inService(ctx)).GetKey()) {
			t.Errorf("it has %d outcomes, or another key", outcomes)
		}
	})
}

func TestASourceWhoseControllerNamesNoLedgerIsLeftAsItWas(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := must(server.Start(server.Config{Controller: true, Bootstrap: true, DataDir: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}))
		defer s.Close()
		from := must(Find(t.Context(), transport.Config{}, []string{s.Addr()}))
		defer from.Close()
		if _, err := (Import{Into: start(t, t.TempDir()).Cluster, Timeout: time.Minute}).FromCluster(t.Context(), from); err == nil {
			t.Error("it was imported without its records")
		}
		must(from.inService(t.Context()))
	})
}

func TestUsersKeepTheirHashesIfEachRoleHadItsOwnFolder(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx, from, to, apart := t.Context(), start(t, t.TempDir()), start(t, t.TempDir()), t.TempDir()
		must(to.admin.Apply(ctx, admin.Author{}, []byte(testConfig)))
		user := from.user(ctx)
		from.record(ctx, from.token(ctx))
		must(0, errors.Join(from.server.Close(), os.Rename(filepath.Join(from.dir, "ledger"), filepath.Join(apart, "ledger"))))
		for _, dir := range []string{apart, from.dir} {
			must(Import{Into: to.Cluster, Timeout: time.Minute}.FromFolder(ctx, dir))
		}
		if got, want := to.user(ctx), user; got != want {
			t.Errorf("the user %x has become %x", want, got)
		}
	})
}
