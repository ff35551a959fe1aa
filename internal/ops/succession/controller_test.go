package succession

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/ops/admin"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift/upliftest"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestAStopIsImportedThoughTheControllersLogIsDamaged(t *testing.T) {
	t.Parallel()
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
}

func TestAControllersFolderKeepsItsWithdrawalBesideTheTargetsEarlierGain(t *testing.T) {
	t.Parallel()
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
	gains := func() []*pb.Estimate {
		return slices.DeleteFunc(must(to.ledger.Estimates(ctx, false)).Estimates, func(e *pb.Estimate) bool { return e.Low <= 0 || e.Unproven })
	}
	gain := gains()[0]
	must(0, from.admin.Inherit(ctx, &pb.InheritRequest{Withdrawals: []*pb.SavedWithdrawal{{Segment: gain.Segment, Plan: gain.Plan, Version: gain.Version}}}))
	must(0, errors.Join(from.server.Close(), os.RemoveAll(filepath.Join(from.dir, "ledger"))))
	if got := must(Import{Into: to.Cluster, Timeout: time.Minute}.FromFolder(ctx, from.dir)); got.Withdrawals != 1 || len(gains()) > 0 {
		t.Errorf("the import gave %+v, and %v would end a withdrawal", got, gains())
	}
}
