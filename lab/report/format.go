package report

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
)

// Show writes n with a format for one float, or a dash if n has no value.
func Show(format string, n Number) string {
	switch {
	case !n.Known():
		return "–"
	case math.IsInf(float64(n), 0) || n >= math.MaxFloat32/2:
		return "infinite"
	default:
		return fmt.Sprintf(format, float64(n))
	}
}

func percent(n Number) string { return Show("%.1f%%", 100*n) }

// Count writes n with its thousands set apart.
func Count(n int) string {
	if n < 1000 {
		return fmt.Sprint(n)
	}
	return fmt.Sprintf("%s,%03d", Count(n/1000), n%1000)
}

func plural(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return Count(n) + " " + noun
}

func words[T ~string](name T) string { return strings.ReplaceAll(string(name), "_", " ") }

// Headline is the verdict in a sentence.
func (r *Report) Headline() string {
	with := func(status Status) string {
		var names []string
		for _, p := range Promises {
			if r.Promises[p] == status {
				names = append(names, words(p))
			}
		}
		return strings.Join(names, ", ")
	}
	switch {
	case r.Verdict == Fail:
		return "Broken: " + with(Broken) + "." + r.Noise.finding()
	case r.Noise.finding() != "":
		return "These runs cannot judge: latency." + r.Noise.finding()
	case r.Verdict == Undecided && r.WantsMorePairs:
		return "Not yet settled: " + with(Inconclusive) + ". More pairs may settle it."
	case r.Verdict == Undecided:
		return "These runs cannot judge: " + with(Inconclusive) + "."
	case r.Null:
		return "Extra work was off in every run, and the rig is fit to judge."
	case r.Interleaved:
		return "Every promise held with extra work in every other second. That does not stand in for an ordinary run."
	case r.Expectations == Missed:
		return "Every promise held, but the scenario expected more."
	default:
		return "Every promise held, and the scenario's expectations were met."
	}
}

// Setup says what was run.
func (r *Report) Setup() string {
	return fmt.Sprintf("Mode %s: %s of %s, %s, peak %s requests/s; %s of %g s, %s requests",
		r.Mode, plural(r.Hosts, "host"), plural(r.HostCores, "core"), plural(r.Clients, "client"), Count(int(r.PeakRPS)), plural(r.Pairs, "pair"), r.DurationS, Count(r.Requests))
}

// String gives the round trip that resulted.
func (t RoundTrip) String() string {
	return fmt.Sprintf("%s in the control and %s in the treated half, with %g ms added", Show("%.2f ms", t.ControlMs), Show("%.2f ms", t.TreatedMs), float64(t.AddedMs))
}

// String gives every cost in a line.
func (c Cost) String() string {
	text := fmt.Sprintf("%s cores added to deliver %s", Show("%.2f", c.AddedCores), Show("%.2f", c.DeliveredCores))
	if by := c.AddedBy; by != nil {
		text += fmt.Sprintf(" (servers %.2f, front ends %.2f, sidecars %.2f, gates %.2f)", by.Servers, by.FrontEnds, by.Sidecars, by.Gates)
	}
	text += fmt.Sprintf("; front ends' CPU %s times the control's; extra messages at a front end: %s a request",
		Show("%.2f", c.FrontEndCPURatio), Show("%.1f", c.FrontEndMessagesPerRequest))
	for _, plan := range slices.Sorted(maps.Keys(c.FrontEndMessages)) {
		text += fmt.Sprintf(", %s a %s reply", Show("%.1f", c.FrontEndMessages[plan]), plan)
	}
	if c.RelayBytesShare.Known() {
		text += fmt.Sprintf("; of extra work's bytes, %s passed through a relay and %s left a zone", percent(c.RelayBytesShare), percent(c.CrossZoneShare))
	}
	return text
}

// Bounds is what the check asks for.
func (c Check) Bounds() string {
	var bounds []string
	if c.Min != nil {
		bounds = append(bounds, fmt.Sprintf("at least %g", *c.Min))
	}
	if c.Max != nil {
		bounds = append(bounds, fmt.Sprintf("at most %g", *c.Max))
	}
	return strings.Join(bounds, ", ")
}

// ReasonList lists the reasons, the most common first.
func (p PlanUse) ReasonList() string {
	reasons := slices.Sorted(maps.Keys(p.Reasons))
	slices.SortStableFunc(reasons, func(a, b string) int { return p.Reasons[b] - p.Reasons[a] })
	for i, reason := range reasons {
		reasons[i] = reason + " " + Count(p.Reasons[reason])
	}
	return strings.Join(reasons, "; ")
}

// String says where the test was made and what it counted.
func (t LatencyTest) String() string {
	who := [...]string{1: "requests", 2: "baseline replies"}[t.Gate]
	if t.Slice != "" {
		who += " of " + t.Slice
	}
	return fmt.Sprintf("%s, %s of %s %s (%s) took over %s", t.Window, Count(t.Over), Count(t.Requests), who,
		Show("%.2f%%", 100*Number(t.Over)/Number(t.Requests)), Show("%.1f ms", t.LimitMs))
}
