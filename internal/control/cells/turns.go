package cells

import (
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// relayGone is four missed rounds.
	relayGone = time.Second
	// settleFor is how long nobody has a turn after a relay comes or goes. Until its
	// clients have reported elsewhere, the sums would count them twice or not at all.
	settleFor = 3 * time.Second
)

type relay struct {
	id      uint64
	heard   mono.Time
	demand  []float32
	clients int
}

// Turns sums the relays' demand by cell, and lets one relay at a time act on it. If all
// did, each would correct the same gap. The zero value is ready for use.
type Turns struct {
	queue   []*relay // the first has the turn, or is next
	begun   bool
	settled mono.Time
}

// Plan takes in a relay's request, and returns what to tell it of the cells, or nil if
// there are none. A turn ends with the relay's next request, which shows what it did.
func (t *Turns) Plan(now mono.Time, req *ebbv1.RelayRequest, capacity []float32) *ebbv1.CellPlan {
	r := t.hear(now, req)
	if len(capacity) == 0 {
		return nil
	}
	plan := &ebbv1.CellPlan{Capacity: capacity}
	if t.queue[0] != r {
		return plan
	}
	if t.begun {
		t.queue, t.begun = append(t.queue[1:], r), false
		return plan
	}
	if now < t.settled || slices.ContainsFunc(t.queue, func(r *relay) bool { return len(r.demand) != len(capacity) }) {
		return plan
	}
	t.begun, plan.OthersDemand = true, make([]float32, len(capacity))
	for _, other := range t.queue[1:] {
		for cell, rate := range other.demand {
			plan.OthersDemand[cell] += rate
		}
	}
	return plan
}

// Clients is how many the relays have between them.
func (t *Turns) Clients() (n int) {
	for _, r := range t.queue {
		n += r.clients
	}
	return n
}

func (t *Turns) hear(now mono.Time, req *ebbv1.RelayRequest) *relay {
	gone := func(r *relay) bool { return now.Sub(r.heard) > relayGone }
	if slices.ContainsFunc(t.queue, gone) {
		t.queue, t.begun, t.settled = slices.DeleteFunc(t.queue, gone), false, now.Add(settleFor)
	}
	i := slices.IndexFunc(t.queue, func(r *relay) bool { return r.id == req.GetRelay() })
	if i < 0 {
		i, t.queue, t.settled = len(t.queue), append(t.queue, &relay{id: req.GetRelay()}), now.Add(settleFor)
	}
	r := t.queue[i]
	r.heard, r.demand, r.clients = now, req.GetDemand(), int(req.GetClients())
	return r
}
