package leader

import (
	"maps"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/cells"
	"github.com/lanternfeed/ebb/internal/control/policy"
	"github.com/lanternfeed/ebb/internal/control/services"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// maxUnread is how many requests may wait for the policy. The reports of further ones are lost.
const maxUnread = 8192

// planner runs the policy. What is told to it waits in an inbox, so that telling never waits for thinking.
type planner struct {
	inboxMu sync.Mutex // taken last of all
	inbox   inbox

	mu         sync.Mutex
	policies   *services.All
	savedEpoch uint64 // of the predecessor whose state they started from
	decided    decision
}

type inbox struct {
	settings  Settings
	requests  []*ebbv1.RelayRequest
	gates     []policy.Gate            // nil unless they have changed
	reach     map[string][]cells.Reach // likewise
	estimates *ebbv1.Estimates
	// The wall clock read unixMs at clockAt.
	unixMs  int64
	clockAt mono.Time
}

// decision is what the policy last came to. Its parts are replaced and never changed.
type decision struct {
	at       mono.Time
	settings Settings
	services []*ebbv1.ServicePools
	budgets  map[string]float64
	needs    []*cells.Need
}

// terms are one service's.
type terms struct {
	*ebbv1.ServiceTerms
	unsentShards int // those that they have no room for
}

func newPlanner(now mono.Time, o Office) *planner {
	return &planner{
		inbox: inbox{settings: o.Settings}, policies: services.New(now, o.Settings, o.Saved, o.Seed),
		savedEpoch: o.Saved.GetEpoch(), decided: decision{at: now},
	}
}

func (p *planner) post(change func(*inbox)) {
	p.inboxMu.Lock()
	defer p.inboxMu.Unlock()
	change(&p.inbox)
}

func (p *planner) set(s Settings) { p.post(func(in *inbox) { in.settings = s }) }

func (p *planner) setClock(now mono.Time, unixMs int64) {
	p.post(func(in *inbox) { in.clockAt, in.unixMs = now, unixMs })
}

func (p *planner) hear(req *ebbv1.RelayRequest) {
	p.post(func(in *inbox) {
		if len(in.requests) < maxUnread {
			in.requests = append(in.requests, req)
		}
	})
}

// read passes the inbox to the policy.
func (p *planner) read(now mono.Time) {
	var in inbox
	p.post(func(waiting *inbox) { in, *waiting = *waiting, inbox{settings: waiting.settings} })
	if p.policies.Set(now, in.settings); in.settings.Config != p.decided.settings.Config {
		p.decided.services = p.policies.Pools()
	}
	p.decided.settings = in.settings
	if in.gates != nil {
		p.policies.Gates(now, in.gates)
	}
	if in.reach != nil {
		p.policies.Reach(in.reach)
	}
	if in.estimates != nil {
		p.policies.Estimates(now, in.estimates)
	}
	if in.unixMs != 0 {
		p.policies.SetClock(in.clockAt, in.unixMs)
	}
	for _, req := range in.requests {
		p.policies.Hear(now, req, p.savedEpoch)
	}
}

// Estimates passes the ledger's estimates to the policy.
func (l *Leader) Estimates(e *ebbv1.Estimates) {
	l.planner.post(func(in *inbox) { in.estimates = e })
}

// Think lets the policy take in all that it has been told, and do what is due. Call it every ThinkEvery.
func (l *Leader) Think(now mono.Time) { l.withPolicy(now, func(mono.Time) {}) }

// withPolicy thinks, and then calls f while the policy does nothing else. The time that f gets never goes back.
func (l *Leader) withPolicy(now mono.Time, f func(now mono.Time)) {
	p := l.planner
	p.mu.Lock()
	defer p.mu.Unlock()
	d := &p.decided
	d.at = max(d.at, now)
	p.read(d.at)
	changes, save := p.policies.Advance(d.at)
	encoded := make([]terms, len(changes))
	for i, c := range changes {
		fitted, leftOut := fit(c.Terms)
		// Names have passed protobuf's or the configuration's check for UTF-8, so this cannot fail.
		bytes, _ := proto.Marshal(fitted)
		encoded[i] = terms{&ebbv1.ServiceTerms{Name: c.Service, Number: c.Terms.Serial, Terms: bytes}, leftOut}
	}
	if len(changes) > 0 {
		d.budgets, d.needs = p.policies.Budgets(), p.policies.Needs()
	}
	l.publish(*d, changes, encoded, save)
	if p.policies.Restrained() {
		l.saveNow.Store(true)
	}
	f(d.at)
}

// publish puts what the policy has come to in the next grants.
func (l *Leader) publish(d decision, changes []services.Change, encoded []terms, save *ebbv1.PolicyState) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if d.settings.Config != l.decided.settings.Config {
		maps.DeleteFunc(l.terms, func(name string, _ *terms) bool {
			return name != "" && !slices.ContainsFunc(d.services, func(s *ebbv1.ServicePools) bool { return s.Name == name })
		})
	}
	commanded := !d.settings.Same(l.decided.settings)
	for i, c := range changes {
		if c.Cut || commanded {
			l.cuts++
			encoded[i].Cuts = l.cuts
		} else if old := l.terms[c.Service]; old != nil {
			encoded[i].Cuts = old.Cuts
		}
		l.terms[c.Service] = &encoded[i]
	}
	if l.decided = d; len(changes) > 0 {
		l.noteScopedStops()
		l.delegate()
	}
	if save != nil {
		save.Epoch = l.epoch
		l.save, l.unsaved = save, true
	}
}

// writeTerms gives a relay the terms that it lacks, of the services that it has clients of.
func (l *Leader) writeTerms(grant *ebbv1.RelayGrant, req *ebbv1.RelayRequest) {
	lacks := func(t *terms, epoch, number uint64) bool { return t != nil && (epoch != l.epoch || number != t.Number) }
	first := l.terms[""]
	if grant.TermsNumber, grant.Cuts = first.Number, first.Cuts; lacks(first, req.GetTermsEpoch(), req.GetTermsNumber()) {
		grant.Terms = first.Terms
	}
	for _, s := range req.GetServices() {
		if t := l.terms[s.GetName()]; lacks(t, s.GetTermsEpoch(), s.GetTermsNumber()) {
			grant.Services = append(grant.Services, t.ServiceTerms)
		}
	}
}
