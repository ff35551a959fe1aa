package cells

import (
	"cmp"
	"math"
	"slices"
)

const (
	// Gates are cut into lots until there are lotsEach for every party that wants some. A gate whose lots
	// end up with several parties is shared.
	lotsEach = 3
	// A new loan must gain leastGain of a mean core's value, beyond its margin. One that exists needs only half, and no margin.
	leastGain = 0.01
	// A party counts as needier by renewalEdge while it has loans to renew, so that chance does not pass them to another.
	renewalEdge = 1.15
)

// lot is a replica, or a part of its cores.
type lot struct {
	*replica
	cores float64
	gone  bool // from the party that lists it
	// held is what each of its cores is worth to the party that has it on loan now.
	held float64
}

// party is a zone among zones, or a place among those of one zone. It may lend or borrow, but not both.
type party struct {
	Place
	wanted, cores float64
	lots          []*lot

	lends, borrows, content bool
	// loss is what lending its next lot would cost it, or the lot's present holder, for each core.
	loss float64
	// held is the lots that it has on loan now and has yet to renew.
	held []*heldLots
}

type heldLots struct {
	from *party
	lots []*lot
}

func (p *party) take(r *replica, cores float64) {
	p.lots, p.cores = append(p.lots, &lot{replica: r, cores: cores}), p.cores+cores
}

// last drops the lots at the end that have gone, and returns the last of the others, or nil.
func last(lots *[]*lot) *lot {
	for ; len(*lots) > 0; *lots = (*lots)[:len(*lots)-1] {
		if l := (*lots)[len(*lots)-1]; !l.gone {
			return l
		}
	}
	return nil
}

// dealer lends lots from the parties that value them least to those that value them most. It starts from
// everything being at home, and favors the loans that exist. So it needs no memory, and a new leader deals alike.
type dealer struct {
	*Need
	parties []*party
	// margin is how many times the lender's loss a new loan must gain.
	margin float64
	// holder returns the party that has a replica which serves a place, or nil.
	holder func(Place) *party
}

func (d *dealer) deal() {
	if len(d.parties) < 2 {
		return
	}
	size := d.cutLots()
	d.findLoans()
	for to := d.neediest(size); to != nil; to = d.neediest(size) {
		from, l := d.bestLoan(to)
		if to.content = l == nil; to.content {
			continue
		}
		l.gone, from.cores, from.lends, to.borrows = true, from.cores-l.cores, true, true
		to.take(l.replica, l.cores)
		d.quote(from)
	}
}

// cutLots returns the mean size of a lot.
func (d *dealer) cutLots() float64 {
	var cores, wanting, lots float64
	for _, p := range d.parties {
		if cores += p.cores; p.wanted > 0 {
			wanting++
		}
	}
	for _, p := range d.parties {
		whole := p.lots
		p.lots, p.cores = nil, 0
		for _, l := range whole {
			pieces := min(max(math.Ceil(l.cores/cores*lotsEach*wanting-1e-9), 1), MaxDispatchers)
			for range int(pieces) {
				p.take(l.replica, l.cores/pieces)
			}
			lots += pieces
		}
	}
	return cores / max(lots, 1)
}

// findLoans notes who holds each lot now. Those that are worth most on loan go to the front, so that new loans are made of others.
func (d *dealer) findLoans() {
	borrowed := map[*party]float64{}
	for _, from := range d.parties {
		for _, l := range from.lots {
			for _, at := range l.serves {
				to := d.holder(at)
				if to == nil || to == from {
					continue
				}
				if len(to.held) == 0 || to.held[len(to.held)-1].from != from {
					to.held = append(to.held, &heldLots{from: from})
				}
				h := to.held[len(to.held)-1]
				h.lots, borrowed[to] = append(h.lots, l), borrowed[to]+l.cores/float64(len(l.serves))
			}
		}
	}
	for _, to := range d.parties {
		now := &party{wanted: to.wanted, cores: to.cores + borrowed[to]}
		for _, h := range to.held {
			kept, cost := d.terms(Route{h.from.Zone, to.Zone})
			for _, l := range h.lots {
				l.held = max(l.held, kept*d.slope(now, -l.cores)-cost)
			}
		}
	}
	for _, p := range d.parties {
		slices.SortStableFunc(p.lots, func(a, b *lot) int { return cmp.Compare(b.held, a.held) })
		d.quote(p)
	}
}

func (d *dealer) quote(p *party) {
	if l := last(&p.lots); l != nil {
		p.loss = max(d.slope(p, -l.cores), l.held)
	}
}

// slope is what each of so many more cores, or fewer, is worth to a party.
func (d *dealer) slope(p *party, cores float64) float64 {
	return (d.Values.of(p.cores+cores, p.wanted) - d.Values.of(p.cores, p.wanted)) / cores
}

// neediest returns the party that would have the least of what it wants with one more lot, of those that may still borrow.
func (d *dealer) neediest(size float64) (neediest *party) {
	var most float64
	for _, p := range d.parties {
		need := p.wanted / (p.cores + size)
		if len(p.held) > 0 {
			need *= renewalEdge
		}
		if need > most && !p.lends && !p.content {
			neediest, most = p, need
		}
	}
	return neediest
}

// bestLoan returns the lot whose loan to a party gains most, or nil if none is worth making.
func (d *dealer) bestLoan(to *party) (lender *party, best *lot) {
	var most float64
	consider := func(from *party, l *lot, bar float64) {
		kept, cost := d.terms(Route{from.Zone, to.Zone})
		if gain := kept*d.slope(to, l.cores) - cost - bar; gain > most {
			lender, best, most = from, l, gain
		}
	}
	for _, h := range to.held {
		if l := last(&h.lots); l != nil && !h.from.borrows {
			consider(h.from, l, d.slope(h.from, -l.cores)+leastGain/2)
		}
	}
	// Of each zone's parties, which are next to each other, only the one that would lose least is asked.
	var cheapest *party
	for i, p := range d.parties {
		if p != to && !p.borrows && len(p.lots) > 0 && (cheapest == nil || p.loss < cheapest.loss) {
			cheapest = p
		}
		if cheapest != nil && (i+1 == len(d.parties) || d.parties[i+1].Zone != p.Zone) {
			consider(cheapest, last(&cheapest.lots), d.margin*cheapest.loss+leastGain)
			cheapest = nil
		}
	}
	to.held = slices.DeleteFunc(to.held, func(h *heldLots) bool { return len(h.lots) == 0 || len(h.lots) == 1 && h.lots[0] == best })
	return lender, best
}
