package rig

import (
	"time"

	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/scenario"
)

// schedule keeps many machines in step without their talking to each other: each
// phase of each run has a fixed time, with room for the fleet's size.
type schedule struct {
	// Nodes start at setUp and load at start. Records have until settled to be
	// acknowledged, and are then read back until end.
	setUp, start, settled, end time.Time
}

// newSchedule gives the times of one half of a pair, after all the runs before it.
func (o *Options) newSchedule(pair, half int, f *scenario.Fleet) *schedule {
	const hostsStartedPerS, recordsReadPerS = 300, 400_000
	const toTearDown = 2 * time.Second
	duration := f.Scenario.DurationS
	toStart := (5 + scenario.Seconds(len(f.Hosts))/hostsStartedPerS).Duration()
	toSettled := toStart + (duration + 5).Duration() + f.Scenario.Service.TimeoutMs.Duration()
	at := o.Machines.Start
	for n := 2 * o.firstPair; ; n++ {
		toEnd := toSettled + 3*time.Second
		if o.arms(n / 2)[n%2] == raw.Treated || o.Interleave { // No other arm records outcomes.
			toEnd += (duration * scenario.Seconds(f.PeakRPS) / recordsReadPerS).Duration()
		}
		if n == 2*pair+half {
			return &schedule{at, at.Add(toStart), at.Add(toSettled), at.Add(toEnd)}
		}
		at = at.Add(toEnd + toTearDown)
	}
}
