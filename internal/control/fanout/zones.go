package fanout

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/control/cells"
	"github.com/lanternfeed/ebb/internal/control/patch"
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

// zonedTerms is a service's terms as the leader has sent them, and as they are for the clients of each zone.
type zonedTerms struct {
	id    termsID
	whole patch.History[termsID]
	// zones has the fields that hold each zone's prices. It is nil until a client has needed the latest terms.
	zones    map[string][]patch.Field
	variants map[variant]*variantTerms
}

// A variant is the terms for one zone, or with zoned unset for those that have no prices of their own.
type variant struct {
	zone           string
	zoned, stopped bool
}

type variantTerms struct {
	patch.History[termsID]
	latest termsID
	// unused counts the versions since a client last needed it.
	unused int
}

// A variant is forgotten after mostUnused versions, when no patch could be made from it anyway.
const mostUnused = 16

// The numbers of Terms.pools and Terms.zones.
const poolsField, zonesField = 3, 50

func (t *zonedTerms) add(id termsID, text *patch.Text) {
	t.id, t.zones = id, nil
	t.whole.Add(id, text)
	maps.DeleteFunc(t.variants, func(_ variant, v *variantTerms) bool {
		v.latest, v.unused = termsID{}, v.unused+1
		return v.unused > mostUnused
	})
}

func (t *zonedTerms) variantFor(zone string) variant {
	if t.zones == nil {
		t.zones = map[string][]patch.Field{}
		for _, f := range t.whole.Latest().Fields() {
			if f.Number() != zonesField {
				continue
			}
			if terms := new(ebbv1.Terms); proto.Unmarshal(f.Bytes(), terms) == nil && len(terms.Zones) == 1 {
				t.zones[terms.Zones[0].Name] = patch.FieldsOf(&ebbv1.Terms{Pools: terms.Zones[0].Pools})
			}
		}
	}
	if _, zoned := t.zones[zone]; zoned {
		return variant{zone: zone, zoned: true}
	}
	return variant{}
}

// omits reports whether other zones have prices of their own, and this variant has none.
func (t *zonedTerms) omits(v variant) bool { return len(t.zones) > 0 && !v.zoned }

// as returns the versions of a variant, up to the latest.
func (t *zonedTerms) as(v variant) *patch.History[termsID] {
	own := t.variants[v]
	if own == nil {
		if own = new(variantTerms); t.variants == nil {
			t.variants = map[variant]*variantTerms{}
		}
		t.variants[v] = own
	}
	if own.unused = 0; own.latest != t.id || own.Latest() == nil {
		fields := slices.DeleteFunc(slices.Clone(t.whole.Latest().Fields()), func(f patch.Field) bool {
			return f.Number() == zonesField || v.zoned && f.Number() == poolsField
		})
		if v.zoned {
			fields = append(fields, t.zones[v.zone]...)
		}
		if v.stopped {
			fields = append(fields, patch.FieldsOf(&ebbv1.Terms{Stopped: true})...)
		}
		own.latest = t.id
		own.Add(t.id, patch.Join(fields))
	}
	return &own.History
}
