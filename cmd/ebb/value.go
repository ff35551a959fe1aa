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
	Worth   float64 `default:"1" placeholder:"X" help:"What one unit of outcome is worth, in the currency of cost_per_hour (default ${default})."`
	Missing string  `enum:"zero,unknown," default:"" help:"What a missing outcome is: zero or unknown (default: as configured). With this, no controller is needed."`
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

	missingAtRandom bool // The configuration says unknown in so many words.
}

// planAccount sets the configured version of a plan against what it has cost.
type planAccount struct {
	Plan           string           `json:"plan"`
	Version        string           `json:"version"`
	CPUHours       float64          `json:"cpu_hours"`
	WastedCPUHours float64          `json:"wasted_cpu_hours"`
	Cost           float64          `json:"cost"`
	Value          *uplift.Interval `json:"value"`
	Net            *uplift.Interval `json:"net"`
	// Unmeasured counts enhanced replies in segments with no estimate, which Value leaves out.
	Unmeasured float64 `json:"unmeasured_replies"`

	note string // Why there is a value and no net value.
}

const (
	// A net value is given if the replies behind the value and behind the cost are within this factor of each other.
	repliesWithin = 1.25
	// A smaller share of outcomes than this may simply be ahead of their notices.
	notableUnnoticed = 0.02
)

func (c *valueCmd) Run(ctx context.Context, out *console) error {
	if !(c.Worth > 0) || math.IsInf(c.Worth, 0) {
		return badInput(fmt.Errorf("--worth must be a number above 0, not %v", c.Worth))
	}
	report := valueReport{MissingOutcome: c.Missing, Worth: c.Worth, Plans: []planAccount{}, Notes: []string{}}
	costs, err := c.askController(ctx, out, &report)
	if err != nil && c.Missing == "" {
		return fmt.Errorf("%w (with --missing, the controller is not needed)", err)
	} else if err != nil {
		cause, _, _ := strings.Cut(withoutRPCFraming(err), "\n")
		report.Notes = append(report.Notes, "There are no costs: "+cause)
	}

	tally, whole := uplift.NewTally(report.MissingOutcome == "zero"), c.periodFlags == periodFlags{}
	tally.MissingAtRandom = c.Missing == "unknown" || report.missingAtRandom
	if err := c.read(ctx, out, c.periodFlags, func(ledger *ledgerclient.Client, q ledgerclient.Query) error {
		q.Head = func(info *pb.LedgerInfo) {
			if info.PrunedBefore > 0 {
				report.Notes = append(report.Notes, "The ledger has been pruned. Value counts the records that are left, and cost the whole life of each version.")
			}
		}
		if err := ledger.Scan(ctx, q, tally.Add); err != nil {
			return err
		}
		split := tally.Split()
		if split == nil {
			return nil
		}
		tally, q.Head, q.Progress = split, nil, rowProgress(out, "read again, by the version that served,")
		return ledger.Scan(ctx, q, tally.Add)
	}); err != nil {
		return err
	}
	report.Uplift, report.Sticky = tally.Plans(), tally.Sticky()
	if report.Pending = tally.Pending(); report.Pending != nil {
		where := ""
		if segment := report.Pending.Segment; segment != nil {
			where = fmt.Sprintf(" in the segment %q", *segment)
		}
		if report.Pending.BySize {
			where += " by size"
		}
		report.Notes = append(report.Notes, fmt.Sprintf("About %.0f%% of outcomes%s, or more, seem to be still on their way: requests since %s have clearly fewer than earlier ones. "+
			"The estimates may be wrong until they arrive. Wait, or give --until a time before that.", 100*report.Pending.Share, where, report.Pending.Since.Format(time.RFC3339)))
	}
	report.noteWithheld()
	if slices.ContainsFunc(report.Uplift, func(v uplift.PlanValue) bool { return len(v.Served) > 0 && v.Served[0].Version == "" }) {
		report.Notes = append(report.Notes, "Where hosts state no version, it is unknown which model served. Set EBB_MODEL_VERSION on gates and proxies.")
	}
	if len(costs) > 0 && slices.ContainsFunc(report.Uplift, servedByAnother) {
		report.Notes = append(report.Notes, "Some replies were served by a version other than the configured one. Totals include them.")
	}
	if tally.Merged() {
		report.Notes = append(report.Notes, "There are too many segments to list. Those that came last are counted under the one with no name.")
	}
	if share := tally.Unnoticed(); share > notableUnnoticed {
		report.Notes = append(report.Notes, fmt.Sprintf("%.0f%% of outcomes are from times whose notices have not reached the ledger. "+
			"The estimates leave those times out, and the counts of enhanced replies are short.", 100*share))
	}
	for _, plan := range costs {
		a := account(plan, report.Uplift, c.Worth, whole)
		if report.Plans = append(report.Plans, a); a.note != "" {
			report.Notes = append(report.Notes, a.note)
		}
	}
	if !whole && len(costs) > 0 {
		report.Notes = append(report.Notes, "CPU and cost are for the whole life of each version, so there is no net value for a shorter period.")
	}
	return out.print(report, report.write)
}

// noteWithheld gives each reason for a withheld estimate once.
func (r *valueReport) noteWithheld() {
	var causes []string
	for _, v := range r.Uplift {
		causes = append(causes, v.Withheld)
	}
	for _, v := range r.Sticky {
		causes = append(causes, v.Withheld)
	}
	slices.Sort(causes)
	for _, cause := range slices.Compact(causes) {
		if cause != "" {
			r.Notes = append(r.Notes, "Withheld: "+cause)
		}
	}
}

// askController returns each plan's costs, and settles what a missing outcome is unless that was given.
func (c *valueCmd) askController(ctx context.Context, out *console, report *valueReport) (plans []*pb.PlanStatus, err error) {
	err = c.withAdmin(ctx, out, func(ctx context.Context, cluster *admin.Client) error {
		status, err := cluster.Status(ctx)
		if plans = status.GetPolicy().GetPlans(); err != nil || report.MissingOutcome != "" {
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
		if report.MissingOutcome, report.missingAtRandom = "unknown", cfg.Measure.MissingAtRandom; cfg.Measure.MissingIsZero {
			report.MissingOutcome = "zero"
		}
		return nil
	})
	return plans, err
}

func account(plan *pb.PlanStatus, all []uplift.PlanValue, worth float64, whole bool) planAccount {
	a := planAccount{Plan: plan.Name, Version: plan.Version, CPUHours: plan.CpuHours, WastedCPUHours: plan.WastedCpuHours, Cost: plan.Cost}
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

func (r *valueReport) write(w io.Writer) {
	name := func(text string) string {
		if text == "" {
			return "-"
		}
		return statusview.Printable(text)
	}
	if len(r.Uplift) == 0 {
		fmt.Fprintln(w, "No plan has been assigned in this period. Is one live, and is traffic reaching it?")
	} else {
		fmt.Fprintf(w, "Uplift per enhanced reply. A missing outcome is %s, and - is too little data.\n", r.MissingOutcome)
		fmt.Fprintln(w, "SEGMENT\tPLAN\tCONFIGURED\tUPLIFT\t95% INTERVAL\tENHANCED\tTREATED\tUNTREATED\tSERVED BY")
	}
	for _, v := range r.Uplift {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%.0f\t%d\t%d\t%s\n", name(v.Segment), name(v.Plan), name(v.Version), estimateCells(v.Uplift, v.Withheld), v.Replies, v.Treated, v.Untreated, name(servedCell(v)))
	}
	if len(r.Sticky) > 0 {
		fmt.Fprintln(w, "\nOutcome per request, other users less the sticky holdout.")
		fmt.Fprintln(w, "SEGMENT\tDIFFERENCE\t95% INTERVAL\tHOLDOUT\tOTHERS")
	}
	for _, v := range r.Sticky {
		fmt.Fprintf(w, "%s\t%s\t%d\t%d\n", name(v.Segment), estimateCells(v.Difference, v.Withheld), v.Holdout, v.Others)
	}
	if len(r.Plans) > 0 {
		fmt.Fprintf(w, "\nTotals, with one unit of outcome worth %g.\n", r.Worth)
		fmt.Fprintln(w, "PLAN\tCONFIGURED\tCPU-HOURS\tWASTED\tCOST\tVALUE\t95% INTERVAL\tNET\t95% INTERVAL\tUNMEASURED REPLIES")
	}
	for _, p := range r.Plans {
		fmt.Fprintf(w, "%s\t%s\t%.3f\t%.3f\t%.2f\t%s\t%s\t%.0f\n", name(p.Plan), name(p.Version), p.CPUHours, p.WastedCPUHours, p.Cost,
			intervalCells(p.Value), intervalCells(p.Net), p.Unmeasured)
	}
	for _, note := range r.Notes {
		fmt.Fprintln(w, "\n"+statusview.Printable(note))
	}
}
