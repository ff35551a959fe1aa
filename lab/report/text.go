package report

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"unicode"
)

// WriteText writes a summary for a terminal.
func (r *Report) WriteText(w io.Writer) error {
	out := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	row := rowWriter(out)
	row(fmt.Sprintf("%s: %s. %s", r.Scenario, strings.ToUpper(string(r.Verdict)), r.Headline()))
	row(r.Setup())
	row()
	for _, p := range Promises {
		row(words(p), words(r.Promises[p]), r.Evidence[p])
	}
	row()
	l := &r.Latency
	row("p99", fmt.Sprintf("%s against %s in the control: %s; worst window %s",
		Show("%.1f ms", l.Treated.P99Ms), Show("%.1f ms", l.Control.P99Ms), Show("%.3f", r.P99Ratio.Whole), Show("%.3f", r.P99Ratio.WorstWindow)))
	row("p50", fmt.Sprintf("%s against %s: %s; requests that attempted nothing %s",
		Show("%.1f ms", l.Treated.P50Ms), Show("%.1f ms", l.Control.P50Ms), Show("%.3f", r.P50Ratio), Show("%.3f", l.UntouchedP50Ratio)))
	for _, g := range l.Interleaved {
		row("interleaved", g.String()+": "+words(g.Status))
	}
	for _, s := range l.SlowestStretches() {
		row("slow", s.String())
	}
	if f := r.Failures.Interleaved; f != nil {
		row("failures", f.String())
	}
	if n := r.Noise; n != nil {
		row("noise", n.String())
		for _, c := range n.Conditions {
			row(map[bool]string{true: "  met", false: "  NOT MET"}[c.Met], c.Name+": "+c.Why+".")
		}
	}
	row("round trip", r.RoundTrip.String())
	if l.Bare != nil {
		row("bare", fmt.Sprintf("p50 %s, p99 %s with no Ebb in the service", Show("%.1f ms", l.Bare.P50Ms), Show("%.1f ms", l.Bare.P99Ms)))
	}
	if r.Interleaved {
		row("on seconds", fmt.Sprintf("attempted %s; coverage %s", percent(r.Attempted), percent(r.Coverage)))
	} else if !r.Null {
		r.writeHarvest(row)
	}
	r.writeFleet(row)
	if len(r.Misses)+len(r.Notes) > 0 {
		row()
	}
	for _, miss := range r.Misses {
		row("missed: " + miss)
	}
	for _, note := range r.Notes {
		row("note: " + note)
	}
	return out.Flush()
}

func (r *Report) showHarvest() string {
	harvest := Show("%.3f", r.Harvest)
	if !r.HarvestCounts() && r.HarvestIgnoringLatency > 0 {
		harvest += Show(" (%.3f with the latency gate ignored)", r.HarvestIgnoringLatency)
	}
	return harvest
}

func (r *Report) writeHarvest(row func(...string)) {
	row("harvest", fmt.Sprintf("%s; coverage %s; wasted extra CPU %s", r.showHarvest(), percent(r.Coverage), percent(r.WastedShare)))
	row("losses", r.Losses.String())
	row("idle, refused", r.showRefusals())
	row("cost", r.Cost.String())
	if r.ShedMs.Known() || r.RecoverS.Known() || r.DecayS.Known() {
		row("events", fmt.Sprintf("shed %s; recover %s; decay %s", Show("%.1f ms", r.ShedMs), Show("%.1f s", r.RecoverS), Show("%.2f s", r.DecayS)))
	}
	row()
	row("plan", "attempted", "enhanced / oracle", "harvest / oracle", "cores used / wasted / oracle", "reasons")
	for _, p := range r.Plans {
		row(p.Plan, percent(p.Attempted), percent(p.Coverage)+" / "+percent(p.OracleCoverage),
			Show("%.3f", p.Harvest)+" / "+Show("%.3f", p.OracleHarvest), cores(p.DeliveredCores, p.WastedCores, p.OracleCores), p.ReasonList())
	}
	row()
	row("resource", "spare cores", "used / wasted / oracle")
	for _, u := range r.Resources {
		row(u.Name, Show("%.2f", u.SpareCores), cores(u.DeliveredCores, u.WastedCores, u.OracleCores))
	}
	if len(r.Checks) > 0 {
		row()
	}
	for _, c := range r.Checks {
		row(map[bool]string{true: "ok", false: "MISSED"}[c.OK], c.Metric+" "+c.Scope, Show("%.3f", c.Value), c.Bounds())
	}
}

func cores(delivered, wasted, oracle Number) string {
	return Show("%.2f", delivered) + " / " + Show("%.2f", wasted) + " / " + Show("%.2f", oracle)
}

// printable keeps a scenario's text from steering the terminal.
func printable(r rune) rune {
	if unicode.IsControl(r) {
		return ' '
	}
	return r
}
