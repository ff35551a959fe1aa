package main

import (
	"encoding/json"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/ops/server"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	"github.com/lanternfeed/ebb/internal/value/uplift/upliftest"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func startLedger(t *testing.T) (addr string) {
	const config = `
pools: {ranker: {kind: opportunistic, cost_per_hour: 0.9}}
plans: {heavy: {version: v7, uses: {ranker: 13ms}, mode: live}}
measure: {missing_outcome: zero}
`
	s := must(server.Start(server.Config{Controller: true, Ledger: true, Bootstrap: true, DataDir: t.TempDir(), InitialConfig: []byte(config), Logger: quiet}))
	t.Cleanup(func() { s.Close() })
	return s.Addr()
}

// fillLedger records n requests from two days ago, on which "heavy" is worth about 2 and is often hinted so.
func fillLedger(t *testing.T, addr string, n int) { fillLedgerFrom(t, addr, n, 1) }

func fillLedgerFrom(t *testing.T, addr string, n int, seed uint64) {
	key := []byte("key")
	client := must(ledgerclient.New(ledgerclient.Config{Addrs: []string{addr}, Key: func() []byte { return key }}))
	defer client.Close()
	w, signer := upliftest.NewWorld(seed), token.NewSigner(key)
	signer.SetSealing(false) // The ledger may be of an earlier release.
	w.Users, w.Sticky, w.Holdout = 100_000, 0.05, 0.3
	var entries []*pb.LedgerEntry
	for range n {
		r := w.Request(&upliftest.Segment{Name: "daily", Base: 5, Hinted: [3]float64{5, 0, 0}, Uplift: [3]float64{2, 0, 0}})
		r.Issued, r.Version = time.Now().Add(-48*time.Hour).Unix(), "v7"
		if entries = append(entries, &pb.LedgerEntry{Token: signer.Sign(r.Assignment)}); r.HasOutcome {
			entries = append(entries, &pb.LedgerEntry{Token: signer.Sign(r.Assignment), Outcome: &r.Outcome})
		}
	}
	for batch := range slices.Chunk(entries, ledgerclient.MaxBatch) {
		must(client.Append(t.Context(), batch))
	}
}

func valueOf(t *testing.T, addr string, args ...string) (report valueReport) {
	must(0, json.Unmarshal([]byte(expect(t, 0, "", append([]string{"value", "--json", "--server", addr, "--timeout", patience.String()}, args...)...)), &report))
	return report
}

func TestValueExportBackupRestoreAndPrune(t *testing.T) {
	t.Parallel()
	const n = 8000
	first, second, dir := startLedger(t), startLedger(t), t.TempDir()
	expect(t, 0, "No plan has been assigned", "value", "--server", first)
	fillLedger(t, first, n)

	report := valueOf(t, first)
	heavy := report.Uplift[slices.IndexFunc(report.Uplift, func(v uplift.PlanValue) bool { return v.Plan == "heavy" })]
	// A tenth of the outcomes are missing, and count as zero.
	if report.MissingOutcome != "zero" || math.Abs(heavy.Uplift.Estimate-1.8) > 0.5 || len(report.Sticky) != 1 || report.Plans[0].Value == nil {
		t.Errorf("report %+v, uplift %+v", report, heavy.Uplift)
	}
	// This controller has seen none of the cost of those replies, as after a restore.
	expect(t, 0, "There is no net value for heavy", "value", "--server", first)
	if recent := valueOf(t, first, "--since", "1d"); len(recent.Uplift) != 0 {
		t.Errorf("the last day has %+v", recent.Uplift)
	}
	expect(t, 0, "95% INTERVAL", "value", "--server", first)

	csv := expect(t, 0, "probability", "ledger", "export", "-", "--server", first, "--node", first)
	if rows := strings.Count(csv, "\n") - 1; rows != n {
		t.Errorf("exported %d rows for %d assignments", rows, n)
	}
	expect(t, 0, "Wrote 8000 assignments", "ledger", "export", filepath.Join(dir, "all.parquet"), "--server", first)

	backup := filepath.Join(dir, "backup")
	expect(t, 0, "Wrote 8000 assignments and ", "ledger", "backup", backup, "--server", first)
	expect(t, exitBadInput, "exists", "ledger", "backup", backup, "--server", first)
	data := must(os.ReadFile(backup))
	expect(t, exitBadInput, "nothing was restored", "ledger", "restore", writeFile(t, "cut", string(data[:len(data)-9])), "--server", second)
	expect(t, 0, "; 0 were already there", "ledger", "restore", backup, "--server", second)
	if restored := valueOf(t, second); !reflect.DeepEqual(restored.Uplift, report.Uplift) {
		t.Errorf("restored value %+v, want %+v", restored.Uplift, report.Uplift)
	}

	expect(t, exitBadInput, "add --yes", "ledger", "prune", "--before", "1d", "--server", second)
	expect(t, 0, "Deleted 0 rows", "ledger", "prune", "--before", "3d", "--yes", "--server", second)
	expect(t, 0, `"assignments": "8000"`, "ledger", "--json", "--server", second)
	expect(t, 0, "Deleted", "ledger", "prune", "--before", "1d", "--yes", "--server", second)
	expect(t, 0, `"assignments": "0"`, "ledger", "--json", "--server", second)
}

func TestNothingWasAssignedBefore1970(t *testing.T) {
	t.Parallel()
	addr := startLedger(t)
	fillLedger(t, addr, 10)
	expect(t, 0, "Wrote 0 assignments", "ledger", "export", filepath.Join(t.TempDir(), "none.csv"), "--until", "1970-01-01", "--server", addr)
}

func TestRestoreSaysThatItNeedsAFile(t *testing.T) {
	expect(t, exitBadInput, "save it to a file", "ledger", "restore", os.DevNull)
}

func TestValueWithholdsWhatOnlyClicksCannotShow(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	s := must(server.Start(server.Config{Controller: true, Ledger: true, Bootstrap: true, DataDir: t.TempDir(), Logger: quiet}))
	defer s.Close()
	key := []byte("key")
	client := must(ledgerclient.New(ledgerclient.Config{Addrs: []string{s.Addr()}, Key: func() []byte { return key }}))
	defer client.Close()
	var entries []*pb.LedgerEntry
	for i := range 4000 {
		treated := i%2 == 0
		a := token.Assignment{ID: token.ID{Seq: uint64(i + 1)}, Issued: time.Now().Unix(), Plan: "heavy", Treated: treated, Delivered: treated, Probability: 0.5, SampleRate: 1}
		entry := &pb.LedgerEntry{Token: token.NewSigner(key).Sign(a)}
		if percentile := i / 2 % 100; percentile < 20 || treated && percentile < 35 {
			entry.Outcome = new(1.0)
		}
		entries = append(entries, entry)
	}
	must(client.Append(t.Context(), entries))
	expect(t, 0, "Withheld: The plan changes how many requests get an outcome", "value", "--server", s.Addr())
	if got := valueOf(t, s.Addr()).Uplift[0]; got.Uplift != nil {
		t.Errorf("by default: %+v", got.Uplift)
	}
	if got := valueOf(t, s.Addr(), "--missing", "zero").Uplift[0].Uplift; math.Abs(got.Estimate-0.15) > 1e-6 {
		t.Errorf("with silence as zero: %+v", got)
	}
}

func TestBadLedgerInputIsNamedAndLeavesNoFile(t *testing.T) {
	t.Parallel()
	dir, nobody := t.TempDir(), freeAddr()
	for words, args := range map[string][]string{
		"is not a time":        {"value", "--since", "yesterday"},
		"must be before":       {"value", "--since", "1d", "--until", "2d"},
		"--worth":              {"value", "--worth", "0"},
		"give --format":        {"ledger", "export", filepath.Join(dir, "records.txt")},
		"no such file":         {"ledger", "backup", filepath.Join(dir, "missing", "backup")},
		"is not a regular":     {"ledger", "backup", dir, "--force"},
		"is in the future":     {"ledger", "prune", "--before", "2999-01-01", "--yes"},
		"not a backup that th": {"ledger", "restore", writeFile(t, "notes", "hello")},
	} {
		expect(t, exitBadInput, words, append(args, "--server", nobody)...)
	}
	expect(t, 1, nobody, "ledger", "backup", filepath.Join(dir, "backup"), "--server", nobody, "--timeout", "100ms")
	if left := must(os.ReadDir(dir)); len(left) > 0 {
		t.Errorf("left behind: %v", left)
	}
}

func TestNetValueIsForTheConfiguredVersion(t *testing.T) {
	got := account(&pb.PlanStatus{Name: "p", Version: "2", Cost: 50}, []uplift.PlanValue{
		{Plan: "p", Version: "1", Replies: 1000, Uplift: &uplift.Interval{Estimate: 9, Low: 8, High: 10}},
		{Plan: "p", Version: "2", Replies: 30, Uplift: &uplift.Interval{Estimate: 2, Low: 1, High: 3}},
		{Plan: "p", Version: "2", Replies: 40, Uplift: &uplift.Interval{Estimate: 1, Low: 0, High: 2}},
		{Plan: "p", Version: "2", Replies: 7},
	}, 2, true)
	if want := (uplift.Interval{Estimate: 150, Low: 50, High: 250}); *got.Net != want || got.Unmeasured != 7 {
		t.Errorf("net %+v with %v unmeasured, want %+v with 7", got.Net, got.Unmeasured, want)
	}
}

func TestNetValueNeedsCostAndValueOfTheSameReplies(t *testing.T) {
	for costed, want := range map[uint64]*uplift.Interval{
		100: {Estimate: 150, Low: 50, High: 250},
		80:  {Estimate: 150, Low: 37.5, High: 250},
		125: {Estimate: 150, Low: 50, High: 325},
		0:   nil, // After a restore into a new cluster,
		200: nil, // and after a prune.
	} {
		got := account(&pb.PlanStatus{Name: "p", Cost: 50, EnhancedReplies: &costed}, []uplift.PlanValue{
			{Plan: "P", Replies: 100, Uplift: &uplift.Interval{Estimate: 2, Low: 1, High: 3}},
		}, 1, true)
		if !reflect.DeepEqual(got.Net, want) || (got.note == "") != (want != nil) {
			t.Errorf("with the cost of %d replies: %+v and %q, want %+v", costed, got.Net, got.note, want)
		}
	}
}

func FuzzMoment(f *testing.F) {
	for _, seed := range []string{"30d", "1h30m", "2027-01-31", "-5h", "99999999d"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var m moment
		if m.UnmarshalText([]byte(text)) == nil && !strings.Contains(text[1:], "-") && m.After(time.Now()) {
			t.Errorf("%q ago is in the future", text)
		}
	})
}

func TestAScanCountsTheRequestsAtItsPeriodsEdges(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	s := must(server.Start(server.Config{Controller: true, Ledger: true, Bootstrap: true, DataDir: t.TempDir(), Logger: quiet}))
	defer s.Close()
	key, start := []byte("key"), time.Now().Add(-time.Hour).Truncate(time.Second)
	client := must(ledgerclient.New(ledgerclient.Config{Addrs: []string{s.Addr()}, Key: func() []byte { return key }}))
	defer client.Close()
	var entries []*pb.LedgerEntry
	for i := range 640 { // ten a second, each known only by its outcome
		a := token.Assignment{ID: token.ID{Seq: uint64(i + 1)}, Issued: start.Unix() + int64(i/10), Plan: "heavy", Treated: i%2 == 0, Probability: 0.5, SampleRate: 1}
		entries = append(entries, &pb.LedgerEntry{Token: token.NewSigner(key).Sign(a), Outcome: new(float64(i % 7))})
	}
	must(client.Append(t.Context(), entries))
	since, until := start.Add(8*time.Second).Format(time.RFC3339), start.Add(48*time.Second).Format(time.RFC3339)
	for _, scan := range []string{"--scan=false", "--scan=true"} {
		if got := valueOf(t, s.Addr(), scan, "--missing", "zero", "--since", since, "--until", until).Uplift[0]; got.Treated != 200 || got.Untreated != 200 {
			t.Errorf("%s: %d treated and %d untreated, want 200 of each", scan, got.Treated, got.Untreated)
		}
	}
}
