package main

import (
	"fmt"
	"slices"
	"time"
)

const (
	takeoverLimit = 2 * time.Second
	// A process counts as in contact while no gap between its contacts is longer than lostAfter.
	// A relay is lost once its beacon has been silent for as long.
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

// takeover: a client that loses a relay, and so perhaps its dispatcher, is enhanced again within 2 s.
// That is owed only while it and a replica can reach the controllers another way, and there is no stop.
func (l limits) takeover(h history) finding {
	f := finding{promise: "takeover"}
	stops := all(h, func(p *process) []span { return p.stops })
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
		for _, lost := range p.losses {
			owed := span{lost, lost.add(takeoverLimit)}
			// A stop is noted only once it is confirmed, and work ends before that.
			stopped := slices.ContainsFunc(stops, span{lost, owed.To.add(decayLimit)}.overlaps)
			if !busyBefore(enhanced, lost) || stopped || !p.inContact(owed) || !slices.ContainsFunc(replicas, func(r *process) bool { return r.inContact(owed) }) {
				continue
			}
			f.trials++
			// The relay may have lived until the next ping.
			if again := between(enhanced, span{lost.add(2 * pingEvery), owed.To.add(l.Grace)}); len(again) > 0 {
				slowest = max(slowest, again[0].sub(lost))
			} else {
				f.breach("%s lost a relay at %v, and had no enhanced reply in the next %v", p.name, lost, takeoverLimit)
			}
		}
	}
	f.evidence = fmt.Sprintf("a busy client lost a relay, and had another, %d times; it was enhanced again within %.2f s", f.trials, slowest.Seconds())
	return f
}
