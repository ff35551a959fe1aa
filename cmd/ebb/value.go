package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/ops/admin"
	"github.com/lanternfeed/ebb/internal/ops/config"
	"github.com/lanternfeed/ebb/internal/ops/statusview"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

type valueCmd struct {
	Worth   float64 `default:"1" placeholder:"X" help:"What one unit of outcome is worth, in the currency of cost_per_hour, for plans with no configured worth (default ${default})."`
	Missing string  `enum:"zero,unknown," default:"" help:"What a missing outcome is: zero or unknown (default: as configured). With this, no controller is needed."`
	Scan    bool    `help:"Read every record instead of the ledger's hourly tallies. It is slow, and leaves out hours whose records were pruned."`
	periodFlags
	readFlags
}

type valueReport struct {
	MissingOutcome string               `json:"missing_outcome"`
	Worth          float64              `json:"worth"`
	Uplift         []uplift.PlanValue   `json:"uplift"`
	Sticky         []uplift.StickyValue `json:"sticky_holdout"`
	Plans          []planAccount        `json:"plans"`
	Notes          []string             `json:"notes"`
	Pending        *uplift.Pending      `json:"outcomes_on_their_way,omitempty"`
	Named          []namedReport        `json:"named_outcomes"`

	cfg       config.Config // Zero if no controller answered.
	onlyNamed bool          // Every outcome has a name.
}

// namedReport is what the plans did to one named outcome.
type namedReport struct {
	uplift.Summary
	MissingOutcome string `json:"missing_outcome"`
}

// planAccount sets the configured version of a plan against what it has cost.
type planAccount struct {
	Plan           string           `json:"plan"`
	Version        string           `json:"version"`
	Outcome        string           `json:"outcome,omitempty"` // The one that its value is in.
	Worth          float64          `json:"worth"`
	CPUHours       float64          `json:"cpu_hours"`
	WastedCPUHours float64          `json:"wasted_cpu_hours"`
	Cost           float64          `json:"cost"`
	Value          *uplift.Interval `json:"value"`
	Net            *uplift.Interval `json:"net"`
	// Unmeasured counts enhanced replies in segments with no estimate, which Value leaves out.
	Unmeasured float64 `json:"unmeasured_replies"`

	note string // Why there is a value and no net value.
}

// A net value is given if the replies behind the value and behind the cost are within this factor of each other.
const repliesWithin = 1.25

// tallied moves an age back to where one of the ledger's tallies begins, unless it is short or the records are few.
func (m moment) tallied(records uint64) time.Time {
	const quickToRead = 10_000_000
	switch {
	case m.coarse():
		return m.Truncate(time.Hour)
	case m.ago >= ledgerclient.FineTally && records > quickToRead:
		return m.Truncate(ledgerclient.FineTally)
	}
	return m.Time
}

func (c *valueCmd) Run(ctx context.Context, out *console) error {
	if !(c.Worth > 0) || math.IsInf(c.Worth, 0) {
		return badInput(fmt.Errorf("--worth must be a number above 0, not %v", c.Worth))
	}
	report := valueReport{Worth: c.Worth, Plans: []planAccount{}, Notes: []string{}, Named: []namedReport{}}
	costs, err := c.askController(ctx, out, &report)
	if err != nil && c.Missing == "" {
		return fmt.Errorf("%w (with --missing, the controller is not needed)", err)
	} else if err != nil {
		cause, _, _ := strings.Cut(withoutRPCFraming(err), "\n")
		report.Notes = append(report.Notes, "There are no costs: "+cause)
	}

	whole := c.periodFlags == periodFlags{}
	missing := c.missing(&report)
	var asked ledgerclient.Query
	var measured *ledgerclient.Report
	if err := c.read(ctx, out, c.periodFlags, func(ledger *ledgerclient.Client, q ledgerclient.Query) (err error) {
		rows := ledger.DescribeAll(ctx, []string{q.Node}, c.Timeout).Nodes[0].Info.GetRows()
		q.Since, q.Until = c.Since.tallied(rows), c.Until.tallied(rows)
		asked = q
		ask := ledger.Report
		if c.Scan {
			ask = ledger.ScanReport
		}
		measured, err = ask(ctx, q, missing)
		return err
	}); err != nil {
		return err
	}
	report.noteRounding(c.Since, asked.Since)
	report.noteRounding(c.Until, asked.Until)
	report.noteLedger(measured)
	byOutcome := map[string][]uplift.PlanValue{}
	for _, s := range measured.Outcomes {
		if byOutcome[s.Name] = s.Plans; s.Name == "" {
			report.Uplift, report.Sticky, report.Pending = s.Plans, s.Sticky, s.Pending
		} else {
			report.Named = append(report.Named, namedReport{s, missingWord(missing[s.Name])})
		}
		if s.Name == "" && s.Empty() && len(measured.Outcomes) > 1 {
			report.onlyNamed = true
		} else {
			report.noteOutcome(s)
		}
	}
	for _, o := range report.cfg.Measure.Outcomes {
		_, recorded := byOutcome[o.Name]
		report.note(!recorded, "No outcome named %s has been recorded in this period.", o.Name)
	}
	report.note(slices.ContainsFunc(report.Uplift, func(v uplift.PlanValue) bool { return len(v.Served) > 0 && v.Served[0].Version == "" }),
		"Where hosts state no version, it is unknown which model served. Set EBB_MODEL_VERSION on gates and proxies.")
	report.note(len(costs) > 0 && slices.ContainsFunc(report.Uplift, servedByAnother),
		"Some replies were served by a version other than the configured one. Totals include them.")
	unpriced := map[string]bool{}
	for _, plan := range costs {
		configured, _ := report.cfg.Plan(plan.Name)
		a := account(plan, byOutcome[configured.RankBy], cmp.Or(configured.Worth, c.Worth), whole)
		if a.Outcome = configured.RankBy; configured.Worth == 0 {
			unpriced[a.Outcome] = true
		}
		if report.Plans = append(report.Plans, a); a.note != "" {
			report.Notes = append(report.Notes, a.note)
		}
	}
	report.note(len(unpriced) > 1, "The totals give different outcomes the same worth. Set each plan's worth in the configuration.")
	if !whole && len(costs) > 0 {
		report.Notes = append(report.Notes, "CPU and cost are for the whole life of each version, so there is no net value for a shorter period.")
	}
	return out.print(report, report.write)
}

// missing settles which outcomes are reported, and what a missing one is.
func (c *valueCmd) missing(report *valueReport) ledgerclient.Missing {
	measure, all := report.cfg.Measure, ledgerclient.Missing{"": pb.MissingOutcome_MISSING_OUTCOME_UNSPECIFIED}
	state := func(name string, isZero bool) {
		if all[name] = pb.MissingOutcome_MISSING_OUTCOME_UNKNOWN; isZero {
			all[name] = pb.MissingOutcome_MISSING_OUTCOME_ZERO
		}
	}
	if c.Missing != "" {
		state("", c.Missing == "zero")
	} else if measure.MissingIsZero || measure.MissingAtRandom {
		state("", measure.MissingIsZero)
	}
	for _, o := range measure.Outcomes {
		state(o.Name, o.MissingIsZero)
	}
	report.MissingOutcome = missingWord(all[""])
	return all
}

func missingWord(m pb.MissingOutcome) string {
	if m == pb.MissingOutcome_MISSING_OUTCOME_ZERO {
		return "zero"
	}
	return "unknown"
}

// askController returns each plan's costs, and gives the report the configuration.
func (c *valueCmd) askController(ctx context.Context, out *console, report *valueReport) (plans []*pb.PlanStatus, err error) {
	err = c.withAdmin(ctx, out, func(ctx context.Context, cluster *admin.Client) error {
		status, err := cluster.Status(ctx)
		if plans = status.GetPolicy().GetPlans(); err != nil {
			return err
		}
		var text []byte
		if number := status.GetControls().GetConfigChange(); number != 0 {
			change, err := cluster.Config(ctx, number)
			if err != nil {
				return err
			}
			text = change.GetConfig()
		}
		cfg, err := config.Load(text)
		if err != nil {
			return err
		}
		report.cfg = *cfg
		return nil
	})
	return plans, err
}

func account(plan *pb.PlanStatus, all []uplift.PlanValue, worth float64, whole bool) planAccount {
	a := planAccount{Plan: plan.Name, Version: plan.Version, Worth: worth, CPUHours: plan.CpuHours, WastedCPUHours: plan.WastedCpuHours, Cost: plan.Cost}
	own := slices.DeleteFunc(slices.Clone(all), func(v uplift.PlanValue) bool { return !spelling.Same(v.Plan, a.Plan) || v.Version != a.Version })
	total, measured := uplift.Total(own), 0.0
	for _, v := range own {
		if v.Uplift == nil {
			a.Unmeasured += v.Replies
		} else {
			a.Value = &uplift.Interval{Estimate: worth * total.Estimate, Low: worth * total.Low, High: worth * total.High}
			measured += v.Replies
		}
	}
	if a.Value == nil || !whole {
		return a
	}
	costed := measured
	if plan.EnhancedReplies != nil {
		costed = float64(*plan.EnhancedReplies)
	}
	if a.Net = netValue(*a.Value, a.Cost, measured/costed); a.Net == nil {
		a.note = fmt.Sprintf("There is no net value for %s: its value is that of %.0f enhanced replies, and its cost that of %.0f.", a.Plan, measured, costed)
	}
	return a
}

// netValue sets a value against a cost, given the ratio of the replies that they cover. The interval
// allows for the replies that either lacks. It is nil if those are many.
func netValue(value uplift.Interval, cost, ratio float64) *uplift.Interval {
	if !(ratio <= repliesWithin && ratio >= 1/repliesWithin) {
		return nil
	}
	lacking := max(1/ratio, 1)
	return &uplift.Interval{
		Estimate: value.Estimate - cost,
		Low:      min(value.Low, value.Low*lacking) - cost*max(ratio, 1),
		High:     max(value.High, value.High*lacking) - cost,
	}
}

// intervalCells is two cells of a table.
func intervalCells(i *uplift.Interval) string {
	if i == nil {
		return "-\t-"
	}
	if math.Abs(i.Estimate) >= 1000 {
		return fmt.Sprintf("%.0f\t%.0f to %.0f", i.Estimate, i.Low, i.High)
	}
	return fmt.Sprintf("%.4g\t%.4g to %.4g", i.Estimate, i.Low, i.High)
}

// estimateCells is intervalCells for an estimate that may have been withheld.
func estimateCells(i *uplift.Interval, withheld string) string {
	if withheld != "" {
		return "withheld\t-"
	}
	return intervalCells(i)
}

func servedByAnother(v uplift.PlanValue) bool {
	return slices.ContainsFunc(v.Served, func(s uplift.ServedBy) bool { return s.Version != "" && s.Version != v.Version })
}

// servedCell names the versions that served a row, with their shares if there were several.
func servedCell(v uplift.PlanValue) string {
	var parts []string
	for _, s := range v.Served {
		part := cmp.Or(s.Version, "unknown")
		if len(v.Served) > 1 {
			part += fmt.Sprintf(" %.0f%%", 100*s.Replies/v.Replies)
		}
		parts = append(parts, part)
	}
	return strings.Join(parts, ", ")
}

func nameCell(text string) string { return statusview.Printable(cmp.Or(text, "-")) }

// writeOutcome writes the tables of one outcome.
func writeOutcome(w io.Writer, o namedReport) {
	upliftIn, outcome := "Uplift", "Outcome"
	if o.Name != "" {
		upliftIn, outcome = "\nUplift in "+o.Name, o.Name
	}
	if len(o.Plans) > 0 {
		fmt.Fprintf(w, "%s per enhanced reply. A missing outcome is %s, and - is too little data.\n", upliftIn, o.MissingOutcome)
		fmt.Fprintln(w, "SEGMENT\tPLAN\tCONFIGURED\tUPLIFT\t95% INTERVAL\tENHANCED\tTREATED\tUNTREATED\tSERVED BY")
	}
	for _, v := range o.Plans {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%.0f\t%d\t%d\t%s\n", nameCell(v.Segment), nameCell(v.Plan), nameCell(v.Version),
			estimateCells(v.Uplift, v.Withheld), v.Replies, v.Treated, v.Untreated, nameCell(servedCell(v)))
	}
	if len(o.Sticky) > 0 {
		fmt.Fprintf(w, "\n%s per request, other users less the sticky holdout.\n", outcome)
		fmt.Fprintln(w, "SEGMENT\tDIFFERENCE\t95% INTERVAL\tHOLDOUT\tOTHERS")
	}
	for _, v := range o.Sticky {
		fmt.Fprintf(w, "%s\t%s\t%d\t%d\n", nameCell(v.Segment), estimateCells(v.Difference, v.Withheld), v.Holdout, v.Others)
	}
}

// worths names the plans only if their worths differ.
func worths(plans []planAccount) string {
	if !slices.ContainsFunc(plans, func(p planAccount) bool { return p.Worth != plans[0].Worth }) {
		return fmt.Sprintf("%g", plans[0].Worth)
	}
	var each []string
	for _, p := range plans {
		each = append(each, fmt.Sprintf("%g for %s", p.Worth, nameCell(p.Plan)))
	}
	return strings.Join(each, ", ")
}

func (r *valueReport) write(w io.Writer) {
	if len(r.Uplift) == 0 {
		fmt.Fprintln(w, "No plan has been assigned in this period. Is one live, and is traffic reaching it?")
	}
	if !r.onlyNamed {
		writeOutcome(w, namedReport{uplift.Summary{Plans: r.Uplift, Sticky: r.Sticky}, r.MissingOutcome})
	}
	for _, o := range r.Named {
		writeOutcome(w, o)
	}
	if len(r.Plans) > 0 {
		fmt.Fprintf(w, "\nTotals, with one unit of outcome worth %s.\n", worths(r.Plans))
		fmt.Fprintln(w, "PLAN\tCONFIGURED\tCPU-HOURS\tWASTED\tCOST\tVALUE\t95% INTERVAL\tNET\t95% INTERVAL\tUNMEASURED REPLIES")
	}
	for _, p := range r.Plans {
		fmt.Fprintf(w, "%s\t%s\t%.3f\t%.3f\t%.2f\t%s\t%s\t%.0f\n", nameCell(p.Plan), nameCell(p.Version), p.CPUHours, p.WastedCPUHours, p.Cost,
			intervalCells(p.Value), intervalCells(p.Net), p.Unmeasured)
	}
	for _, note := range r.Notes {
		fmt.Fprintln(w, "\n"+statusview.Printable(note))
	}
}
