package fanout

import (
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/control/cells"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// locate returns the zone that a client is counted and priced in, which is the one that it states, or else that of its formed cell.
// The cell is the one that it names, or a [cells.HostName] if it is a guest in the formed cells of another zone, or of none.
func (r *Relay) locate(p *Peer) cells.Place {
	if p.placed == nil {
		return cells.Place{Zone: p.zone, Cell: p.reader.Cell}
	}
	if host := p.placed.In(); p.zone != "" && p.zone != host && r.delegation.GetLocatesGuests() {
		return cells.Place{Zone: p.zone, Cell: cells.HostName(host)}
	}
	return cells.Place{Zone: p.placed.In()}
}

// zonedTerms is the leader's encoded terms, cut for each zone when a client first needs them.
type zonedTerms struct {
	whole []byte
	zones map[string][]byte
	// others is for the zones that have no prices of their own.
	others []byte
}

func (t *zonedTerms) in(zone string) []byte {
	if t.zones == nil {
		t.cut()
	}
	if encoded, ok := t.zones[zone]; ok {
		return encoded
	}
	return t.others
}

// omits reports whether other zones have prices of their own, and this one has none. Call in first.
func (t *zonedTerms) omits(zone string) bool { return len(t.zones) > 0 && t.zones[zone] == nil }

func (t *zonedTerms) cut() {
	t.zones, t.others = map[string][]byte{}, t.whole
	terms := new(ebbv1.Terms)
	if proto.Unmarshal(t.whole, terms) != nil || len(terms.Zones) == 0 {
		return
	}
	zones := terms.Zones
	terms.Zones = nil
	t.others, _ = proto.Marshal(terms) // What has just been decoded can be encoded.
	for _, z := range zones {
		terms.Pools = z.Pools
		t.zones[z.Name], _ = proto.Marshal(terms)
	}
}
