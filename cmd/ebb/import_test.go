package main

import (
	"fmt"
	"math"
	"testing"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/ops/admin"
	"github.com/lanternfeed/ebb/internal/ops/server"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

func TestValueIsTheSameBeforeAndAfterAnImport(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	const config = `
pools: {ranker: {kind: opportunistic, cost_per_hour: 0.9}}
services: {feed: {}}
plans: {heavy: {service: feed, version: v7, uses: {ranker: 13ms}, mode: live}}
measure: {missing_outcome: zero}
`
	start := func(dir string) *server.Server {
		s := must(server.Start(server.Config{Controller: true, Ledger: true, Bootstrap: true, DataDir: dir, Logger: quiet}))
		t.Cleanup(func() { s.Close() })
		return s
	}
	secondDir, thirdDir := t.TempDir(), t.TempDir()
	first, second, third := start(t.TempDir()), start(secondDir), start(thirdDir)
	cluster := must(admin.Dial(transport.Config{}, []string{first.Addr()}))
	defer cluster.Close()
	must(cluster.Apply(t.Context(), admin.Author{}, []byte(config)))
	fillLedger(t, first.Addr(), 3000)
	var replies uint64
	for _, v := range valueOf(t, first.Addr()).Uplift {
		replies += uint64(v.Replies)
	}
	must(0, cluster.Inherit(t.Context(), &pb.InheritRequest{Costs: []*pb.PlanCost{
		{Name: "heavy", Version: "v7", CpuSeconds: 7200, DeliveredSeconds: 5400, Cost: 1.8, EnhancedReplies: &replies},
	}}))
	totals := func(s *server.Server) string {
		t.Helper()
		report := valueOf(t, s.Addr())
		p := report.Plans[0]
		if p.Net == nil || math.Abs(p.Value.Estimate-p.Net.Estimate-1.8) > 1e-6 {
			t.Fatalf("the totals are %+v, with the notes %q", p, report.Notes)
		}
		return fmt.Sprintf("%.6f %.6f %.6f %.6f %.6f %q", p.CPUHours, p.WastedCPUHours, p.Cost, *p.Value, *p.Net, report.Notes)
	}
	before := totals(first)
	check := func(after string, s *server.Server) {
		t.Helper()
		if got := totals(s); got != before {
			t.Errorf("%s became %s after %s", before, got, after)
		}
	}

	expect(t, 0, "Imported", "import", "--from", first.Addr(), "--server", second.Addr())
	check("the import of a cluster", second)
	must(0, second.Close())
	for range 2 {
		expect(t, 0, "Imported", "import", "--folder", secondDir, "--server", third.Addr())
		check("the import of a folder", third)
		must(0, third.Close())
		third = start(thirdDir)
		check("a restart", third)
	}
}
