package check

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/scenario"
)

// mostTraced bounds the slow requests that are traced in one stretch of one pair, and shownHosts those that are named.
const mostTraced, shownHosts = 5000, 3

// stretch is windows of one pair that did not hold and that overlap, with the lowest of their limits.
type stretch struct {
	pair            int
	from, to, limit time.Duration
}

// unheldStretches leaves out the whole run, unless no window of it fails.
func (j *Judge) unheldStretches(tests []*pooled) (stretches []stretch) {
	var whole []stretch
	for _, t := range tests {
		for _, gate := range t.gates {
			if !t.judged || gate.Status == report.Hold || gate.Requests == 0 {
				continue
			}
			for n, part := range t.parts {
				s := stretch{t.pairs[n], part.begins, part.ends, time.Duration(float64(gate.LimitMs) * float64(time.Millisecond))}
				if t.kind == wholeRun {
					whole = append(whole, s)
				} else {
					stretches = append(stretches, s)
				}
			}
		}
	}
	if stretches == nil {
		stretches = whole
	}
	slices.SortFunc(stretches, func(a, b stretch) int { return cmp.Or(a.pair-b.pair, cmp.Compare(a.from, b.from)) })
	var merged []stretch
	for _, s := range stretches {
		if n := len(merged) - 1; n >= 0 && merged[n].pair == s.pair && s.from < merged[n].to {
			merged[n].to, merged[n].limit = max(merged[n].to, s.to), min(merged[n].limit, s.limit)
		} else {
			merged = append(merged, s)
		}
	}
	return merged
}

// traceSlow reads the pairs again, for where the time of each stretch's slow requests went.
func (j *Judge) traceSlow(r *report.Report, pairs []raw.Pair) (err error) {
	for n, pair := range pairs {
		stretches := slices.DeleteFunc(slices.Clone(j.unheld), func(s stretch) bool { return s.pair != n })
		if len(stretches) > 0 && pair.Treated != nil {
			err = errors.Join(err, traceStretches(r, pair, j.pairs[n].fleet, stretches))
		}
	}
	return err
}

// traced is a slow request while it is read.
type traced struct {
	report.SlowRequest
	calls []raw.Call
}

func traceStretches(r *report.Report, pair raw.Pair, f *scenario.Fleet, stretches []stretch) error {
	byID, in, counts := map[uint64]*traced{}, make([][]*traced, len(stretches)), make([]int, len(stretches))
	err := pair.Treated.Requests.Each(func(row *raw.Request) {
		n := slices.IndexFunc(stretches, func(s stretch) bool { return s.from <= row.Scheduled && row.Scheduled < s.to })
		if n < 0 || row.Latency <= stretches[n].limit && row.Status == raw.OK {
			return
		}
		if counts[n]++; counts[n] <= mostTraced {
			t := &traced{SlowRequest: report.SlowRequest{
				Pair: pair.Treated.Run.Pair, ID: row.ID, Scheduled: row.Scheduled, Latency: row.Latency, Limit: stretches[n].limit,
				Failed: row.Status != raw.OK, Enhanced: row.Label == raw.Enhanced, Plan: row.Plan.String(), Reason: strings.Clone(row.Reason),
			}}
			byID[row.ID], in[n] = t, append(in[n], t)
		}
	})
	err = errors.Join(err, pair.Control.Requests.Each(func(row *raw.Request) {
		if t := byID[row.ID]; t != nil {
			t.Control = row.Latency
		}
	}), pair.Treated.Calls.Each(func(c *raw.Call) {
		if t := byID[c.Request]; t != nil && c.Host >= 0 && c.Host < len(f.Hosts) {
			t.calls = append(t.calls, *c)
		}
	}))
	for n, s := range stretches {
		if counts[n] == 0 {
			continue
		}
		slices.SortFunc(in[n], func(a, b *traced) int { return cmp.Compare(a.Scheduled, b.Scheduled) })
		for _, t := range in[n] {
			t.split(f)
			r.SlowRequests = append(r.SlowRequests, t.SlowRequest)
		}
		sum := summarizeSlow(in[n])
		sum.Pair, sum.FromS, sum.ToS, sum.Requests, sum.LimitMs = pair.Treated.Run.Pair, s.from.Seconds(), s.to.Seconds(), counts[n], millis(s.limit)
		r.Latency.Slow = append(r.Latency.Slow, sum)
	}
	return err
}

func millis(d time.Duration) report.Number { return report.Number(d.Seconds() * 1e3) }

// split follows the chain of calls that ended last, back from the reply, so that the phases add up to the latency.
func (t *traced) split(f *scenario.Fleet) {
	if len(t.calls) == 0 {
		t.Phases[report.Untraced] = t.Latency
		return
	}
	slices.SortFunc(t.calls, func(a, b raw.Call) int { return cmp.Compare(b.Back, a.Back) })
	gap, until, longest := report.Held, t.Latency, time.Duration(-1)
	for _, c := range t.calls {
		if c.Back > until && gap != report.Held {
			continue
		}
		t.Phases[gap] += until - c.Back
		if gap, until = report.InClient, c.Sent; c.Done == 0 {
			t.Phases[report.FailedCall] += c.Back - c.Sent
		} else {
			t.Phases[report.ToHost] += c.Seen - c.Sent
			t.Phases[report.Queued] += c.Began - c.Seen
			t.Phases[report.Computing] += c.CPU
			t.Phases[report.Interrupted] += c.Done - c.Began - c.CPU
			t.Phases[report.FromHost] += c.Back - c.Done
		}
		if lost := c.Back - c.Sent - c.CPU; lost > longest {
			longest, t.Host, t.Stage = lost, f.Hosts[c.Host].Name, c.Stage.String()
		}
	}
	t.Phases[report.PickedUp] = until
}

func summarizeSlow(all []*traced) report.SlowStretch {
	sum, hosts := report.SlowStretch{PhasesMs: map[string]report.Number{}, Hosts: map[string]int{}}, map[string]int{}
	each := 1 / report.Number(len(all))
	for _, t := range all {
		sum.MeanMs, sum.ControlMeanMs = sum.MeanMs+each*millis(t.Latency), sum.ControlMeanMs+each*millis(t.Control)
		for phase, took := range t.Phases {
			if took != 0 {
				sum.PhasesMs[report.Phase(phase).String()] += each * millis(took)
			}
		}
		if t.Host != "" {
			hosts[t.Host]++
		}
	}
	names := slices.SortedFunc(maps.Keys(hosts), func(a, b string) int { return cmp.Or(hosts[b]-hosts[a], strings.Compare(a, b)) })
	for _, name := range names[:min(len(names), shownHosts)] {
		sum.Hosts[name] = hosts[name]
	}
	return sum
}
