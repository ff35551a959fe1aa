package front

import (
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/host/ration"
)

// reconnects rations the waits of baseline on HTTP/1 connections that replace those which holds
// have closed, as the proxy rations waits for a slot. It is safe for concurrent use.
type reconnects struct {
	ration ration.Crowding

	mu     sync.Mutex
	owed   int           // connections that holds have closed, and no new one has replaced
	last   time.Time     // of such a close
	held   time.Duration // how long the request of that hold took
	routes map[*route]*routePace
}

// routePace is what is known of one route's calls, or of all those that are on none.
type routePace struct {
	ration.Pace
	// reused says that a call has come on a used connection. Until one has, each would have dialled anyway.
	reused bool
}

// arrival is how a request came by its connection to the backend.
type arrival int

const (
	reused      arrival = iota
	dialled             // of the caller's own accord
	reconnected         // perhaps because a hold closed the last one
	turnedAway          // reconnected, and found the listen queue full, as the backend's other clients would
)

// caused notes that a hold has closed a connection which its caller may have wanted, and how long its request took.
func (r *reconnects) caused(now time.Time, took time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.owed, r.last, r.held = r.owed+1, now, took
}

// opened notes a new connection. Nothing shows whose replacement it is, so all that follow a close closely are taken for one.
func (r *reconnects) opened(now time.Time, queued bool) arrival {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.owed == 0 && now.Sub(r.last) >= settleTime {
		return dialled
	}
	if r.owed = max(r.owed-1, 0); queued {
		return turnedAway
	}
	return reconnected
}

// answered notes how long baseline took to begin an answer. on is nil off the routes.
func (r *reconnects) answered(now time.Time, on *route, how arrival, took time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	pace := r.routes[on]
	if pace == nil {
		pace = new(routePace)
		r.routes[on] = pace
	}
	pace.reused = pace.reused || how == reused
	cost := pace.Judge(took, pace.reused && how >= reconnected)
	switch {
	case pace.reused && how == turnedAway:
		cost = ration.CallsPerWait
	case took <= r.held: // The cutoff allows as much.
		cost = min(cost, 0)
	}
	r.ration.Ended(now, cost)
}
