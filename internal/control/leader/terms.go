package leader

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/lease"
	"github.com/lanternfeed/ebb/internal/control/patch"
	"github.com/lanternfeed/ebb/internal/control/services"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// obeyWithin is how long a service may take to price a stop, a limit or a configuration that allows it less, from the next Confirm. Its terms are then stopped until it has.
	obeyWithin = 400 * time.Millisecond
	// stoppedNumber sets such terms apart from those that they were made of.
	stoppedNumber = 1 << 62
	// A grant has about wholeTermsBytes of whole terms at most, so that a relay that lacks many is not kept waiting for its own lease.
	wholeTermsBytes = 4 << 20
	// Relays pass on up to spareOffers times as many as a service's sample takes. Clients survey every request until its rate is known.
	spareOffers = 4
)

// terms are one service's.
type terms struct {
	// priced is the service's latest, with its serial. They have been sent, unless stopped is set.
	priced  *patch.Text
	serial  uint64
	stopped bool
	// sent has the recent ones by their numbers. cuts is the leader's count at their last cut.
	sent         patch.History[uint64]
	number, cuts uint64
	unsentShards int // those that they have no room for
	// expires is lease.Max after the start of the service's last turn under the settings then in force. No client holds them for longer.
	expires mono.Time
	// orders are those that they allow for. They must allow for tighter ones by obeyBy, unless that is zero.
	orders services.Orders
	obeyBy mono.Time
	// askers has when each relay with clients of the service last asked.
	askers map[uint64]mono.Time
}

func (l *Leader) takeTerms(c services.Change) {
	t := l.terms[c.Service]
	if t == nil {
		t = &terms{orders: services.Orders{Settings: l.decided.settings}, askers: map[uint64]mono.Time{}}
		l.terms[c.Service] = t
	}
	commanded := !c.Orders.Same(t.orders.Settings)
	if c.Terms != nil {
		t.priced, t.serial, t.unsentShards = c.Text, c.Terms.Serial, c.UnsentShards
	}
	if t.orders = c.Orders; c.Orders.Same(l.settings) {
		t.expires = c.At.Add(lease.Max)
	}
	if !l.ordersOf(c.Service).Tightens(t.orders) {
		t.obeyBy = 0
	} else if t.stopped {
		return
	}
	if c.Terms != nil || t.stopped {
		l.send(t, t.serial, t.priced, c.Cut || commanded || t.stopped)
		t.stopped = false
	}
}

func (l *Leader) ordersOf(service string) services.Orders {
	return services.Orders{Settings: l.settings, Own: l.parts[service]}
}

func (l *Leader) send(t *terms, number uint64, text *patch.Text, cut bool) {
	if t.sent.Add(number, text); cut {
		l.cuts++
		t.cuts = l.cuts
	}
	t.number = number
}

// stopDisobedient stops the terms of the services that are slow to price tighter orders.
func (l *Leader) stopDisobedient(now mono.Time) {
	var late []string
	for name, t := range l.terms {
		switch {
		case t.stopped:
		case !l.ordersOf(name).Tightens(t.orders):
			t.obeyBy = 0
		case t.obeyBy == 0:
			t.obeyBy = now.Add(obeyWithin)
		case now >= t.obeyBy:
			late = append(late, name)
		}
	}
	slices.Sort(late)
	for _, name := range late {
		t := l.terms[name]
		l.send(t, t.serial|stoppedNumber, patch.Join(slices.Concat(t.priced.Fields(), patch.FieldsOf(&ebbv1.Terms{Stopped: true}))), true)
		t.stopped = true
	}
}

func (l *Leader) forgetAskers(now mono.Time) {
	for _, t := range l.terms {
		maps.DeleteFunc(t.askers, func(_ uint64, at mono.Time) bool { return now.Sub(at) > countedFor })
	}
}

// termsExpire is when the first of the terms that a relay has clients of do.
func (l *Leader) termsExpire(req *ebbv1.RelayRequest) mono.Time {
	first := l.terms[""].expires
	for _, s := range req.GetServices() {
		if t := l.terms[s.GetName()]; t != nil {
			first = min(first, t.expires)
		}
	}
	return first
}

// writeTerms gives a relay the terms that it lacks, of the services that it has clients of, and says how long each lasts.
func (l *Leader) writeTerms(now mono.Time, grant *ebbv1.RelayGrant, req *ebbv1.RelayRequest) {
	// lacked returns nil if the relay has the terms.
	lacked := func(t *terms, epoch, number uint64) *ebbv1.ServiceTerms {
		if epoch == l.epoch && number == t.number {
			return nil
		}
		sent := &ebbv1.ServiceTerms{Number: t.number, Cuts: t.cuts}
		if epoch == l.epoch && req.GetTakesPatches() {
			sent.Patch = t.sent.From(number)
		}
		if sent.Patch == nil {
			sent.Terms = t.sent.Latest().Bytes()
		}
		return sent
	}
	first := l.terms[""]
	grant.TermsNumber, grant.Cuts = first.number, first.cuts
	if sent := lacked(first, req.GetTermsEpoch(), req.GetTermsNumber()); sent != nil {
		grant.Terms, grant.TermsPatch = sent.Terms, sent.Patch
	}
	grant.TermsLives = append(make([]*ebbv1.TermsLife, 0, 1+len(req.GetServices())), &ebbv1.TermsLife{LifeNs: int64(lease.Life(first.expires, now))})
	room, offers := wholeTermsBytes, spareOffers*services.OffersPerSecond(len(l.decided.services))
	for _, s := range req.GetServices() {
		t := l.terms[s.GetName()]
		if t == nil {
			continue
		}
		if sent := lacked(t, s.GetTermsEpoch(), s.GetTermsNumber()); sent != nil {
			if room <= 0 && sent.Patch == nil && req.GetEndsTerms() {
				grant.MoreTerms = true
				continue // With no life, the terms that it has are not extended.
			}
			sent.Name, room = s.GetName(), room-len(sent.Terms)
			grant.Services = append(grant.Services, sent)
		}
		t.askers[req.GetRelay()] = now
		grant.TermsLives = append(grant.TermsLives, &ebbv1.TermsLife{
			Service: s.GetName(), LifeNs: int64(lease.Life(t.expires, now)), OffersPerS: float32(offers / float64(len(t.askers))),
		})
	}
}
