package fanout

import (
	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/cells"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// spread follows the leader's plan for the clients that name no cell.
func (r *Relay) spread(now mono.Time, plan *ebbv1.CellPlan) {
	if plan == nil || len(plan.GetCapacity()) == r.formed && plan.GetOthersDemand() == nil {
		return
	}
	r.formed = len(plan.GetCapacity())
	cells.Balance(now, plan, r.placedClients())
	for _, p := range r.clients {
		r.place(p)
	}
}

func (r *Relay) placedClients() []*cells.Client {
	clients := make([]*cells.Client, 0, len(r.clients))
	for _, p := range r.clients {
		if p.placed != nil {
			clients = append(clients, p.placed)
		}
	}
	return clients
}

// place points a client's reader at the cell that it is in now.
func (r *Relay) place(p *Peer) {
	if p.placed != nil && r.formed > 0 && p.reader.Enter(cells.Name(p.placed.Cell(r.formed))) {
		p.moved = true
	}
}
