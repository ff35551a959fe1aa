package cells

import (
	"cmp"
	"slices"
)

const (
	// A party borrows about its even share of all cores in loanSteps. If a replica is far more than a step, it borrows a part, and shares it.
	// It counts as wanting at least leastShare of the mean, which bounds the number of steps.
	loanSteps, leastShare = 3, 0.01
	// A new loan must gain leastGain of a mean core's value, beyond its margin. One that exists needs only half, and no margin.
	leastGain = 0.01
	// A party counts as needier by renewalEdge while it has loans to renew, so that chance does not pass them to another.
	renewalEdge = 1.15
)

// lot is a replica, or a part of its cores.
type lot struct {
	*replica
	cores float64
	// held is what each of its cores is worth to the party that has it on loan now.
	held float64
}

// party is a zone among zones, or a place among those of one zone. It may lend or borrow, but not both.
type party struct {
	Place
	wanted, cores float64
	lots          []*lot

	// step is how many cores it would borrow at a time.
	step                    float64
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

// partOf is how many of a lot's cores the party would borrow at once.
func (p *party) partOf(l *lot) float64 {
	if l.cores > 1.5*p.step {
		return p.step
	}
	return l.cores
}

// last drops the lots at the end that have been lent, and returns the last of the others, or nil.
func last(lots *[]*lot) *lot {
	for ; len(*lots) > 0; *lots = (*lots)[:len(*lots)-1] {
		if l := (*lots)[len(*lots)-1]; l.cores > 0 {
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
	size   float64 // of the mean lot
	// holder returns the party that has a replica which serves a place, or nil.
	holder func(Place) *party
}

func (d *dealer) deal() {
	all, lots := party{}, 0
	for _, p := range d.parties {
		all.cores, all.wanted = all.cores+p.cores, all.wanted+p.wanted
		lots += len(p.lots)
	}
	if len(d.parties) < 2 || !(all.cores > 0 && all.wanted > 0) {
		return
	}
	for _, p := range d.parties {
		p.step = all.cores * max(p.wanted/all.wanted, leastShare/float64(len(d.parties))) / loanSteps
		if p.wanted > 0 {
			p.step = min(p.step, max(p.wanted, leastShare))
		}
	}
	d.size = all.cores / float64(lots)
	d.findLoans()
	for to := d.neediest(); to != nil; to = d.neediest() {
		from, l := d.bestLoan(to)
		if to.content = l == nil; to.content {
			continue
		}
		cores := to.partOf(l)
		l.cores, from.cores, from.lends, to.borrows = l.cores-cores, from.cores-cores, true, true
		to.take(l.replica, cores)
		to.held = slices.DeleteFunc(to.held, func(h *heldLots) bool { return last(&h.lots) == nil })
		d.quote(from)
	}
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
				if len(l.serves) == 1 {
					l.held = kept*d.slope(now, -to.partOf(l)) - cost
				}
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
		p.loss = max(d.slope(p, -p.partOf(l)), l.held)
	}
}

// slope is what each of so many more cores, or fewer, is worth to a party.
func (d *dealer) slope(p *party, cores float64) float64 {
	usable := d.Allowed.in(p.Zone)
	return (d.Values.of(usable*(p.cores+cores), p.wanted) - d.Values.of(usable*p.cores, p.wanted)) / cores
}

// neediest returns the party that would have the least of what it wants after one more loan, of those that may still borrow.
func (d *dealer) neediest() (neediest *party) {
	var most float64
	for _, p := range d.parties {
		need := p.wanted / (p.cores + min(p.step, d.size))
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
	consider := func(from *party, l *lot, renewed bool) {
		kept, cost := d.terms(Route{from.Zone, to.Zone})
		bar := d.slope(from, -to.partOf(l))
		if !renewed {
			bar = d.margin*max(bar, l.held) + leastGain/2
		}
		if gain := kept*d.slope(to, to.partOf(l)) - cost - bar - leastGain/2; gain > most {
			lender, best, most = from, l, gain
		}
	}
	for _, h := range to.held {
		if l := last(&h.lots); l != nil && !h.from.borrows {
			consider(h.from, l, true)
		}
	}
	// Of each zone's parties, which are next to each other, only the one that would lose least is asked.
	var cheapest *party
	for i, p := range d.parties {
		if p != to && !p.borrows && len(p.lots) > 0 && (cheapest == nil || p.loss < cheapest.loss) {
			cheapest = p
		}
		if cheapest != nil && (i+1 == len(d.parties) || d.parties[i+1].Zone != p.Zone) {
			consider(cheapest, last(&cheapest.lots), false)
			cheapest = nil
		}
	}
	return lender, best
}
