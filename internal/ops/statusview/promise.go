package statusview

import (
	"fmt"
	"strings"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Standing is that of the latency promise, as one word for metrics.
func Standing(s pb.PromiseStanding) string {
	return strings.ToLower(strings.TrimPrefix(s.String(), "PROMISE_STANDING_"))
}

func promises(p *pb.PolicyStatus) Table {
	t := Table{Title: "Latency promise: replies against no extra work", Columns: []string{"endpoint", "promise", "p99 ratio", "median ratio", "over"}}
	for _, e := range p.GetEndpoints() {
		found := e.GetPromise()
		t.add(e.GetName(), strings.ReplaceAll(Standing(found.GetStanding()), "_", " "), interval(found.GetP99()), interval(found.GetMedian()), span(found.GetSpanS()))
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
