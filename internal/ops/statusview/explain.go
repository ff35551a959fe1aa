package statusview

import (
	"fmt"
	"math"
	"strings"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// endpointsNamed bounds those in one line.
const endpointsNamed = 5

// own turns a share of all requests into one of those whose endpoints offer the plan.
func own(why *pb.Explanation, share float64) float64 {
	return min(share/max(1-why.GetElsewhere(), 1e-9), 1)
}

func coverageLine(why *pb.Explanation) string {
	plan, names := Printable(why.GetPlan()), why.GetEndpoints()
	if len(names) == 0 {
		return fmt.Sprintf("%s enhances %s of requests.", plan, Percent(why.GetCoverage()))
	}
	where := fmt.Sprintf("%q", names[:min(len(names), endpointsNamed)])
	if more := len(names) - endpointsNamed; more > 0 {
		where += fmt.Sprintf(" and %d more", more)
	}
	return fmt.Sprintf("%s enhances %s of requests on the endpoints that offer it, %s. Those are %s of all, and only they count here.",
		plan, Percent(own(why, why.GetCoverage())), where, Percent(1-why.GetElsewhere()))
}

func costLines(s *pb.Shortfall) []string {
	pieces := "in one piece"
	if s.Parts > 1 {
		pieces = fmt.Sprintf("in up to %d parts", s.Parts)
	}
	if s.AtLeast {
		return []string{
			fmt.Sprintf("It costs at least %s for the median request, %s. The cutoff is %s.", millis(s.CostMs), pieces, millis(s.CutoffMs)),
			"Most of its calls do not finish, so it may cost far more, and no gain can be forecast. Time a call by itself before you choose a cutoff or a split.",
		}
	}
	return []string{fmt.Sprintf("It costs %s for the median request and %s for one in ten, %s. The cutoff is %s.", millis(s.CostMs), millis(s.HighCostMs), pieces, millis(s.CutoffMs))}
}

// Verdict is the first lines of an explanation: the main cause, its remedy, and the plan's cost against its time and room.
func Verdict(why *pb.Explanation) []string {
	lines := []string{coverageLine(why)}
	if all := why.GetConstraints(); len(all) > 0 {
		lines = append(lines, fmt.Sprintf("Main cause, for %s of requests: %s", Percent(own(why, all[0].GetShare())), Printable(all[0].GetDetail())))
		if remedy := all[0].GetRemedy(); remedy != "" {
			lines = append(lines, "Remedy: "+Printable(remedy))
		}
	}
	if s := why.GetShortfall(); s != nil {
		lines = append(append(append(lines, ""), costLines(s)...),
			fmt.Sprintf("Plans use %s of the spare cores of pool %s, which has %s.", Percent(s.Use), Printable(s.Pool), cores(s.SpareCores)))
	}
	return lines
}

// WhatIfs has a row for each change that might raise a plan's coverage.
func WhatIfs(why *pb.Explanation) Table {
	t := Table{Columns: []string{"with", "would enhance about"}}
	for _, w := range why.GetShortfall().GetWhatIfs() {
		t.add(w.GetChange(), fmt.Sprintf("%.0f%% (%+d)", 100*own(why, why.GetCoverage()+w.GetGain()), int(math.Round(100*own(why, w.GetGain())))))
	}
	return t
}

// Constraints has a row for each cause.
func Constraints(why *pb.Explanation) Table {
	t := Table{Columns: []string{"kept out", "by", "why"}}
	for _, c := range why.GetConstraints() {
		t.add(Percent(own(why, c.GetShare())), strings.TrimSpace(c.GetKind()+" "+c.GetName()), c.GetDetail())
	}
	return t
}
