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
	routes map[*route]*routePace
}

// routePace is what is known of one route's calls, or of all those that are on none.
type routePace struct {
	ration.Pace
	// reused says that a call has come on a used connection. Until one has, each would have dialled anyway.
	reused bool
	// held is how long the last request took whose hold closed its connection, until spared calls have passed with no other.
	held   time.Duration
	spared int
}

// arrival is how a request came by its connection to the backend.
type arrival int

const (
	reused      arrival = iota
	dialled             // of the caller's own accord
	reconnected         // perhaps because a hold closed the last one
	turnedAway          // reconnected, and found the listen queue full, as the backend's other clients would
)

func arrivalOf(reconnect, queued bool) arrival {
	switch {
	case !reconnect:
		return dialled
	case queued:
		return turnedAway
	}
	return reconnected
}

// caused notes that a hold has closed a connection which its caller may have wanted, and how long its request took.
func (r *reconnects) caused(on *route, took time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	pace := r.paceLocked(on)
	pace.held, pace.spared = took, ration.CallsPerWait
}

func (r *reconnects) paceLocked(on *route) *routePace {
	if r.routes[on] == nil {
		r.routes[on] = new(routePace)
	}
	return r.routes[on]
}

// answered notes how long baseline took to begin an answer. on is nil off the routes.
func (r *reconnects) answered(now time.Time, on *route, how arrival, took time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	pace := r.paceLocked(on)
	pace.spared = max(pace.spared-1, 0)
	pace.reused = pace.reused || how == reused
	cost := pace.Judge(took, pace.reused && how >= reconnected)
	switch {
	case pace.reused && how == turnedAway:
		cost = ration.CallsPerWait
	case took <= pace.held && pace.spared > 0: // This route's cutoff allows as much.
		cost = min(cost, 0)
	}
	r.ration.Ended(now, cost)
}
