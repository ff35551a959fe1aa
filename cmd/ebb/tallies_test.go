//go:build linux

package main

import (
	"encoding/json"
	"errors"
	"math"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// After an upgrade, a member goes back to 0.3 with tallies on its disk, passes over a prune's effect on them, and returns.
func TestInARollingUpgradeAndBackEveryMemberGivesTheSameValue(t *testing.T) {
	previous, all := previousVersion(t), newMachines(t, 3)
	t.Parallel()
	flags := all.asGroups("")[1:]
	for _, m := range all {
		m.program = previous
	}
	if all.start(flags...); spawn(t, nil, previous, append([]string{"bootstrap"}, flags...)...).wait() != 0 {
		t.Fatal("the previous version created no cluster")
	}
	all.awaitWhole()
	key := []byte("key")
	ledger := must(ledgerclient.New(ledgerclient.Config{Addrs: strings.Split(all.list(), ","), Key: func() []byte { return key }}))
	defer ledger.Close()
	requireAgreement := func() {
		t.Helper()
		var want, got valueReport
		must(0, json.Unmarshal([]byte(all.operate("", "value", "--json", "--missing=zero", "--scan")), &want))
		for _, m := range all {
			must(0, json.Unmarshal([]byte(all.operate("", "value", "--json", "--missing=zero", "--node", m.addr)), &got))
			i := slices.IndexFunc(want.Uplift, func(v uplift.PlanValue) bool { return v.Plan == "heavy" })
			if i < 0 || len(got.Uplift) != len(want.Uplift) {
				t.Fatalf("%s gives %+v, and a scan %+v, of\n%s", m.addr, got, want, all.operate("", "ledger"))
			}
			if g, w := got.Uplift[i], want.Uplift[i]; g.Treated != w.Treated || math.Abs(g.Uplift.High-w.Uplift.High) > 0.05*(w.Uplift.High-w.Uplift.Estimate) {
				t.Errorf("%s gives %+v with %v, and a scan %+v with %v", m.addr, g, g.Uplift, w, w.Uplift)
			}
		}
	}
	awaitTallies := func() {
		eventually(t, "tallies", func() bool {
			var read uint64
			must(ledger.Report(t.Context(), ledgerclient.Query{Progress: func(done, _ uint64) { read = done }}, nil))
			return read < 1<<16
		})
	}
	restart := func(i int, program, dir string) {
		all[i].server.end(syscall.SIGTERM)
		all[i].program, all[i].dir = program, dir
		all[i : i+1].start(flags...)
		all.awaitWhole()
	}
	recordNamed := func() error {
		signer := token.NewSigner(key)
		signer.SetSealing(false) // As for any client while a ledger node is old.
		signed := signer.Issue(token.Assignment{Issued: time.Now().Unix(), SampleRate: 1}, "")
		return ledgerclient.Refusal(must(ledger.Append(t.Context(), []*pb.LedgerEntry{ledgerclient.Entry(signed, "clicks", 1)}))[0])
	}

	fillLedger(t, all[0].addr, 50_000)
	for i, m := range all {
		restart(i, "", m.dir)
	}
	if awaitTallies(); must(ledger.Estimates(t.Context(), false)).SharesControls {
		t.Fatal("a ledger of 0.3 changed its format unasked")
	}
	restart(2, previous, all[2].dir)
	requireAgreement()
	pruned := time.Now().Add(time.Second - 48*time.Hour).Truncate(time.Second)
	all.operate("Deleted", "ledger", "prune", "--yes", "--before", pruned.Format(time.RFC3339))
	eventually(t, "the prune's time to pass", func() bool { return time.Since(pruned) > 48*time.Hour })
	for i, next := range []machine{{dir: all[2].dir}, {program: previous, dir: t.TempDir()}, {dir: t.TempDir()}} {
		fillLedgerFrom(t, all[0].addr, 50_000, uint64(2+i))
		if requireAgreement(); all[2].program == previous && !errors.Is(recordNamed(), ledgerclient.ErrUpgrading) {
			t.Fatal("a named outcome was not put off")
		}
		restart(2, next.program, next.dir)
	}
	awaitTallies()
	requireAgreement()
	eventually(t, "a named outcome to be taken", func() bool { return recordNamed() == nil })
}
