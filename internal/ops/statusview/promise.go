package statusview

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Standing is that of the latency promise, as one word for metrics.
func Standing(s pb.PromiseStanding) string {
	return strings.ToLower(strings.TrimPrefix(s.String(), "PROMISE_STANDING_"))
}

func inWords(s pb.PromiseStanding) string { return strings.ReplaceAll(Standing(s), "_", " ") }

// standings is a sentence to add to the headline, or nothing.
func standings(p *pb.PolicyStatus) string {
	counts := map[pb.PromiseStanding]int{}
	for _, e := range p.GetEndpoints() {
		counts[e.GetPromise().GetStanding()]++
	}
	var each []string
	for _, s := range slices.Sorted(maps.Keys(counts)) {
		if len(counts) == 1 {
			return " The latency promise is " + inWords(s) + "."
		}
		each = append(each, fmt.Sprintf("%s on %d", inWords(s), counts[s]))
	}
	if each == nil {
		return ""
	}
	return " Of the endpoints, the latency promise is " + strings.Join(each, ", ") + "."
}

func promises(p *pb.PolicyStatus) Table {
	t := Table{Title: "Latency promise: replies against no extra work", Columns: []string{"endpoint", "promise", "p99 ratio", "median ratio", "over"}}
	for _, e := range p.GetEndpoints() {
		found := e.GetPromise()
		t.add(e.GetName(), inWords(found.GetStanding()), interval(found.GetP99()), interval(found.GetMedian()), span(found.GetSpanS()))
	}
	return t
}

func brokenPromises(p *pb.PolicyStatus) (notes []Note) {
	for _, e := range p.GetEndpoints() {
		if found := e.GetPromise(); found.GetStanding() == pb.PromiseStanding_PROMISE_STANDING_BROKEN {
			notes = append(notes, Note{Bad, fmt.Sprintf("The latency promise is BROKEN on endpoint %q: over the last %s, p99 was %s times what it would be with no extra work.",
				e.GetName(), span(found.GetSpanS()), interval(found.GetP99()))})
		}
	}
	return notes
}

func interval(r *pb.Ratio) string {
	switch {
	case r == nil:
		return unknown
	case r.Low == 0:
		return fmt.Sprintf("%.2f (up to %.2f)", r.Estimate, r.High)
	}
	return fmt.Sprintf("%.2f (%.2f to %.2f)", r.Estimate, r.Low, r.High)
}

func span(seconds float64) string {
	switch {
	case seconds == 0:
		return unknown
	case seconds < 100:
		return fmt.Sprintf("%.0f s", seconds)
	case seconds < 100*60:
		return fmt.Sprintf("%.0f min", seconds/60)
	}
	return fmt.Sprintf("%.0f h", seconds/3600)
}
