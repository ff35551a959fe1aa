package succession

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/bubble"
	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/control/meter"
	"github.com/lanternfeed/ebb/internal/control/peer"
	"github.com/lanternfeed/ebb/internal/ops/admin"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift/upliftest"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

func TestAStopIsImportedThoughTheControllersLogIsDamaged(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const why = "this entry will be damaged"
		ctx, from, to := t.Context(), start(t, t.TempDir()), start(t, t.TempDir())
		must(from.admin.Stop(ctx, admin.Author{}))
		must(from.admin.Limit(ctx, admin.Author{Why: why}, 0.5))
		must(from.admin.Apply(ctx, admin.Author{}, []byte(testConfig)))
		must(from.admin.Limit(ctx, admin.Author{}, 0.4))
		must(0, from.server.Close())
		for _, file := range must(filepath.Glob(filepath.Join(from.dir, "controller", "log", "*"))) {
			must(0, os.WriteFile(file, bytes.ReplaceAll(must(os.ReadFile(file)), []byte(why), bytes.ToUpper([]byte(why))), 0o600))
		}
		if _, err := (Import{Into: to.Cluster, Timeout: time.Minute}).FromFolder(ctx, from.dir); err == nil {
			t.Error("the damage was not reported")
		}
		if held := must(to.inService(ctx)); held.GetControls().GetStop() == nil || held.GetControls().GetLimit() != 0.4 || string(held.GetConfig()) != testConfig {
			t.Errorf("the target holds %v", held)
		}
	})
}

// gains returns the estimates that would end a withdrawal.
func (s single) gains(ctx context.Context) []*pb.Estimate {
	return slices.DeleteFunc(must(s.ledger.Estimates(ctx, false)).Estimates, func(e *pb.Estimate) bool { return e.Low <= 0 || e.Unproven })
}

// atOdds returns the folder of a controller that has withdrawn a plan, and a cluster that has seen that plan gain.
func atOdds(t *testing.T) (dir string, to single) {
	ctx, from, to := t.Context(), start(t, t.TempDir()), start(t, t.TempDir())
	world, signer := upliftest.NewWorld(2), token.NewSigner(must(to.inService(ctx)).GetKey())
	world.Holdout, world.Noise = 0.5, 0.5
	var entries []*pb.LedgerEntry
	for range 1000 {
		r := world.Request(&upliftest.Segment{Name: "rich", Base: 10, Hinted: [3]float64{5}, Uplift: [3]float64{5}}).Record
		r.Issued = time.Now().Unix()
		entries = append(entries, ledgerclient.Entry(signer.Issue(r.Assignment, ""), "", r.Outcome))
	}
	must(to.server.Ledger().Append(ctx, entries))
	gain := to.gains(ctx)[0]
	must(0, from.admin.Inherit(ctx, &pb.InheritRequest{Withdrawals: []*pb.SavedWithdrawal{{Segment: gain.Segment, Plan: gain.Plan, Version: gain.Version}}}))
	must(0, errors.Join(from.server.Close(), os.RemoveAll(filepath.Join(from.dir, "ledger"))))
	return from.dir, to
}

func TestAControllersFolderKeepsItsWithdrawalBesideTheTargetsEarlierGain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx := t.Context()
		dir, to := atOdds(t)
		if got := must(Import{Into: to.Cluster, Timeout: time.Minute}.FromFolder(ctx, dir)); got.Withdrawals != 1 || len(to.gains(ctx)) > 0 {
			t.Errorf("the import gave %+v, and %v would end a withdrawal", got, to.gains(ctx))
		}
	})
}

// oldNode describes itself as a ledger node of 0.4 does.
type oldNode struct{ pb.UnimplementedLedgerServer }

func (oldNode) Describe(context.Context, *pb.DescribeLedgerRequest) (*pb.LedgerInfo, error) {
	return new(pb.LedgerInfo), nil
}

func (s single) withOldNode(t *testing.T) *Cluster {
	node, listener, err := transport.Config{}.GRPCServer("127.0.0.1:0")
	must(0, err)
	pb.RegisterLedgerServer(node, oldNode{})
	go func() { _ = node.Serve(listener) }()
	mixed := *s.Cluster
	mixed.patience = time.Minute
	mixed.ledger = must(ledgerclient.New(ledgerclient.Config{Addrs: []string{s.server.Addr(), listener.Addr().String()}, Transport: transport.Config{Cluster: s.ID.String()}}))
	t.Cleanup(func() { node.Stop(); _ = mixed.ledger.Close() })
	return &mixed
}

func TestWithdrawalsAreNotImportedBesideALedgerNodeOfVersion04(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx, from, to := t.Context(), start(t, t.TempDir()), start(t, t.TempDir())
		job := Import{Into: to.withOldNode(t), Timeout: time.Minute}
		if err := job.check(ctx, from.Cluster); err != nil {
			t.Errorf("with no withdrawal: %v", err)
		}
		must(from.admin.Stop(ctx, admin.Author{}))
		from.record(ctx, from.token(ctx))
		must(0, from.admin.Inherit(ctx, &pb.InheritRequest{Withdrawals: []*pb.SavedWithdrawal{{Plan: "heavy", Version: "v7"}}}))
		if got, err := job.FromCluster(ctx, from.Cluster); !errors.Is(err, errOldLedger) || got.Added > 0 {
			t.Fatalf("a running cluster gave %+v, %v", got, err)
		}
		wantKey := token.Succeed(must(from.inService(ctx)).GetKey(), must(to.inService(ctx)).GetKey())
		must(0, from.server.Close())
		if _, err := job.FromFolder(ctx, from.dir); !errors.Is(err, errOldLedger) || must(to.inService(ctx)).GetControls().GetStop() == nil {
			t.Errorf("a folder must bring its stop and then fail, and gave %v", err)
		}
		if !bytes.Equal(must(to.inService(ctx)).GetKey(), wantKey) {
			t.Error("the failed import has left the users' hashes behind, and a later one may find other users here")
		}
		job.Into = to.Cluster
		if must(job.FromFolder(ctx, from.dir)); len(must(to.inService(ctx)).GetWithdrawals()) != 1 {
			t.Error("after the upgrade, the folder brings no withdrawal")
		}
	})
}

func TestNoLeaseHashesUsersInTheOldWayOnceAnImportHasEnded(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx, from, to := t.Context(), start(t, t.TempDir()), start(t, t.TempDir())
		must(to.admin.Apply(ctx, admin.Author{}, []byte(testConfig)))
		client := peer.StartClient(peer.ClientConfig{
			Relays: []string{to.server.RelayAddr()}, Chooser: choose.NewChooser(1), Meter: meter.NewClient(1), Logger: slog.New(slog.DiscardHandler), OnGates: func([]peer.Gate) {},
		})
		defer client.Close()
		for client.Signer() == nil {
			time.Sleep(time.Millisecond)
		}
		old := must(to.inService(ctx)).GetKey()
		must(0, from.server.Close())
		must(Import{Into: to.Cluster, Timeout: time.Minute}.FromFolder(ctx, from.dir))
		if leased := client.Stats().Expires > mono.Now(); leased && client.Signer().HasKey(old) {
			t.Error("a client still gives returning users other hashes")
		}
	})
}

// withOldController lists one more controller, which lacks the calls that 0.4 lacks.
func (s single) withOldController(t *testing.T) *Cluster {
	node, listener, err := transport.Config{}.GRPCServer("127.0.0.1:0")
	must(0, err)
	go func() { _ = node.Serve(listener) }()
	t.Cleanup(node.Stop)
	mixed := *s.Cluster
	mixed.patience = time.Minute
	mixed.groups = slices.Clone(mixed.groups)
	mixed.groups[0].Addrs = []string{s.server.Addr(), listener.Addr().String()}
	return &mixed
}

func TestNoImportSucceedsBesideAControllerThatWouldDropWhatPlansHaveLearned(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx, from, to := t.Context(), start(t, t.TempDir()), start(t, t.TempDir())
		must(from.admin.Apply(ctx, admin.Author{}, []byte(testConfig)))
		must(0, from.admin.Inherit(ctx, new(pb.InheritRequest))) // It saves the plan.
		must(from.admin.Stop(ctx, admin.Author{}))
		for source, target := range map[*Cluster]*Cluster{from.withOldController(t): to.Cluster, from.Cluster: to.withOldController(t)} {
			if _, err := (Import{Into: target, Timeout: time.Minute}).FromCluster(ctx, source); !errors.Is(err, errOldController) {
				t.Fatalf("a running cluster gave %v", err)
			}
		}
		must(from.inService(ctx))
		must(0, from.server.Close())
		_, err := Import{Into: to.withOldController(t), Timeout: time.Minute}.FromFolder(ctx, from.dir)
		if !errors.Is(err, errOldController) || must(to.inService(ctx)).GetControls().GetStop() == nil {
			t.Errorf("a folder must bring its stop and then fail, and gave %v", err)
		}
	})
}
