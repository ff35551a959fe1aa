package main

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/scenario"
)

// never is the time of a machine that did not finish a phase.
const never = time.Duration(math.MaxInt64)

// phase is something that every cell's machine has to do, from one time on.
type phase struct {
	name  string
	start time.Duration
	// finishes has the quickest first.
	finishes []finish
}

type finish struct {
	took    time.Duration
	machine *machine
	// relay is the machine of the dispatcher that it waited for, if that is known.
	relay *machine
}

func (p phase) at(share float64) time.Duration { return p.finishes[rank(len(p.finishes), share)].took }

// rank is the position, among n in order, of the one by which a share of them have been counted.
func rank(n int, share float64) int { return max(0, int(math.Ceil(share*float64(n)))-1) }

func (r *run) phases() (all []phase) {
	add := func(name string, start time.Duration, of func(*machine) finish) {
		p := phase{name: name, start: start}
		for _, m := range r.withRole("cell") {
			f := of(m)
			f.machine = m
			p.finishes = append(p.finishes, f)
		}
		slices.SortStableFunc(p.finishes, func(a, b finish) int { return cmp.Compare(a.took, b.took) })
		all = append(all, p)
	}
	warm, calm := r.fleet.Scenario.WarmupS.Duration(), r.duration()
	for _, o := range r.timeline {
		calm = min(calm, o.Start)
	}
	add("Start extra work", 0, func(m *machine) finish { return finish{took: timeToRamp(m.requests[raw.Treated], warm, calm)} })
	for i := range r.timeline {
		switch o := &r.timeline[i]; {
		case o.Kind == scenario.Reclaim:
			add(fmt.Sprintf("Drop replicas (%s)", o.How), o.Start, func(m *machine) finish { return r.lastReplica(m, o, false) })
			add(fmt.Sprintf("Use them again (%s)", o.How), o.End, func(m *machine) finish { return r.lastReplica(m, o, true) })
		case o.Kind == scenario.Crash && o.Start != all[len(all)-1].start:
			add("Enhance again after a crash", o.Start, func(m *machine) finish {
				return finish{took: longestGap(m.requests[raw.Treated], o.Start, r.duration())}
			})
		}
	}
	add("Last reply", r.duration(), func(m *machine) (f finish) {
		for _, q := range m.requests[raw.Treated] {
			f.took = max(f.took, q.at+q.latency-r.duration())
		}
		return f
	})
	add("Last record", r.duration(), func(m *machine) finish { return finish{took: max(0, m.lastRecord-r.duration())} })
	return all
}

// lastReplica finds the machine's replica that its dispatcher took longest to drop after the
// event reached it, or to use again after the event's end.
func (r *run) lastReplica(m *machine, o *scenario.Occurrence, returning bool) (last finish) {
	for _, f := range m.firings {
		if f.Event != o.Index || f.Round != o.Round || f.Ends != returning {
			continue
		}
		took, relay := timeToChange(r.changes[f.Host], f.At, returning)
		if took >= last.took {
			last = finish{took: took, relay: r.relays[relay]}
		}
	}
	return last
}

// timeToChange is how long after from a replica was first as usable as wanted, and at which relay.
func timeToChange(changes []raw.GateChange, from time.Duration, usable bool) (took time.Duration, relay int) {
	now := raw.GateChange{Client: -1}
	for _, c := range changes {
		if c.At > from && now.Usable == usable {
			break
		}
		now = c
	}
	if now.Usable != usable {
		return never, now.Client
	}
	return max(0, now.At-from), now.Client
}

// timeToRamp is the end of the first second with nine tenths of the enhanced replies of a second between warm and calm.
func timeToRamp(requests []request, warm, calm time.Duration) time.Duration {
	bySecond, steady := map[time.Duration]float64{}, 0.0
	for _, q := range requests {
		if q.enhanced && q.at < calm {
			bySecond[q.at.Truncate(time.Second)]++
			if q.at >= warm {
				steady += 1 / (calm - warm).Seconds()
			}
		}
	}
	for at := time.Duration(0); at < calm && steady > 0; at += time.Second {
		if bySecond[at] >= 0.9*steady {
			return at + time.Second
		}
	}
	return never
}

// longestGap is the longest time between from and to in which no request was sent that came back enhanced.
func longestGap(requests []request, from, to time.Duration) (gap time.Duration) {
	times := []time.Duration{from, to}
	for _, q := range requests {
		if q.enhanced && q.at > from && q.at < to {
			times = append(times, q.at)
		}
	}
	slices.Sort(times)
	for i, at := range times[1:] {
		gap = max(gap, at-times[i])
	}
	return gap
}
