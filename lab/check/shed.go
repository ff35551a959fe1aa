package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/scenario"
)

// readShed times how long each client went on using each replica after its
// notice, death or stall. One that never stopped counts until the event's end.
func (p *pair) readShed(rows raw.Rows[raw.GateChange], fired firings) (map[occurrence][]time.Duration, error) {
	changes := map[int][]raw.GateChange{}
	err := rows.Each(func(c *raw.GateChange) { changes[c.Host] = append(changes[c.Host], *c) })
	for _, ofHost := range changes {
		slices.SortStableFunc(ofHost, func(a, b raw.GateChange) int { return cmp.Compare(a.At, b.At) })
	}
	shed := map[occurrence][]time.Duration{}
	for i := range p.timeline {
		o := &p.timeline[i]
		for n, host := range o.On.Hosts {
			if o.Kind.Stops() && p.fleet.Hosts[host].Pool == scenario.Opportunistic {
				from := fired.first(o, o.Reaches(n, len(o.On.Hosts)), func(f *raw.Firing) bool { return f.Host == host && !f.Ends })
				until := fired.first(o, o.End, func(f *raw.Firing) bool { return f.Host == host && f.Ends })
				shed[nameOf(o)] = append(shed[nameOf(o)], timesToStop(p.ofLiveRelays(changes[host], o), from, until)...)
			}
		}
	}
	return shed, err
}

// ofLiveRelays leaves out the relays that are lost with their zone, or by a pick, when an occurrence starts. They send nothing.
func (p *pair) ofLiveRelays(changes []raw.GateChange, o *scenario.Occurrence) []raw.GateChange {
	var lost []scenario.Server
	for i := range p.timeline {
		if other := &p.timeline[i]; other.Kind.Stops() && other.Active(o.Start) {
			lost = append(lost, other.On.Servers...)
		}
	}
	return slices.DeleteFunc(slices.Clone(changes), func(c raw.GateChange) bool {
		return slices.Contains(lost, scenario.Server{Role: scenario.Relay, Number: c.Client})
	})
}

func timesToStop(changes []raw.GateChange, from, until time.Duration) (times []time.Duration) {
	using := map[int]bool{}
	for _, c := range changes {
		switch {
		case c.At < from && c.Usable:
			using[c.Client] = true
		case c.At < until && !c.Usable && using[c.Client]:
			delete(using, c.Client)
			if c.At >= from {
				times = append(times, c.At-from)
			}
		}
	}
	return append(times, slices.Repeat([]time.Duration{max(until-from, 0)}, len(using))...)
}
