package main

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/value/uplift"
)

// A smaller share of outcomes than this may simply be ahead of their notices.
const notableUnnoticed = 0.02

func (r *valueReport) note(when bool, format string, args ...any) {
	if when {
		r.Notes = append(r.Notes, fmt.Sprintf(format, args...))
	}
}

func utc(unix int64) string { return time.Unix(unix, 0).UTC().Format(time.RFC3339) }

func (r *valueReport) noteRounding(given moment, used time.Time) {
	r.note(!used.Equal(given.Time), "%v ago is taken as %s, where one of the ledger's tallies begins. To be exact, give a time.", given.ago, utc(used.Unix()))
}

// noteLedger says what the report rests on, where that is not simply all of the period's records.
func (r *valueReport) noteLedger(from *ledgerclient.Report) {
	r.note(from.PrunedBefore > 0, "The ledger has been pruned. Value counts the records that are left, and cost the whole life of each version.")
	r.note(from.Remnants, "Some records are from before the last prune. If version 0.2 was interrupted in that prune, they bias the estimates: "+
		"run it again, or give --since %s.", utc(from.PrunedBefore))
	r.note(from.KeptHours > 0, "Value also counts the kept tallies of %d hours whose records were pruned.", from.KeptHours)
	r.note(from.SplitHours > 0, "The period begins or ends within an hour that has only its tally left. That hour is left out.")
	r.note(from.RivalHours > 0, "%d hours have a kept tally, and records or another tally of the same clients. "+
		"A whole hour counts by the one with more requests and outcomes. A part of an hour counts by its records, which may lack late outcomes.", from.RivalHours)
	r.note(from.TooLarge && from.PrunedBefore > 0, "The period has too many segments for tallies, so only its records were read. Any hours that have only a tally left are missing.")
	r.note(len(from.OtherNames) > 0, "These outcomes have been recorded, and are reported once they are under measure.outcomes: %.500s.", strings.Join(from.OtherNames, ", "))
}

// noteOutcome gives the reasons to doubt or withhold one outcome's estimates.
func (r *valueReport) noteOutcome(s uplift.Summary) {
	of := ""
	if s.Name != "" {
		of = s.Name + ": "
	}
	if p := s.Pending; p != nil {
		where := ""
		if p.Segment != nil {
			where = fmt.Sprintf(" in the segment %q", *p.Segment)
		}
		if p.BySize {
			where += " by size"
		}
		r.note(true, "%sRequests since %s have clearly fewer outcomes than earlier ones that got the same kind of reply. "+
			"Either outcomes became rarer then, or about %.0f%% of outcomes%s, or more, are still on their way. "+
			"In that case the estimates may be wrong until they arrive: wait, or give --until a time before that.", of, p.Since.Format(time.RFC3339), 100*p.Share, where)
	}
	var causes []string
	for _, v := range s.Plans {
		causes = append(causes, v.Withheld)
	}
	for _, v := range s.Sticky {
		causes = append(causes, v.Withheld)
	}
	slices.Sort(causes)
	for _, cause := range slices.Compact(causes) {
		r.note(cause != "", "%sWithheld: %s", of, cause)
	}
	r.note(s.Merged, "%sThere are too many segments to list. Those that came last are counted under the one with no name.", of)
	r.note(s.Unnoticed > notableUnnoticed, "%s%.0f%% of outcomes are from times whose notices have not reached the ledger. "+
		"The estimates leave those times out, and the counts of enhanced replies are short.", of, 100*s.Unnoticed)
}
