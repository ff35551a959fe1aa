package raw

import (
	"math"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/lab/scenario"
)

// Call is one of the calls that baseline made for a slow request. See Slowest.
type Call struct {
	Request uint64
	Stage   scenario.Stage
	Host    int
	// The client sent it, the host saw it, gave it a core and finished it, and the client had the answer.
	// These count from the request's scheduled send. A call that failed has only the first and the last.
	Sent, Seen, Began, Done, Back time.Duration
	// CPU is its time on the core.
	CPU time.Duration
}

// Calls is the table of Call.
var Calls = &Table[Call]{name: "calls", optional: true, columns: []column[Call]{
	unsigned("request", func(c *Call) *uint64 { return &c.Request }),
	named("stage", scenario.ParseStage, func(c *Call) *scenario.Stage { return &c.Stage }),
	integer("host", func(c *Call) *int { return &c.Host }),
	micros("sent_us", func(c *Call) *time.Duration { return &c.Sent }),
	micros("seen_us", func(c *Call) *time.Duration { return &c.Seen }),
	micros("began_us", func(c *Call) *time.Duration { return &c.Began }),
	micros("done_us", func(c *Call) *time.Duration { return &c.Done }),
	micros("back_us", func(c *Call) *time.Duration { return &c.Back }),
	micros("cpu_us", func(c *Call) *time.Duration { return &c.CPU }),
}}

const (
	// A request is among the slowest unless one in keptOneIn of those before it was clearly slower.
	keptOneIn = 10
	// Latencies from a microsecond up are counted in so many classes for each doubling.
	classesPerDoubling, doublings = 8, 32
)

// Slowest picks the requests whose calls are worth keeping: the slowest tenth or so. It remembers the whole
// run, so that it keeps all of a bad stretch. The zero value is ready, and it is safe for concurrent use.
type Slowest struct {
	mu     sync.Mutex
	counts [classesPerDoubling * doublings]int
	// Of all the requests, above are in the classes past least.
	all, above, least int
}

// Takes counts a request, and reports whether it is among the slowest.
func (s *Slowest) Takes(latency time.Duration) bool {
	class := min(int(classesPerDoubling*math.Log2(float64(max(latency.Microseconds(), 1)))), len(s.counts)-1)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.counts[class]++
	if s.all++; class > s.least {
		s.above++
	}
	for s.above*keptOneIn > s.all {
		s.least++
		s.above -= s.counts[s.least]
	}
	for s.least > 0 && (s.above+s.counts[s.least])*keptOneIn <= s.all {
		s.above += s.counts[s.least]
		s.least--
	}
	return class >= s.least
}
