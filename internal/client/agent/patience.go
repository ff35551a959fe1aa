package agent

import (
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client"
)

const (
	// An endpoint's requests may wait mostPatience for a first answer, until it has had no plan for patienceLasts.
	mostPatience, patienceLasts = 5 * time.Millisecond, 5 * time.Second
	mostEndpoints               = 4096
)

// patience is how long a request whose baseline ends before the agent has answered may wait for that answer.
// With none, a baseline that is quicker than a round trip would never get a plan. With some for every request,
// those that get no plan would pay for the trip. The zero value is ready, and safe for concurrent use.
type patience struct {
	mu        sync.Mutex
	endpoints map[string]grant
}

type grant struct {
	wait  time.Duration
	until mono.Time
}

// held notes a hold, which the wait must not be longer than.
func (p *patience) held(now mono.Time, endpoint string, h client.Hold) {
	g := grant{min(mostPatience, h.Cutoff), now.Add(patienceLasts)}
	if h.MaxWait > 0 {
		g.wait = min(g.wait, h.MaxWait)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.endpoints == nil || len(p.endpoints) == mostEndpoints {
		p.endpoints = map[string]grant{}
	}
	p.endpoints[endpoint] = g
}

func (p *patience) of(now mono.Time, endpoint string) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if g := p.endpoints[endpoint]; now < g.until {
		return g.wait
	}
	return 0
}
