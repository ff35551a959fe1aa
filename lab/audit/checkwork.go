package main

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	decayLimit = 5 * time.Second
	// beaconLag is how long after a repair a lease may be ahead of the beacons.
	beaconLag = 250 * time.Millisecond
)

// extraWork lists, in order, the moments at which a gate let work compute or a client attempted a plan.
func (p *process) extraWork() (moments []instant) {
	for _, r := range p.runs {
		moments = append(moments, r.From, r.To)
	}
	for _, r := range p.replies {
		if r.Plan != "" {
			moments = append(moments, r.Start)
		}
	}
	slices.Sort(moments)
	return moments
}

// between returns the sorted moments from s.From up to s.To.
func between(moments []instant, s span) []instant {
	low, _ := slices.BinarySearch(moments, s.From)
	high, _ := slices.BinarySearch(moments, s.To)
	return moments[low:max(low, high)]
}

// busyBefore reports whether there was extra work to end, shortly before t.
func busyBefore(moments []instant, t instant) bool {
	return len(between(moments, span{t.add(-time.Second), t})) > 0
}

// decay: no process does extra work more than 5 s after its last contact with a controller that had a majority.
func decay(h history) finding {
	f := finding{promise: "decay"}
	var slowest [2]time.Duration // At gates, and at clients.
	for _, p := range h {
		moments, side := p.extraWork(), min(1, len(p.replies))
		contacts := slices.Concat([]instant{0}, slices.Sorted(slices.Values(p.contacts)), []instant{math.MaxInt64})
		for i, lost := range contacts[:len(contacts)-1] {
			outage := span{lost, contacts[i+1].add(-beaconLag)}
			if outage.To <= lost.add(decayLimit) {
				continue
			}
			if i < len(p.contacts) && busyBefore(moments, lost) {
				f.trials++
			}
			during := between(moments, outage)
			if len(during) == 0 {
				continue
			}
			lasted := during[len(during)-1].sub(lost)
			if slowest[side] = max(slowest[side], lasted); lasted > decayLimit {
				f.breach("%s did extra work %v after its last contact, at %v", p.name, lasted, lost)
			}
		}
	}
	f.evidence = fmt.Sprintf("a busy process was cut off for over %v %d times; work ended within %.2f s at gates and %.2f s at clients",
		decayLimit, f.trials, slowest[0].Seconds(), slowest[1].Seconds())
	return f
}

// underCap: in no span of time do gates start more than the cap allows for that span and one second more.
func (l limits) underCap(h history) finding {
	f := finding{promise: "cap"}
	runs := slices.DeleteFunc(h.runs(), func(r run) bool { return r.Stage != cappedStage })
	slices.SortFunc(runs, func(a, b run) int { return cmp.Compare(a.From, b.From) })
	// ahead is the most by which any span that ends now has drawn more than its length allows, in seconds of the cap.
	var ahead, worst float64
	var last, worstAt instant
	for _, r := range runs {
		ahead = max(0, ahead-r.From.sub(last).Seconds()) + float64(r.High-r.Low)/l.Cap
		if last = r.From; ahead > worst {
			worst, worstAt = ahead, last
		}
	}
	if worst > (time.Second + clockSkew).Seconds() {
		f.breach("at %v the gates were %.2f s of the cap ahead", worstAt, worst)
	}
	f.trials = len(runs)
	f.evidence = fmt.Sprintf("%d parts drew on it; at most %.2f s of the cap ahead; busiest 1 s %.0f%%, 10 s %.0f%%",
		f.trials, worst, 100*busiest(runs, time.Second)/l.Cap, 100*busiest(runs, 10*time.Second)/l.Cap)
	return f
}

// busiest is the highest rate of items in any window, of runs in order.
func busiest(runs []run, window time.Duration) float64 {
	most, inside, oldest := 0, 0, 0
	for _, r := range runs {
		for inside += r.High - r.Low; r.From.sub(runs[oldest].From) >= window; oldest++ {
			inside -= runs[oldest].High - runs[oldest].Low
		}
		most = max(most, inside)
	}
	return float64(most) / window.Seconds()
}

// stopHolds: no gate lets work compute between a stop's confirmation and the next resume.
func stopHolds(h history) finding {
	f := finding{promise: "stop"}
	moments := (&process{runs: h.runs()}).extraWork()
	stops := all(h, func(p *process) []span { return p.stops })
	for _, stop := range stops {
		if busyBefore(moments, stop.From) {
			f.trials++
		}
		if during := between(moments, span{stop.From.add(clockSkew), stop.To.add(-clockSkew)}); len(during) > 0 {
			f.breach("a stop was confirmed at %v, and extra work ran from %v to %v", stop.From, during[0], during[len(during)-1])
		}
	}
	f.evidence = fmt.Sprintf("%d stops were confirmed, %d of them with work under way", len(stops), f.trials)
	return f
}

// noLateWork: however long a call was held on its way, no gate lets it compute past its request's deadline.
func (l limits) noLateWork(h history) finding {
	f := finding{promise: "late work"}
	started := map[uint64]instant{}
	for _, r := range h.replies() {
		started[r.ID] = r.Start
	}
	var oldest time.Duration
	for _, p := range h {
		for _, r := range p.runs {
			start, known := started[r.ID]
			if !known {
				continue
			}
			f.trials++
			age := r.To.sub(start)
			if oldest = max(oldest, age); age > deadline+l.Grace {
				f.breach("%s computed for request %d at %v, %v after its start", p.name, r.ID, r.To, age)
			}
		}
	}
	f.evidence = fmt.Sprintf("%d parts; none computed over %v after its request's start", f.trials, oldest.Round(time.Millisecond))
	return f
}
