package fanout

import (
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/cells"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// spread follows the leader's plans for the clients that name no cell.
func (r *Relay) spread(now mono.Time, g *ebbv1.RelayGrant) {
	r.loads.Limit(float64(g.GetMeanLoad()))
	if restricted := r.layout.Restrict(r.delegation.GetZones()); !r.layout.Follow(g) && !restricted {
		return
	}
	r.layout.Balance(now, r.placedClients())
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
	if p.placed == nil {
		return
	}
	if cell, ok := r.layout.Place(p.placed); ok && p.reader.Enter(cell) {
		p.moved = true
	}
}

// describeClients tells the leader where the relay's clients are, and what they ask for.
func (r *Relay) describeClients(req *ebbv1.RelayRequest) {
	req.Zone, req.Zones = r.cfg.Zone, r.layout.Demand(r.placedClients())
	if len(req.Zones) > 0 && req.Zones[0].Zone == "" {
		req.Demand, req.Zones[0].Demand = req.Zones[0].Demand, nil
	}
	for _, p := range r.clients {
		if i := slices.IndexFunc(req.Zones, func(d *ebbv1.ZoneDemand) bool { return d.Zone == p.zone }); i >= 0 {
			req.Zones[i].Clients++
		} else if len(req.Zones) < 2*cells.MaxZones {
			req.Zones = append(req.Zones, &ebbv1.ZoneDemand{Zone: p.zone, Clients: 1})
		}
	}
}

// Worked takes the work that the relay's dispatcher has done for a cell since the last call, which must be within a second.
// It reports whether the relay has too many cells to keep this one.
func (r *Relay) Worked(now mono.Time, cell string, work time.Duration) (full bool) {
	return r.loads.Note(now, cell, work)
}

func (r *Relay) describeLoad(now mono.Time, req *ebbv1.RelayRequest) {
	for cell, load := range r.loads.Measure(now) {
		req.Load += float32(load)
		zone, _, formed := cells.Parse(cell)
		if i := slices.IndexFunc(req.Zones, func(d *ebbv1.ZoneDemand) bool { return d.Zone == zone }); formed && i >= 0 {
			req.Zones[i].Load += float32(load)
		}
	}
}

// isFar reports whether a peer and the relay state different zones.
func (r *Relay) isFar(p *Peer) bool { return p.zone != r.cfg.Zone && p.zone != "" && r.cfg.Zone != "" }
