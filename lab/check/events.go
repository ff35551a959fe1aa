package check

import (
	"time"

	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/scenario"
)

const (
	// recovered is the share of its settled level at which harvest is back.
	recovered = 0.9
	// settleLength is the length of the stretch that gives the settled level.
	settleLength = 5 * time.Second
)

func (j *Judge) reportEvents(r *report.Report, tests []*pooled) {
	r.ShedMs, r.RecoverS, r.Events = worst(), worst(), []report.Event{}
	timeline := j.pairs[0].timeline
	for i := range timeline {
		o := &timeline[i]
		e := report.Event{
			Index: o.Index, Kind: string(o.Kind), What: o.Describe(), StartS: o.Start.Seconds(), EndS: o.End.Seconds(),
			P99Ratio: worst(), ShedMs: worst(), RecoverS: worst(),
		}
		for _, t := range tests {
			if t.kind >= eventStart && t.occurrence == nameOf(o) {
				e.P99Ratio = worst(e.P99Ratio, t.gates[0].Ratio)
			}
		}
		var shed []time.Duration
		for _, p := range j.pairs {
			shed = append(shed, p.shed[nameOf(o)]...)
		}
		if len(shed) > 0 {
			e.ShedMs = report.Number(percentile(shed, 99).Seconds() * 1e3)
		}
		if o.Kind.Stops() && len(o.On.Hosts) > 0 {
			e.RecoverS = j.recovery(o)
		}
		r.Events, r.ShedMs, r.RecoverS = append(r.Events, e), worst(r.ShedMs, e.ShedMs), worst(r.RecoverS, e.RecoverS)
	}
}

// recovery is the time from o's end to the middle of the first second in which
// harvest is back, or to the end of the run if it never is.
//
// The settled level is the greater of those just before the event and just before
// the next one. The later alone would let a slow recovery set its own mark.
func (j *Judge) recovery(o *scenario.Occurrence) report.Number {
	first := j.pairs[0]
	runEnd := first.fleet.Scenario.DurationS.Duration()
	next, began := runEnd, o.Start
	for _, other := range first.timeline {
		if other.Index == o.Index {
			began = min(began, other.Start)
		}
		if other.Start > o.End {
			next = min(next, other.Start)
		}
	}
	left := runEnd - o.End
	harvest := func(from, to time.Duration) report.Number { return j.harvestSinceEnd(nameOf(o), from-o.End, to-o.End) }
	settled := worst(harvest(began-settleLength, began), harvest(max(o.End, next-settleLength), next))
	if left < time.Second || !(settled > 0) {
		return worst()
	}
	for t := time.Duration(0); t+time.Second/2 <= left; t += stepLength {
		if harvest(o.End+max(0, t-time.Second/2), o.End+t+time.Second/2) >= recovered*settled {
			return report.Number(t.Seconds())
		}
	}
	return report.Number(left.Seconds())
}

// harvestSinceEnd pools the pairs, each lined up on its own end of an occurrence.
func (j *Judge) harvestSinceEnd(name occurrence, from, to time.Duration) report.Number {
	var sum tally
	for _, p := range j.pairs {
		for i := range p.timeline {
			if o := &p.timeline[i]; nameOf(o) == name {
				sum.add(new(p.during(o.End+from, o.End+to)))
			}
		}
	}
	return sum.harvest(scenario.Baseline)
}
