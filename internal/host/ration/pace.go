package ration

import (
	"slices"
	"sync"
	"time"
)

const (
	// A call is late if it takes lateBy times as long as baseline's own p99. The promise is 1.1.
	lateBy = 1.05
	// Baseline's own p99 is that of up to MostKnown calls, among the last knownFor.
	MostKnown, knownFor = 1000, 10_000
	// The first unjudged calls need no rest, so that a few calls by hand do not bring one.
	unjudged = 20
	// leastCost is the rest, in calls, that begins to show baseline's own pace.
	leastCost = 10
	// dearest is the most that one late call costs.
	dearest = 600
)

// Pace tells from baseline's times whether it waits for extra work. Counting slots cannot, where each
// worker has its own queue or is held by a stream that has gone silent. It is safe for concurrent use.
type Pace struct {
	mu    sync.Mutex
	calls int
	// The calls that came with no extra work in the backend: in order, and their times sorted.
	known  []knownCall
	sorted []time.Duration
}

type knownCall struct {
	nth  int
	took time.Duration
}

// Judge notes a call, and returns how many must pass to make up for it. The less is known, the sooner
// a call is late, and the shorter its rest, which then shows more.
func (p *Pace) Judge(took time.Duration, besideExtra bool) (cost float64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.calls++; !besideExtra {
		at, _ := slices.BinarySearch(p.sorted, took)
		p.known, p.sorted = append(p.known, knownCall{p.calls, took}), slices.Insert(p.sorted, at, took)
	}
	if n := len(p.known); n > MostKnown || n > 0 && p.calls-p.known[0].nth >= knownFor {
		at, _ := slices.BinarySearch(p.sorted, p.known[0].took)
		p.known, p.sorted = p.known[1:], slices.Delete(p.sorted, at, at+1)
	}
	n := len(p.sorted)
	switch {
	case !besideExtra || p.calls <= unjudged:
		return 0
	case n == 0:
		return leastCost
	}
	limit := time.Duration(lateBy * float64(p.sorted[max(0, n-1-(n+99)/100)]))
	// Some calls are late by themselves. Those are not extra work's to make up for, but leave it less of the hundredth.
	inTime, _ := slices.BinarySearch(p.sorted, limit+1)
	anyway := min(float64(n-inTime)/float64(n), 0.01)
	allowed := min(max(0.01-anyway, 1.0/dearest), 1.0/CallsPerWait)
	cost = max(min(1, float64(n)/CallsPerWait)/allowed, leastCost)
	if took > limit {
		return cost * (1 - anyway)
	}
	return cost * -anyway
}
