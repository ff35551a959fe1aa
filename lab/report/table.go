package report

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
)

// Table is the reports of several scenarios.
type Table []*Report

// ExitCode is the gravest of the reports': a fail, then an inconclusive verdict, then a missed expectation.
func (t Table) ExitCode() int {
	for _, code := range []int{1, 3, 4} {
		if slices.ContainsFunc(t, func(r *Report) bool { return r.ExitCode() == code }) {
			return code
		}
	}
	return 0
}

// WriteText writes a line for each report, and then whatever did not hold or was missed.
func (t Table) WriteText(w io.Writer) error {
	out := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	row := rowWriter(out)
	row("scenario", "mode", "verdict", "expectations", "pairs", "harvest", "at least", "coverage", "wasted", "p99 ratio", "worst window", "p50 ratio", "front ends' CPU")
	for _, r := range t {
		least := "–"
		if r.HarvestMin != nil {
			least = fmt.Sprintf("%.2f", *r.HarvestMin)
		}
		row(r.Scenario, string(r.Mode), string(r.Verdict), r.Expectations, Count(r.Pairs), r.showHarvest(), least, percent(r.Coverage), percent(r.WastedShare),
			Show("%.3f", r.P99Ratio.Whole), Show("%.3f", r.P99Ratio.WorstWindow), Show("%.3f", r.P50Ratio), Show("%.2f", r.Cost.FrontEndCPURatio))
	}
	row()
	for _, r := range t {
		for _, p := range Promises {
			if status := r.Promises[p]; status == Broken || status == Inconclusive {
				row(fmt.Sprintf("%s: %s is %s. %s", r.Scenario, words(p), status, r.Evidence[p]))
			}
		}
		for _, miss := range r.Misses {
			row(r.Scenario + " missed: " + miss)
		}
	}
	return out.Flush()
}

// rowWriter writes lines of cells, which may hold a scenario's own text.
func rowWriter(out io.Writer) func(cells ...string) {
	return func(cells ...string) {
		for i, cell := range cells {
			cells[i] = strings.Map(printable, cell)
		}
		fmt.Fprintln(out, strings.Join(cells, "\t"))
	}
}
