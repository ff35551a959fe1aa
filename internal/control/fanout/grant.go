package fanout

import (
	"math"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/lease"
	"github.com/lanternfeed/ebb/internal/wire/peerwire"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// termsEvery keeps changed terms, other than cuts, to every second renewal.
	termsEvery = 800 * time.Millisecond
	// staleGrant is how far a gate's lease may fall behind what it could have
	// before that is pushed. In ordinary running the next renewal comes first.
	staleGrant = 1500 * time.Millisecond

	// Each client adds this much to the relay's budget of pushes. The burst covers
	// two mass reclaims. Past it news waits for renewals, so that flickering gates
	// cannot take the CPU whose lack makes more of them flicker.
	pushBurst       = 8
	pushesPerSecond = 1
	// Gates that come, as opposed to go, may use only this much of the burst.
	gainBurst = 1
	// fewClients cost next to nothing. They are counted in the budget in any case,
	// and renew twice a second. More renew once, and get a heartbeat in between.
	fewClients = 1000

	passGapPerPeer = 12 * time.Microsecond
	maxPassGap     = 25 * time.Millisecond
	maxThriftyGap  = 100 * time.Millisecond
)

// PassGap is how long after Due has returned that many peers it may be called again.
// The kernel takes writes faster than clients read them, so the last news would only
// queue behind the first. Past half the burst the gap doubles with each push to all,
// so that a loss which drags on does not use up the budget before it ends.
func (r *Relay) PassGap(peers int) time.Duration {
	gap := min(time.Duration(peers)*passGapPerPeer, maxPassGap)
	over := max(r.pushed/r.pushBase()-pushBurst/2, 0)
	return min(time.Duration(float64(gap)*math.Exp2(over)), maxThriftyGap)
}

func (r *Relay) pushBase() float64 { return float64(max(len(r.clients), fewClients)) }

func (r *Relay) mayPush() bool { return r.informed && r.pushed < pushBurst*r.pushBase() }

// Grant returns what to tell a peer now, as an answer or a push, and takes it as
// told. Grants must reach the connection in the order that they were made.
//
// A push may renew too, but from the peer's last request, so a peer that can no
// longer be heard runs out like any other.
func (r *Relay) Grant(now mono.Time, p *Peer) *ebbv1.PeerGrant {
	if p.gate != nil {
		return p.gate.grant(p, r.isFar(p))
	}
	if p.sequence++; p.sequence == 1 {
		p.sequence = p.request << 32
	}
	p.sent, p.relaxed = now, len(r.clients) > fewClients
	grant := &ebbv1.PeerGrant{Sequence: p.sequence, Relax: p.relaxed, Far: r.isFar(p)}
	if r.informed {
		p.moved = false
		grant.View = r.directory.View(&p.reader)
	}
	if p.waiting = !r.mayLease(p); p.waiting || r.expires(p) <= now || p.offered == p.request && !r.isCut(p) {
		return grant // News alone is kept small, since all clients get it at once.
	}
	p.offered = p.request
	grant.Offer = p.offer(r.lease.Version(), r.expires(p))
	grant.UnixMs = r.unixMs + now.Sub(r.grantedAt).Milliseconds()
	if r.isCut(p) || p.terms != p.service.terms && (p.terms == termsID{} || now.Sub(p.termsAt) >= termsEvery) {
		r.writeTerms(grant, p)
		p.termsAt = now
	}
	if p.cuts, p.zoneChanges = p.service.cuts, r.zoneChanges; p.keys != r.keys {
		grant.Key, p.keys = r.key, r.keys
	}
	return grant
}

func (p *Peer) offer(version lease.Version, expires mono.Time) *ebbv1.LeaseOffer {
	return lease.Offer{Version: version, Request: p.request, Life: lease.Life(expires, p.received)}.Proto()
}

func (g *gate) grant(p *Peer, far bool) *ebbv1.PeerGrant {
	if g.allowance == nil {
		return &ebbv1.PeerGrant{}
	}
	g.toldAny, g.toldShare, g.toldExpires = true, g.allowance.GetShare(), g.expires
	return &ebbv1.PeerGrant{Offer: p.offer(g.version, g.expires), Allowance: g.allowance, Far: far}
}

// Due returns the peers that should not wait for their next renewal, gates first.
// Each must be given its Grant.
func (r *Relay) Due(now mono.Time) (due []*Peer) {
	if !r.Pending() {
		return nil
	}
	r.recheck = false
	for _, p := range r.gates {
		if g := p.gate; g.allowance != nil &&
			(!g.toldAny || g.allowance.GetShare() < g.toldShare || g.toldShare == 0 && g.allowance.GetShare() > 0 || g.expires.Sub(g.toldExpires) > staleGrant) {
			due = append(due, p)
		}
	}
	if !r.mayPush() {
		return due
	}
	r.checked = r.directory.Version()
	gains := r.pushed < gainBurst*r.pushBase()
	for _, p := range r.clients {
		if p.request != 0 && (p.moved || r.expires(p) > now && r.mayLease(p) && (p.waiting || r.isCut(p)) || r.directory.Urgent(&p.reader, gains)) {
			due = append(due, p)
			r.pushed++
		}
	}
	return due
}

// Beats returns the clients to send a heartbeat to, by which they can tell a hung
// relay as soon as if they renewed twice as often. Call it every TickEvery.
func (r *Relay) Beats(now mono.Time) (due []*Peer) {
	for _, p := range r.clients {
		if p.relaxed && now.Sub(p.sent) >= peerwire.RelayBeat {
			due, p.sent = append(due, p), now
		}
	}
	return due
}

// Pending reports whether Due may return anything.
func (r *Relay) Pending() bool { return r.recheck || r.mayPush() && r.checked != r.directory.Version() }
