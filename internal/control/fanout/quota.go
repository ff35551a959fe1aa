package fanout

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/control/lease"
	"github.com/lanternfeed/ebb/internal/control/meter"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// maxCaps bounds the names that a relay keeps count for. No configuration has so many.
const maxCaps = 1024

// Quota is a relay's slices of the caps, from which its dispatcher takes what each plan declares
// and what each call draws. It implements dispatch.Quota, and is safe for concurrent use.
type Quota struct {
	mu      sync.Mutex
	lease   lease.Holding
	caps    map[string]*capUse
	totals  map[string]float64 // of the whole caps; a leader of 0.4 gives none
	running int
	// unsliced is set under a leader of 0.3, which gives relays no slices. The gates' own then enforce the caps.
	unsliced bool
	// starved says that since the last claim, a whole slice was too small for one draw.
	starved bool
	plans   planLengths
	stores  []*ebbv1.StoreReport
}

type capUse struct {
	lease.Tab
	demand
}

// Quota returns the same one for the relay's whole life.
func (r *Relay) Quota() *Quota { return &r.quota }

func (q *Quota) use(name string) *capUse {
	if q.caps == nil {
		q.caps = map[string]*capUse{}
	}
	if q.caps[name] == nil {
		q.caps[name] = &capUse{}
	}
	return q.caps[name]
}

// eachDraw visits what some of an order's stages draw, for a share of its size.
func (q *Quota) eachDraw(o *ebbv1.Order, stages []*ebbv1.OrderStage, share float64, called bool, visit func(name string, u *capUse, d lease.Draw)) {
	for _, st := range stages {
		for _, d := range st.Draws {
			visit(d.Cap, q.use(d.Cap), lease.Draw{Plan: o.Plan, Pool: spelling.Key(st.Pool), Called: called, Amount: d.Amount * (o.Size * share)})
		}
	}
}

// take reserves all of some draws, or none. A plan needs room for all that it declares,
// and a call only for as much as it adds to that.
func (q *Quota) take(now mono.Time, o *ebbv1.Order, stages []*ebbv1.OrderStage, share float64, called bool) (fits bool) {
	type need struct {
		name       string
		room, rise float64
	}
	unknown := func(st *ebbv1.OrderStage) bool {
		return slices.ContainsFunc(st.Draws, func(d *ebbv1.Draw) bool { return q.caps[d.Cap] == nil })
	}
	if len(q.caps) >= maxCaps && slices.ContainsFunc(stages, unknown) {
		return false
	}
	needs := make([]need, 0, 4)
	q.eachDraw(o, stages, share, called, func(name string, u *capUse, d lease.Draw) {
		i := slices.IndexFunc(needs, func(n need) bool { return n.name == name })
		if u.Total(now); i < 0 {
			i, needs = len(needs), append(needs, need{name: name})
		}
		if needs[i].room, needs[i].rise = needs[i].room+d.Amount, needs[i].rise+u.Rise(d); called {
			needs[i].room = needs[i].rise
		}
	})
	// What no slice could hold is no demand, or it would win this relay the slices that others could use.
	if slices.ContainsFunc(needs, func(n need) bool { total, known := q.totals[n.name]; return known && n.room > total }) {
		return false
	}
	fits = true
	for _, n := range needs {
		slice := q.lease.Slice(now, n.name, q.plans.covers(mono.Time(o.Cutoff).Sub(now)))
		if n.room > 0 && !q.unsliced && q.caps[n.name].Total(now)+n.room > slice {
			fits, q.starved = false, q.starved || n.room > slice
		}
	}
	for _, n := range needs {
		q.caps[n.name].note(n.rise, n.room, fits)
	}
	if fits {
		q.eachDraw(o, stages, share, called, func(_ string, u *capUse, d lease.Draw) { u.Reserve(d) })
	}
	return fits
}

// Begin sets all of a plan's draws aside, or none.
func (q *Quota) Begin(now mono.Time, o *ebbv1.Order) ebbv1.Verdict {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !q.unsliced && (q.lease.Left(now) == 0 || q.lease.Grant().Share == 0) {
		return ebbv1.Verdict_VERDICT_BUSY
	}
	if !q.take(now, o, o.Stages, 1, false) {
		return ebbv1.Verdict_VERDICT_CAPPED
	}
	q.running++
	return ebbv1.Verdict_VERDICT_ADMITTED
}

// End counts a plan's draws as made just now, which is the latest that they can have been.
func (q *Quota) End(now mono.Time, o *ebbv1.Order) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.eachDraw(o, o.Stages, 1, false, func(_ string, u *capUse, d lease.Draw) { u.Spend(now, d) })
	q.running--
}

// BeginCall sets aside what a call draws. leftToGate says that the gate must take it from a slice of its own.
func (q *Quota) BeginCall(now mono.Time, o *ebbv1.Order, stage int, share float64) (allowed, leftToGate bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.take(now, o, o.Stages[stage:stage+1], share, true), q.unsliced
}

// EndCall is End for a call.
func (q *Quota) EndCall(now mono.Time, o *ebbv1.Order, stage int, share float64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.eachDraw(o, o.Stages[stage:stage+1], share, true, func(_ string, u *capUse, d lease.Draw) { u.Spend(now, d) })
}

// Report keeps a cell's report of a store for the next request.
func (q *Quota) Report(r *ebbv1.StoreReport) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.stores = append(q.stores, r)
}

// Held returns the slices in force, which the caller must not change.
func (q *Quota) Held(now mono.Time) map[string]float64 {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.lease.Held(now)
}

func (q *Quota) isStarved() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.starved
}

// claim must be called once for each of the relay's requests, so that the two number them alike.
func (q *Quota) claim(now mono.Time, span time.Duration, into *meter.Merger) *ebbv1.GateClaim {
	q.mu.Lock()
	defer q.mu.Unlock()
	applied, report := q.lease.Version(), &ebbv1.Report{Stores: q.stores}
	c := &ebbv1.GateClaim{
		AppliedEpoch: applied.Epoch, AppliedSerial: applied.Serial, Held: q.lease.Extendable(now),
		Running: q.running > 0 && q.lease.Grant().Share == 0, LongestPlanNs: int64(q.plans.state(q.lease.Ask(now))),
		Drawn: map[string]float64{}, Wants: map[string]float64{}, Draws: map[string]float64{}, CommonDraws: map[string]float64{},
	}
	for _, name := range slices.Sorted(maps.Keys(q.caps)) {
		u := q.caps[name]
		if u.latest.wanted > 0 {
			report.Draws = append(report.Draws, &ebbv1.CapDraw{Cap: name, Wanted: u.latest.wanted, Got: u.got})
		}
		if u.fold(span); u.Total(now) == 0 && u.recent.draws == 0 {
			delete(q.caps, name)
			continue
		}
		c.Drawn[name] = u.Total(now)
		c.Wants[name], c.Draws[name], c.CommonDraws[name] = u.describe()
	}
	if len(report.Draws)+len(report.Stores) > 0 {
		into.Add(report)
	}
	q.stores, q.starved = nil, false
	return c
}

// apply reports whether the leader should hear from the relay at once, because it has a stop to confirm.
func (q *Quota) apply(now mono.Time, g *ebbv1.RelayGrant) (urgent bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.unsliced = g.GetOwnAllowance() == nil; q.unsliced || g.GetDelegation() != nil {
		q.totals = g.GetDelegation().GetCaps()
	}
	worked, offer := q.lease.Grant().Share > 0, lease.OfferFrom(g.GetOffer())
	if !q.unsliced && q.lease.Accept(now, offer, lease.AllowanceFrom(g.GetOwnAllowance())) {
		q.plans.agree(offer.Request)
	}
	return worked && q.lease.Grant().Share == 0
}
