package statusview

import (
	"fmt"
	"math"
	"strings"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Verdict is the first lines of an explanation: the main cause, its remedy, and the plan's cost against its time and room.
func Verdict(why *pb.Explanation) []string {
	lines := []string{fmt.Sprintf("%s enhances %s of requests.", Printable(why.GetPlan()), Percent(why.GetCoverage()))}
	if all := why.GetConstraints(); len(all) > 0 {
		lines = append(lines, fmt.Sprintf("Main cause, for %s of requests: %s", Percent(all[0].GetShare()), Printable(all[0].GetDetail())))
		if remedy := all[0].GetRemedy(); remedy != "" {
			lines = append(lines, "Remedy: "+Printable(remedy))
		}
	}
	if s := why.GetShortfall(); s != nil {
		pieces := "in one piece"
		if s.Parts > 1 {
			pieces = fmt.Sprintf("in up to %d parts", s.Parts)
		}
		lines = append(lines, "",
			fmt.Sprintf("It costs %s for the median request and %s for one in ten, %s. The cutoff is %s.", millis(s.CostMs), millis(s.HighCostMs), pieces, millis(s.CutoffMs)),
			fmt.Sprintf("Plans use %s of the spare cores of pool %s, which has %s.", Percent(s.Use), Printable(s.Pool), cores(s.SpareCores)))
	}
	return lines
}

// WhatIfs has a row for each change that might raise a plan's coverage.
func WhatIfs(why *pb.Explanation) Table {
	t := Table{Columns: []string{"with", "would enhance about"}}
	for _, w := range why.GetShortfall().GetWhatIfs() {
		t.add(w.GetChange(), fmt.Sprintf("%.0f%% (%+d)", 100*(why.GetCoverage()+w.GetGain()), int(math.Round(100*w.GetGain()))))
	}
	return t
}

// Constraints has a row for each cause.
func Constraints(why *pb.Explanation) Table {
	t := Table{Columns: []string{"kept out", "by", "why"}}
	for _, c := range why.GetConstraints() {
		t.add(Percent(c.GetShare()), strings.TrimSpace(c.GetKind()+" "+c.GetName()), c.GetDetail())
	}
	return t
}
