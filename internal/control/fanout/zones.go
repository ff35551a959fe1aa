package fanout

import (
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/control/cells"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// place is where a client's extra work runs: in the cell that it names, or in the zone of its formed cell.
func (p *Peer) place() cells.Place {
	if p.placed == nil {
		return cells.Place{Zone: p.zone, Cell: p.reader.Cell}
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
