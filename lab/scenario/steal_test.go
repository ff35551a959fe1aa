package scenario

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"
)

// stealing resolves one steal event that lasts 2,000 s, on two cells.
func stealing(t *testing.T, fields string) Timeline {
	t.Helper()
	s, err := Parse([]byte("schema: 1\nname: test\nduration_s: 2000\nevents: [{at_s: 0, kind: steal, " + fields + "}]"))
	if err != nil {
		t.Fatal(err)
	}
	f, err := s.Size(Shape{Hosts: 50}, 1)
	if err != nil {
		t.Fatal(err)
	}
	return f.Timeline(nil)
}

// drain draws all the pauses, as [start, end).
func drain(o *Occurrence, p *Pauses) (pauses [][2]time.Duration) {
	for p.Due < o.End {
		at := p.Due
		if length := p.Step(); length > 0 {
			pauses = append(pauses, [2]time.Duration{at, at + length})
		}
	}
	return pauses
}

// covered is the time that is in at least one of the pauses.
func covered(pauses [][2]time.Duration) (sum time.Duration) {
	slices.SortFunc(pauses, func(a, b [2]time.Duration) int { return int(a[0] - b[0]) })
	var end time.Duration
	for _, p := range pauses {
		sum, end = sum+max(p[1]-max(p[0], end), 0), max(end, p[1])
	}
	return sum
}

func within(got, want, part float64) bool { return math.Abs(got-want) <= part*want }

func TestPausesTakeTheirShareInTheirLengths(t *testing.T) {
	for fields, want := range map[string]struct{ share, meanMs float64 }{
		"share: 0.2, burst_ms: 5":                                   {0.2, 5},
		"share: 0.02, burst_ms: 5":                                  {0.02, 5},
		"share: 0.2, run_ms: 40, pause_sigma: 1.2":                  {0.2, 10},
		"shares: [[0, 0], [1, 0.4]], spell_s: 1, burst_ms: 5":       {0.2, 5},
		"shares: [[0.5, 0.1], [0.6, 0.3]], spell_s: 1, burst_ms: 2": {0.19, 2},
	} {
		o := &stealing(t, "target: [serving], "+fields)[0]
		pauses := drain(o, o.Pauses(&o.Guests[0]))
		if lost := covered(pauses); !within(lost.Seconds()/2000, want.share, 0.05) || !within(1e3*lost.Seconds()/float64(len(pauses)), want.meanMs, 0.05) {
			t.Errorf("%s: %d pauses took %v", fields, len(pauses), lost)
		}
	}
	if o := &stealing(t, "target: [serving], share: 0, burst_ms: 5")[0]; drain(o, o.Pauses(&o.Guests[0])) != nil {
		t.Error("a share of 0 has pauses")
	}
}

func TestExtraWorkAddsItsShareAfterItsLag(t *testing.T) {
	for _, shape := range []string{"burst_ms: 5", "run_ms: 20"} {
		o := &stealing(t, "target: [serving], scope: cell, share: 0.3, with_extra: 0.5, lag_s: 400, "+shape)[0]
		g := &o.Guests[0]
		var added *Pauses
		// Extra work has 40% of the cores, from 1,000 s on.
		added = o.AddedPauses(g, func() time.Duration { return max(added.Due-1000*time.Second, 0) * time.Duration(4*len(g.Hosts)) / 10 })
		pauses := append(drain(o, added), drain(o, o.Pauses(g))...)
		for _, span := range []struct{ from, to, share float64 }{{0, 1000, 0.3}, {1000, 1400, 0.4}, {1400, 2000, 0.5}} {
			in := slices.DeleteFunc(slices.Clone(pauses), func(p [2]time.Duration) bool { return p[0].Seconds() < span.from || p[0].Seconds() >= span.to })
			if share := covered(in).Seconds() / (span.to - span.from); !within(share, span.share, 0.04) {
				t.Errorf("%s: from %v s the share is %.3f, want %v", shape, span.from, share, span.share)
			}
		}
	}
}

func TestFixedIsThePartOfTheVariationThatIsBetweenMachines(t *testing.T) {
	spreads := func(fixed string) (between, overTime float64) {
		guests := stealing(t, "target: [serving], shares: [[0, 0], [1, 0.5]], burst_ms: 1, fixed: "+fixed)[0].Guests
		var means, first []float64
		for i := range guests {
			var sum float64
			for s := range 2000 {
				share := guests[i].Share(time.Duration(s) * time.Second)
				if sum += share; i == 0 {
					first = append(first, share)
				}
			}
			means = append(means, sum/2000)
		}
		return slices.Max(means) - slices.Min(means), slices.Max(first) - slices.Min(first)
	}
	if between, overTime := spreads("1"); between < 0.45 || overTime != 0 {
		t.Errorf("all fixed: machines differ by %v, and one varies by %v", between, overTime)
	}
	if between, overTime := spreads("0"); between > 0.05 || overTime < 0.45 {
		t.Errorf("none fixed: machines differ by %v, and one varies by %v", between, overTime)
	}
}

func TestScopeSaysWhatSharesAMachine(t *testing.T) {
	const pauses = "share: 0.1, burst_ms: 1, "
	for fields, want := range map[string]int{
		"target: [serving, clients]":                          32 + 167,
		"target: [serving, clients], scope: cell":             2,
		"target: [serving, clients, dispatcher], scope: cell": 4,
		"target: [serving], pick: 3":                          3,
		"target: [dispatcher], pick: 1":                       1,
	} {
		if got := len(stealing(t, pauses+fields)[0].Guests); got != want {
			t.Errorf("%s: %d machines, want %d", fields, got, want)
		}
	}
	rounds := stealing(t, "target: [serving], shares: [[0, 0], [1, 0.5]], fixed: 1, burst_ms: 1, for_s: 1, repeat: {every_s: 5, times: 2}")
	if a, b := &rounds[0], &rounds[1]; a.Guests[3].Share(0) != b.Guests[3].Share(b.Start) || len(drain(a, a.Pauses(&a.Guests[3]))) == len(drain(b, b.Pauses(&b.Guests[3]))) {
		t.Error("a repeat must keep each machine's share, and draw new pauses")
	}
}

func TestABadStealEventIsRefusedByField(t *testing.T) {
	for fields, want := range map[string]string{
		"target: [serving], burst_ms: 1":                                    "share: a steal event has either",
		"target: [serving], burst_ms: 1, share: 0.1, shares: [[0, 0]]":      "share: a steal event has either",
		"target: [serving], share: 0.1":                                     "burst_ms: a steal event has either",
		"target: [serving], share: 0.1, burst_ms: 1, run_ms: 1":             "burst_ms: a steal event has either",
		"target: [serving], share: 1, burst_ms: 1":                          "share:",
		"target: [serving], share: 0.1, burst_ms: 1, pause_sigma: 1":        "pause_sigma: needs run_ms",
		"target: [serving], share: 0.1, burst_ms: 1, fixed: 1":              "fixed: needs shares",
		"target: [serving], share: 0.1, burst_ms: 1, scope: zone":           "scope:",
		"target: [serving], shares: [[0.5, 0.1], [0.2, 0.1]], burst_ms: 1":  "shares: must be",
		"target: [serving], shares: [[0, 0.1], [], [1, 0.1]], burst_ms: 1":  "shares: must be",
		"target: [serving], shares: [], burst_ms: 1":                        "shares: must be",
		"target: [controller], share: 0.1, burst_ms: 1":                     "target: a steal event acts on",
		"target: [serving], share: 0.1, burst_ms: 1, with_extra: -1":        "with_extra:",
		"target: [serving], share: 0.1, burst_ms: 1, counted: occasionally": "counted:",
	} {
		_, err := Parse([]byte("schema: 1\nname: test\nduration_s: 9\nevents: [{at_s: 0, kind: steal, " + fields + "}]"))
		if err == nil || !strings.Contains(err.Error(), "line 4: events[0]."+want) {
			t.Errorf("%s: %v", fields, err)
		}
	}
}
