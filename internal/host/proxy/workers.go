package proxy

import (
	"math"
	"slices"
	"time"
)

const (
	// A connection shares its worker if its calls take queuedBy times as long as the quickest connection's, or as calls
	// that have the backend to themselves. That must show over leastCalls calls, by sureBy standard errors.
	queuedBy, sureBy, leastCalls = 1.1, 3, 5
	// timesMemory is about how many calls a mean is taken from.
	timesMemory = 200
	// redialGap bounds the cost to a backend that is slower under load for another reason, such as batching.
	redialGap = 200 * time.Millisecond
)

// spread places calls on connections, and tells from their times when two connections lead to the same worker process.
//
// The kernel gives each new connection to a random one of the processes that share a port. A connection
// whose calls queue behind others is replaced, and the rest are kept. So in the end each has a worker of its own.
// It is not safe for concurrent use.
type spread struct {
	lines    []line
	next     int
	inFlight int
	redialed time.Time
	alone    times // of the calls that began with no other in flight
}

type line struct {
	inFlight int
	times
}

// times has the moments of the logarithms of some calls' times.
type times struct{ n, mean, variance float64 }

func (t *times) add(took time.Duration) {
	x := math.Log(took.Seconds())
	off := x - t.mean
	t.n = min(t.n+1, timesMemory)
	t.mean += off / t.n
	t.variance += (off*(x-t.mean) - t.variance) / t.n
}

func (t times) slowerThan(u times) bool {
	return min(t.n, u.n) >= leastCalls && t.mean-u.mean > math.Log(queuedBy)+sureBy*math.Sqrt(t.variance/(t.n-1)+u.variance/(u.n-1))
}

// begin picks the next of the least busy connections, and reports whether other calls are in flight.
func (s *spread) begin() (conn int, beside bool) {
	conn = s.next
	for i := range s.lines {
		if i = (s.next + i) % len(s.lines); s.lines[i].inFlight < s.lines[conn].inFlight {
			conn = i
		}
	}
	s.next = (conn + 1) % len(s.lines)
	s.lines[conn].inFlight++
	s.inFlight++
	return conn, s.inFlight > 1
}

// end takes the time of a call, or zero if that says nothing. It reports whether to replace the connection now.
func (s *spread) end(now time.Time, conn int, beside bool, took time.Duration) (redial bool) {
	l := &s.lines[conn]
	l.inFlight--
	if s.inFlight--; took <= 0 {
		return false
	}
	if l.add(took); !beside {
		s.alone.add(took)
	}
	if l.inFlight > 0 || now.Sub(s.redialed) < redialGap {
		return false
	}
	if redial = l.slowerThan(s.alone) || slices.ContainsFunc(s.lines, func(other line) bool { return l.slowerThan(other.times) }); redial {
		s.redialed, l.times = now, times{}
	}
	return redial
}
