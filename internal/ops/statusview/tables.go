package statusview

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// shardsShown bounds the rows for one pool's shards. The busiest are shown.
const shardsShown = 8

// Table is rows of text under a title.
type Table struct {
	Title   string
	Columns []string
	Rows    [][]string
}

func (t *Table) add(cells ...string) {
	for i, cell := range cells {
		cells[i] = Printable(cell)
	}
	t.Rows = append(t.Rows, cells)
}

func endpoints(p *pb.PolicyStatus) Table {
	t := Table{Title: "Endpoints", Columns: []string{"endpoint", "baseline p50", "baseline p99", "cutoff", "added wait p50", "added wait p99"}}
	for _, e := range p.GetEndpoints() {
		t.add(e.GetName(), millis(e.GetBaselineP50Ms()), millis(e.GetBaselineP99Ms()), millis(e.GetCutoffMs()),
			millis(e.GetAddedWaitP50Ms()), millis(e.GetAddedWaitP99Ms()))
	}
	return t
}

func plans(p *pb.PolicyStatus) Table {
	t := Table{Title: "Plans", Columns: []string{"plan", "version", "mode", "users", "target", "attempted", "enhanced"}}
	for _, plan := range p.GetPlans() {
		t.add(plan.GetName(), plan.GetVersion(), modeAndWithdrawal(plan), Percent(plan.GetUsers()),
			Percent(plan.GetTarget()), Percent(plan.GetAttempted()), Percent(plan.GetCoverage()))
	}
	return t
}

// Mode is a plan's mode as the configuration spells it.
func Mode(m pb.PlanMode) string { return strings.ToLower(strings.TrimPrefix(m.String(), "PLAN_MODE_")) }

func resources(p *pb.PolicyStatus) Table {
	t := Table{Title: "Resources", Columns: []string{"resource", "gates", "cores", "baseline", "extra", "budget", "price"}}
	row := func(r *pb.ResourceStatus) {
		cost := price(r.GetPrice())
		if r.GetClosed() {
			cost = "closed"
		}
		t.add(resourceName(r), fmt.Sprint(r.GetGates()), fmt.Sprintf("%.0f", r.GetCores()),
			Percent(r.GetBaselineUse()), Percent(r.GetExtraUse()), Percent(r.GetShare()), cost)
	}
	shards := map[string][]*pb.ResourceStatus{}
	for _, r := range p.GetResources() {
		if r.GetShard() != "" {
			shards[r.GetPool()] = append(shards[r.GetPool()], r)
		}
	}
	for _, pool := range p.GetResources() {
		if pool.GetShard() != "" {
			continue
		}
		row(pool)
		own := shards[pool.GetPool()]
		if len(own) > shardsShown {
			slices.SortStableFunc(own, func(a, b *pb.ResourceStatus) int { return cmp.Compare(b.GetBaselineUse(), a.GetBaselineUse()) })
		}
		for _, shard := range own[:min(len(own), shardsShown)] {
			row(shard)
		}
		if hidden := len(own) - shardsShown; hidden > 0 {
			t.add(fmt.Sprintf("(%d less busy)", hidden), "", "", "", "", "", "")
		}
	}
	return t
}

func caps(p *pb.PolicyStatus) Table {
	t := Table{Title: "Caps", Columns: []string{"cap", "limit", "used", "wanted", "price"}}
	for _, c := range p.GetCaps() {
		t.add(c.GetName(), rate(c.GetLimitPerS()), rate(c.GetUsedPerS()), rate(c.GetWantedPerS()), price(c.GetPrice()))
	}
	return t
}

func endings(p *pb.PolicyStatus) Table {
	t := Table{Title: "How requests ended", Columns: []string{"reason", "share"}}
	shares := p.GetReasons()
	largestFirst := func(a, b string) int { return cmp.Or(cmp.Compare(shares[b], shares[a]), cmp.Compare(a, b)) }
	for _, reason := range slices.SortedFunc(maps.Keys(shares), largestFirst) {
		if shares[reason] > 0 {
			t.add(reason, Percent(shares[reason]))
		}
	}
	return t
}
