package fanout

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/lease"
	"github.com/lanternfeed/ebb/internal/control/meter"
	"github.com/lanternfeed/ebb/internal/control/patch"
	"github.com/lanternfeed/ebb/internal/ops/config"
	"github.com/lanternfeed/ebb/internal/wire/peerwire"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// maxStrays is how many services that the configuration lacks are named to the leader.
	maxStrays = 5
	// With more than fewServices, each reports in every second round, which halves the leader's work on reports.
	fewServices, reportEvery = 16, 2*roundEvery - hurriedRound
	// leastOffers may be in any report.
	leastOffers = 2
	// A controller takes 4 MiB. That leaves room for one more report on clients, and for the rest of a request.
	reportsBytes = 4<<20 - meter.MaxClientBytes - 512<<10
)

// MaxMessage bounds a message from a controller. One may hold the terms or the status of
// every service, each of which a frame has room for. Sending terms in parts would let a lease be renewed without a cut.
const MaxMessage = (config.MaxServices+1)*peerwire.MaxFrame + besideServices

// besideServices is room for the rest, such as the gates' allowances.
const besideServices = 16 << 20

// service is what the relay holds for one service's clients.
type service struct {
	merger   *meter.Merger
	reported mono.Time
	// paidFor is when its last report will have fitted the leader's limit on bytes. Until then its clients' reports are merged.
	paidFor   mono.Time
	offerRate float64 // the most to pass on in a second, or 0
	clients   int
	terms     termsID // zero until the leader has sent some
	encoded   zonedTerms
	cuts      cutID
	expires   mono.Time // of its terms
}

// enroll puts a client in the service that it states, or in the default one if the configuration has no such service.
func (r *Relay) enroll(p *Peer) {
	listed := r.delegation.GetServices()
	i, found := slices.BinarySearchFunc(listed, p.stated, func(s *ebbv1.ServicePools, name string) int { return cmp.Compare(s.GetName(), name) })
	name := p.stated
	if p.stray = !found && name != ""; !found {
		i, name = 0, ""
	}
	s := r.services[name]
	if s == nil {
		s, r.hurry = &service{merger: meter.NewMerger(r.cfg.Seed + r.asked)}, true
		r.services[name] = s
	}
	if s != p.service {
		if p.service != nil {
			p.service.clients--
		}
		p.service, p.terms, p.waiting = s, termsID{}, p.service != nil
		s.clients++
	}
	if len(listed) == 0 {
		p.reader.Only(nil)
	} else {
		p.reader.Only(listed[i])
	}
}

// describeServices returns the named services' part of a request, whose reports have room bytes.
func (r *Relay) describeServices(now mono.Time, room int) (all []*ebbv1.ServiceRequest) {
	for _, name := range slices.Sorted(maps.Keys(r.services))[1:] {
		s := r.services[name]
		all = append(all, &ebbv1.ServiceRequest{Name: name, TermsEpoch: s.terms.epoch, TermsNumber: s.terms.number})
	}
	r.addReports(now, all, room)
	known := len(all)
	for _, p := range r.clients {
		if p.stray && len(all) < known+maxStrays && !slices.ContainsFunc(all[known:], func(s *ebbv1.ServiceRequest) bool { return s.Name == p.stated }) {
			all = append(all, &ebbv1.ServiceRequest{Name: p.stated})
		}
	}
	return all
}

// addReports gives the services that are due their reports, the longest unheard first, and forgets those that have no clients left.
// Once the room is used, the rest go on merging for a later request.
func (r *Relay) addReports(now mono.Time, to []*ebbv1.ServiceRequest, room int) {
	few := len(r.services) <= fewServices
	for _, req := range slices.SortedStableFunc(slices.Values(to), func(a, b *ebbv1.ServiceRequest) int {
		return cmp.Compare(r.services[a.Name].reported, r.services[b.Name].reported)
	}) {
		s := r.services[req.Name]
		if now < r.paidFor.Add(-roundEvery) {
			return
		}
		if s.clients > 0 && (!few && now.Sub(s.reported) < reportEvery || now < s.paidFor) {
			continue
		}
		offers := math.MaxInt
		if s.offerRate > 0 {
			offers = leastOffers + int(s.offerRate*min(now.Sub(s.reported), time.Second).Seconds())
		}
		req.Report, s.reported = s.merger.DrainWith(offers), now
		if s.clients == 0 {
			delete(r.services, req.Name)
		}
		size := proto.Size(req.Report)
		if r.charge(now, s, size); size >= room {
			return
		}
		room -= size
	}
}

// charge counts a report against the leader's limit on bytes, of which one service may have a quarter.
func (r *Relay) charge(now mono.Time, s *service, bytes int) {
	if r.reportRate > 0 {
		takes := time.Duration(bytes) * time.Second / time.Duration(r.reportRate)
		s.paidFor, r.paidFor = now.Add(4*takes), max(r.paidFor, now).Add(min(takes, roundEvery))
	}
}

// commonReport returns that of the gates and the dispatcher, and of the default service's clients if that is due.
func (r *Relay) commonReport(now mono.Time) *ebbv1.Report {
	report, s := r.merger.DrainToSend(), r.services[""]
	if report != nil && now < s.paidFor {
		r.merger.AddClient(report.Clients)
		report.Clients = nil
	} else {
		r.charge(now, s, proto.Size(report.GetClients()))
	}
	return report
}

// takeTerms takes in the delegation and the terms of a grant that the relay has just accepted.
func (r *Relay) takeTerms(g *ebbv1.RelayGrant) {
	epoch, old := g.GetOffer().GetEpoch(), r.delegation
	if d := g.GetDelegation(); d != nil || g.GetOwnAllowance() == nil { // A leader of 0.3 sends neither.
		r.delegation = d
		if !sameMessages(d.GetZones(), old.GetZones()) {
			r.zoneChanges++
		}
		if !sameMessages(d.GetServices(), old.GetServices()) {
			for _, p := range r.clients {
				r.enroll(p)
			}
		}
	}
	r.services[""].take(epoch, &ebbv1.ServiceTerms{Number: g.GetTermsNumber(), Terms: g.Terms, Patch: g.GetTermsPatch(), Cuts: g.GetCuts()})
	for _, t := range g.GetServices() {
		if s := r.services[t.GetName()]; s != nil {
			s.take(epoch, t)
		}
	}
}

// takeLives notes until when each service's terms hold.
func (r *Relay) takeLives(g *ebbv1.RelayGrant) {
	if len(g.GetTermsLives()) == 0 { // A leader of 0.5 ends the whole lease with its terms.
		for _, s := range r.services {
			s.expires = r.lease.Expires()
		}
	}
	for _, l := range g.GetTermsLives() {
		if s := r.services[l.GetService()]; s != nil {
			s.offerRate = float64(l.GetOffersPerS())
			s.expires = r.lease.Asked(g.GetOffer().GetRequest()).Add(min(time.Duration(l.GetLifeNs()), lease.Max))
		}
	}
}

// expires is when a client's lease must end.
func (r *Relay) expires(p *Peer) mono.Time { return min(r.lease.Expires(), p.service.expires) }

func sameMessages[M proto.Message](a, b []M) bool {
	return slices.EqualFunc(a, b, func(x, y M) bool { return proto.Equal(x, y) })
}

// take forgets the service's terms if a patch does not fit them. Its clients then wait until the leader has sent them whole.
func (s *service) take(epoch uint64, t *ebbv1.ServiceTerms) {
	id := termsID{epoch, t.GetNumber()}
	if t.GetTerms() != nil {
		s.terms = id
		s.encoded.add(id, patch.Of(t.GetTerms()))
	} else if t.GetPatch() != nil {
		if text, err := s.encoded.whole.Apply(t.GetPatch()); err != nil {
			s.terms, s.encoded = termsID{}, zonedTerms{}
		} else {
			s.terms = id
			s.encoded.add(id, text)
		}
	}
	if t.GetCuts() > 0 { // A new leader counts its cuts from zero, and its first terms are no cut.
		s.cuts = cutID{epoch, t.GetCuts()}
	}
}

// writeTerms gives a client its service's terms, with its zone's prices. They are stopped if
// the zone that it states is, or has a limit that no prices would keep it to.
func (r *Relay) writeTerms(grant *ebbv1.PeerGrant, p *Peer) {
	zoned := &p.service.encoded
	v := zoned.variantFor(r.locate(p).Zone)
	if z := lease.ZoneIn(r.delegation, p.zone); z != nil && (z.GetStopped() || z.GetLimit() == 0 || zoned.omits(v)) {
		v.stopped = true
	}
	sent := zoned.as(v)
	if p.takesPatches && v == p.variant {
		grant.TermsPatch = sent.From(p.terms)
	}
	if grant.TermsPatch == nil {
		grant.Terms = sent.Latest().Bytes()
	}
	p.terms, p.variant = p.service.terms, v
}

// isCut reports whether a client's terms must be replaced at once.
func (r *Relay) isCut(p *Peer) bool {
	return p.cuts != p.service.cuts || p.zoneChanges != r.zoneChanges
}

// mayLease reports whether a client may share the relay's lease.
func (r *Relay) mayLease(p *Peer) bool {
	return r.answered >= p.needs && p.service.encoded.whole.Latest() != nil
}
