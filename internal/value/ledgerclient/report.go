package ledgerclient

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/value/uplift"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// FineTally is how long the tallies of a busy ledger's last day are.
const FineTally = 5 * time.Minute

// A Report is what the ledger has measured in a period.
type Report struct {
	// Outcomes are those that were asked for, in the order of their names. A name that no record has is left out.
	Outcomes []uplift.Summary `json:"outcomes"`
	// OtherNames are those of outcomes that were recorded, and not asked for.
	OtherNames   []string `json:"other_names"`
	PrunedBefore int64    `json:"pruned_before"`
	// Remnants says that some of the records are from before that time.
	Remnants bool `json:"remnants"`
	// KeptHours have only their tallies left. SplitHours are such hours that the period has only a part of, and so leaves out.
	// RivalHours have a kept tally and another copy of its clients' requests, and count by the larger. A part of one counts by its records.
	KeptHours  int `json:"kept_hours"`
	SplitHours int `json:"split_hours"`
	RivalHours int `json:"rival_hours"`
	// TooLarge says that the period has too many cells for the ledger's tallies.
	TooLarge bool `json:"too_large"`
	// Scanned says that the report was made from the records alone, with no kept tally.
	Scanned bool `json:"-"`
}

// Missing says which outcomes to report, by name, and what a missing one is.
type Missing = map[string]ebbv1.MissingOutcome

// TallyFor returns an empty tally of an outcome.
func TallyFor(name string, missing ebbv1.MissingOutcome) *uplift.Tally {
	t := uplift.NewTally(missing == ebbv1.MissingOutcome_MISSING_OUTCOME_ZERO)
	t.Name, t.MissingAtRandom = name, missing == ebbv1.MissingOutcome_MISSING_OUTCOME_UNKNOWN
	return t
}

// Report asks a node to merge its tallies. If it is of version 0.3, or the period has too many cells, the records are read instead.
func (c *Client) Report(ctx context.Context, q Query, missing Missing) (*Report, error) {
	var text []byte
	request := &ebbv1.ValueReportRequest{Since: unix(q.Since), Until: unix(q.Until), Missing: missing}
	err := onStream(ctx, c, q.Node, ebbv1.LedgerClient.Report, request, func(next func() (*ebbv1.ValueReportPart, error)) error {
		for {
			part, err := next()
			if err != nil {
				return err
			}
			if text = append(text, part.Report...); part.RowsRead > 0 && q.Progress != nil {
				q.Progress(part.RowsRead, 0)
			}
		}
	})
	var merged Report
	if errors.Is(err, io.EOF) {
		err = json.Unmarshal(text, &merged)
	}
	if !merged.TooLarge && status.Code(err) != codes.Unimplemented {
		return &merged, err
	}
	scanned, err := c.ScanReport(ctx, q, missing)
	scanned.TooLarge = merged.TooLarge
	return scanned, err
}

// namesPerScan bounds the memory of a report on very many outcomes.
const namesPerScan = 128

// ScanReport makes a report from the records. It reads them twice if [uplift.Survey.Again] asks for that, and again for each namesPerScan outcomes.
func (c *Client) ScanReport(ctx context.Context, q Query, missing Missing) (*Report, error) {
	report, names, levels := &Report{Scanned: true}, map[string]bool{}, uplift.Levels{}
	q.Head, q.preview = func(info *ebbv1.LedgerInfo) { report.PrunedBefore = info.PrunedBefore }, levels.Learn
	since, until, wider := unix(q.Since), unix(q.Until), q.withNeighbors(missing)
	read := func(survey *uplift.Survey) error {
		return c.Scan(ctx, wider, func(r *Record) error {
			if r.Issued < since || until != 0 && r.Issued >= until {
				return survey.Witness(r)
			} else if report.Remnants = report.Remnants || r.Issued < report.PrunedBefore; r.Name != "" && len(names) < maxNames {
				names[r.Name] = true
			}
			return survey.Add(r)
		})
	}
	unrecorded := func(name string) bool { return name != "" && !names[name] && len(names) < maxNames }
	for left, first := slices.Sorted(maps.Keys(missing)), true; first || len(left) > 0; first = false {
		var tallies []*uplift.Tally
		for _, name := range left[:min(len(left), namesPerScan)] {
			tallies = append(tallies, TallyFor(name, missing[name]))
		}
		survey := uplift.NewSurvey(levels, tallies)
		err := read(survey)
		if err == nil && survey.Again() {
			err = read(survey)
		}
		if err != nil {
			return report, err
		}
		for i, t := range tallies {
			if tallies[i] = nil; !unrecorded(t.Name) { // Each is as large as all the requests' sums.
				survey.Fill(t)
				report.Outcomes = append(report.Outcomes, t.Summary())
			}
		}
		left = slices.DeleteFunc(left[len(tallies):], unrecorded)
	}
	for name := range missing {
		delete(names, name)
	}
	report.OtherNames = slices.Sorted(maps.Keys(names))
	return report, nil
}

// withNeighbors widens the period where silence is zero, since a block of IDs that it cuts would seem to have lost notices.
func (q Query) withNeighbors(missing Missing) Query {
	if !slices.Contains(slices.Collect(maps.Values(missing)), ebbv1.MissingOutcome_MISSING_OUTCOME_ZERO) {
		return q
	}
	if !q.Since.IsZero() {
		q.Since = q.Since.Add(-FineTally)
	}
	if !q.Until.IsZero() {
		q.Until = q.Until.Add(FineTally)
	}
	return q
}

// maxNames bounds the memory that a sender of ever new names can cost a scan.
const maxNames = 10_000
