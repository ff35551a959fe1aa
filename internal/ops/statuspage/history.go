package statuspage

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/ops/chart"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// samplesKept is five minutes.
const samplesKept = 300

// reading is one chart's values at one moment, by series.
type reading map[string]float64

// panel is one chart, and how to read its values from a status.
type panel struct {
	title, caption, unit string
	stacked              bool
	read                 func(*pb.PolicyStatus, reading)
}

var panels = [...]panel{
	{title: "p99 against no extra work", caption: "Replies, with their holds. The promise is 1.1 or less.",
		read: func(s *pb.PolicyStatus, r reading) {
			for _, e := range s.GetEndpoints() {
				p99 := e.GetPromise().GetP99()
				r.ifKnown(e.GetName(), p99.GetEstimate())
				r.ifKnown(e.GetName()+" at least", p99.GetLow())
				r.ifKnown(e.GetName()+" at most", p99.GetHigh())
			}
		}},
	{title: "Baseline p99 and the cutoff", caption: "At the clients. No reply waits for a plan past the cutoff.", unit: "ms",
		read: func(s *pb.PolicyStatus, r reading) {
			for _, e := range s.GetEndpoints() {
				r.ifKnown(e.GetName()+" p99", e.GetBaselineP99Ms())
				r.ifKnown(e.GetName()+" cutoff", e.GetCutoffMs())
			}
		}},
	{title: "Coverage by plan", caption: "The share of requests answered enhanced.", unit: "%", stacked: true,
		read: func(s *pb.PolicyStatus, r reading) {
			for _, plan := range s.GetPlans() {
				r[plan.GetName()] = plan.GetCoverage()
			}
		}},
	{title: "Use of each pool", caption: "The share of its cores.", unit: "%",
		read: eachPool(func(pool *pb.ResourceStatus, r reading) {
			if !pool.GetOpportunistic() || pool.GetBaselineUse() > 0 {
				r[pool.GetPool()+" baseline"] = pool.GetBaselineUse()
			}
			r[pool.GetPool()+" extra"] = pool.GetExtraUse()
		})},
	{title: "Usable gates", caption: "A drop is a reclaim.",
		read: eachPool(func(pool *pb.ResourceStatus, r reading) { r[pool.GetPool()] = float64(pool.GetGates()) })},
	{title: "Prices", caption: "Value per CPU-millisecond. Zero means room to spare.",
		read: eachPool(func(pool *pb.ResourceStatus, r reading) {
			if !pool.GetClosed() {
				r[pool.GetPool()] = pool.GetPrice()
			}
		})},
}

func eachPool(read func(*pb.ResourceStatus, reading)) func(*pb.PolicyStatus, reading) {
	return func(s *pb.PolicyStatus, r reading) {
		for _, resource := range s.GetResources() {
			if resource.GetShard() == "" {
				read(resource, r)
			}
		}
	}
}

// ifKnown leaves a gap for zero, which in a latency means not measured yet.
func (r reading) ifKnown(series string, value float64) {
	if value > 0 {
		r[series] = value
	}
}

type sample struct {
	at       chart.Number
	stopped  bool
	readings [len(panels)]reading
}

// history is the latest samples, oldest first.
type history []sample

// add records a status, or a gap if it is nil.
func (h *history) add(now time.Time, status *pb.ClusterStatus) {
	s := sample{at: chart.Number(now.UnixMilli()) / 1000, stopped: status.GetControls().GetStop() != nil}
	for i, p := range panels {
		s.readings[i] = reading{}
		p.read(status.GetPolicy(), s.readings[i])
	}
	// After a clock is set back, the samples from its future must go: the time axis has to rise.
	kept := slices.DeleteFunc(*h, func(old sample) bool { return old.at >= s.at })
	*h = append(kept[max(0, len(kept)+1-samplesKept):], s)
}

// charts leaves out those with nothing to show.
func (h history) charts() (charts []chart.Chart) {
	for i, p := range panels {
		c := chart.Chart{Title: p.title, Caption: p.caption, Unit: p.unit, Clock: true, Height: 150, Bands: h.stops()}
		seen := reading{}
		for _, s := range h {
			c.X = append(c.X, s.at)
			maps.Copy(seen, s.readings[i])
		}
		for _, name := range slices.Sorted(maps.Keys(seen)) {
			c.Series = append(c.Series, chart.Series{Name: name, Stacked: p.stacked, Values: h.values(i, name)})
		}
		if len(c.Series) > 0 {
			charts = append(charts, c)
		}
	}
	return charts
}

func (h history) values(panel int, series string) []chart.Number {
	values := make([]chart.Number, len(h))
	for i, s := range h {
		values[i] = chart.None()
		if value, ok := s.readings[panel][series]; ok {
			values[i] = chart.Number(value)
		}
	}
	return values
}

func (h history) stops() (bands []chart.Band) {
	for i, s := range h {
		switch {
		case !s.stopped:
		case i > 0 && h[i-1].stopped:
			bands[len(bands)-1].To = s.at
		default:
			bands = append(bands, chart.Band{From: s.at, To: s.at, Label: "stopped"})
		}
	}
	return bands
}
