package rig

import (
	"time"

	"github.com/lanternfeed/ebb/lab/scenario"
)

// schedule keeps many machines in step without their talking to each other: each
// phase of each run has a fixed time, with room for the fleet's size.
type schedule struct {
	// Nodes start at setUp and load at start. Records have until settled to be
	// acknowledged, and are then read back until end.
	setUp, start, settled, end time.Time
}

// newSchedule gives the times of the n'th run from the first.
func newSchedule(first time.Time, n int, f *scenario.Fleet) *schedule {
	const hostsStartedPerS, recordsReadPerS = 300, 400_000
	duration := f.Scenario.DurationS
	toStart := (5 + scenario.Seconds(len(f.Hosts))/hostsStartedPerS).Duration()
	toSettled := toStart + (duration + 5).Duration() + f.Scenario.Service.TimeoutMs.Duration()
	toEnd := toSettled + (3 + duration*scenario.Seconds(f.PeakRPS)/recordsReadPerS).Duration()
	const toTearDown = 2 * time.Second
	at := first.Add(time.Duration(n) * (toEnd + toTearDown))
	return &schedule{at, at.Add(toStart), at.Add(toSettled), at.Add(toEnd)}
}
