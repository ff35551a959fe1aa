package agent

import (
	"errors"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client"
)

const (
	// DefaultMaxRequests take under 100 MB.
	DefaultMaxRequests = 4096
	refusalsLoggedEach = time.Minute
)

var errOverloaded = errors.New("the agent has as many requests open as its --max-requests allows")

// admit counts a request as open, unless there are too many.
func (a *Agent) admit() bool {
	if a.open.Add(1) <= int64(a.MaxRequests) {
		return true
	}
	a.open.Add(-1)
	a.refusals.Add(1)
	return false
}

// Refusals counts the requests that have come past MaxRequests.
func (a *Agent) Refusals() uint64 { return a.refusals.Load() }

// refuse answers a request, and keeps only its seat, since it still takes a place from held replies.
func (s *session) refuse(r *request) {
	s.refused[r.id] = new(r.seat)
	r.sendResult("no_agent", client.Verdict{Err: errOverloaded})
	if told, now := s.toldOfRefusal.Load(), mono.Now(); (told == 0 || now.Sub(mono.Time(told)) > refusalsLoggedEach) && s.toldOfRefusal.CompareAndSwap(told, int64(now)) {
		go s.log.Warn("requests get baseline", "error", errOverloaded, "limit", s.MaxRequests)
	}
}
