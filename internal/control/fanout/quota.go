package fanout

import (
	"slices"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/lease"
	"github.com/lanternfeed/ebb/internal/control/meter"
	"github.com/lanternfeed/ebb/internal/control/renew"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Quota is a relay's slices of the caps, from which its dispatcher admits plans. It is leased
// as a gate's are. It implements dispatch.Quota, and is safe for concurrent use.
type Quota struct {
	mu      sync.Mutex
	lease   renew.GateLease
	buckets lease.Buckets
	running int
	// unsliced is set under a leader of 0.3, which gives relays no slices. The gates' own then enforce the caps.
	unsliced bool
	draws    meter.Gate
	stores   []*ebbv1.StoreReport
}

// Quota returns the same one for the relay's whole life.
func (r *Relay) Quota() *Quota { return &r.quota }

// Begin sets all of a plan's draws aside, or none.
func (q *Quota) Begin(now mono.Time, draws []*ebbv1.Draw) ebbv1.Verdict {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !q.unsliced && (q.lease.Left(now) == 0 || q.lease.Grant().Share == 0) {
		return ebbv1.Verdict_VERDICT_BUSY
	}
	if !q.unsliced && slices.ContainsFunc(draws, func(d *ebbv1.Draw) bool { return !q.buckets.Has(now, d.Cap, d.Amount) }) {
		for _, d := range draws {
			q.draws.Drawn(d.Cap, d.Amount, 0)
		}
		return ebbv1.Verdict_VERDICT_CAPPED
	}
	for _, d := range draws {
		q.buckets.Reserve(d.Cap, d.Amount)
		q.draws.Drawn(d.Cap, d.Amount, d.Amount)
	}
	q.running++
	return ebbv1.Verdict_VERDICT_ADMITTED
}

// End counts a plan's draws as made just now, which is the latest that they can have been.
func (q *Quota) End(now mono.Time, draws []*ebbv1.Draw) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, d := range draws {
		q.buckets.Spend(now, d.Cap, d.Amount)
	}
	q.running--
}

// Report keeps a cell's report of a store for the next request.
func (q *Quota) Report(r *ebbv1.StoreReport) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.stores = append(q.stores, r)
}

// claim must be called once for each of the relay's requests, so that the two number them alike.
func (q *Quota) claim(now mono.Time, span time.Duration, into *meter.Merger) *ebbv1.GateClaim {
	q.mu.Lock()
	defer q.mu.Unlock()
	drawn := q.draws.Drain(span, 0, 0, 0)
	if len(drawn.Draws)+len(q.stores) > 0 {
		into.Add(&ebbv1.Report{Draws: drawn.Draws, Stores: q.stores})
	}
	q.stores = nil
	q.lease.Observe(span, drawn)
	claim := q.lease.Renewal(now).Claim
	claim.Running = q.running > 0 && q.lease.Grant().Share == 0
	return claim
}

// apply reports whether the leader should hear from the relay at once, because it has a stop to confirm.
func (q *Quota) apply(now mono.Time, g *ebbv1.RelayGrant) (urgent bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.unsliced = g.GetOwnAllowance() == nil
	worked := q.lease.Grant().Share > 0
	if renewed, _ := q.lease.Apply(now, &ebbv1.PeerGrant{Offer: g.GetOffer(), Allowance: g.GetOwnAllowance()}); renewed {
		q.buckets.Set(now, q.lease.Grant())
	}
	return worked && q.lease.Grant().Share == 0
}
