package main

import (
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	takeoverLimit = 2 * time.Second
	// A process counts as in contact while no gap between its contacts is longer than lostAfter.
	// A relay is lost once its beacon has brought no new contact for as long.
	lostAfter = 500 * time.Millisecond
)

// inContact reports whether a process ran, and could reach a controller with a majority, throughout s.
func (p *process) inContact(s span) bool {
	last := s.From
	for _, t := range append(slices.Clone(between(slices.Sorted(slices.Values(p.contacts)), s)), s.To) {
		if t.sub(last) > lostAfter {
			return false
		}
		last = t
	}
	return !slices.ContainsFunc(p.stalls, s.overlaps)
}

func (s span) overlaps(other span) bool { return s.From < other.To && other.From < s.To }

// takeover: once a client or a gate has lost a relay, and so perhaps its dispatcher, no client goes 2 s with no enhanced reply.
// That is owed only while it and a replica can reach the controllers another way, and there is no stop.
// A relay that has lost only the controllers works on until its lease ends, so each loss is watched for that long.
func (l limits) takeover(h history) finding {
	f := finding{promise: "takeover"}
	stops := all(h, func(p *process) []span { return p.stops })
	losses := slices.Sorted(slices.Values(all(h, func(p *process) []instant { return p.losses })))
	replicas := slices.DeleteFunc(slices.Clone(h), func(p *process) bool {
		return !slices.ContainsFunc(p.runs, func(r run) bool { return r.Stage == "score" })
	})
	var slowest time.Duration
	for _, p := range h {
		var enhanced []instant
		for _, r := range p.replies {
			if r.Label == "enhanced" {
				enhanced = append(enhanced, r.Start)
			}
		}
		slices.Sort(enhanced)
		owedFrom := func(t instant) bool {
			owed := span{t, t.add(takeoverLimit)}
			// A stop is noted only once it is confirmed, and work ends before that.
			stopped := slices.ContainsFunc(stops, span{t, owed.To.add(decayLimit)}.overlaps)
			return !stopped && p.inContact(owed) && slices.ContainsFunc(replicas, func(r *process) bool { return r.inContact(owed) })
		}
		for _, lost := range losses {
			if !busyBefore(enhanced, lost) || !owedFrom(lost) {
				continue
			}
			f.trials++
			last := lost
			for _, next := range append(slices.Clip(between(enhanced, span{lost, math.MaxInt64})), math.MaxInt64) {
				if last.sub(lost) > decayLimit {
					break
				}
				if gap := min(next, last.add(time.Hour)).sub(last); gap > min(slowest, takeoverLimit) && owedFrom(last) {
					if slowest = max(slowest, gap); gap > takeoverLimit+l.Grace {
						f.breach("a relay was lost at %v, and %s had no enhanced reply for %v after %v", lost, p.name, gap, last)
					}
				}
				last = next
			}
		}
	}
	f.evidence = fmt.Sprintf("a relay was lost while a busy client had another %d times; the longest gap in enhanced replies was %.2f s", f.trials, slowest.Seconds())
	return f
}
