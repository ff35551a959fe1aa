package twin

import (
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

const (
	// Baseline's use of CPU is taken over spans of paceSpan, and about paceSpans of those are remembered.
	paceSpan, paceSpans = 32 * time.Millisecond, 100
	// Calls that arrive at random make that use vary by their mean square. That is about callSpread times their mean, squared.
	callSpread                = 1.3
	shortestCall, longestCall = 200 * time.Microsecond, 100 * time.Millisecond
)

// Pace reckons how long baseline's calls are from how unevenly it uses the CPU, since none of them is seen.
// The dispatcher needs that to know how long baseline may keep a job waiting.
type Pace struct {
	at   mono.Time
	used time.Duration
	// Decaying sums, in seconds.
	span, busy, squares float64
	// call is the mean length of one, and calls how many there have been.
	call, calls float64
}

// Observe takes baseline's core-time so far.
func (p *Pace) Observe(now mono.Time, used time.Duration) {
	if now.Sub(p.at) < paceSpan {
		return
	}
	const keep = 1 - 1.0/paceSpans
	span, busy := now.Sub(p.at).Seconds(), (used - p.used).Seconds()
	p.at, p.used, p.span, p.busy = now, used, keep*p.span+span, keep*p.busy+busy
	off := busy - span*p.busy/p.span
	p.squares = keep*p.squares + off*off
	if busy > 0 {
		p.call = min(max(p.squares/p.busy/callSpread, shortestCall.Seconds()), longestCall.Seconds())
		p.calls += busy / p.call
	}
}

// tail is about how long baseline's slowest calls take on this host, with their wait behind others.
func (p *Pace) tail(cores int) time.Duration {
	const meanCalls, leastIdle = 3, 0.05
	idle := max(float64(cores)-p.Cores(), leastIdle)
	return time.Duration(meanCalls * p.call * (1 + p.Cores()/float64(cores)/idle) * float64(time.Second))
}

// Cores is how many baseline has kept busy lately.
func (p *Pace) Cores() float64 { return p.busy / max(p.span, 1e-9) }

// Calls is how many baseline is reckoned to have served.
func (p *Pace) Calls() int64 { return int64(p.calls) }
