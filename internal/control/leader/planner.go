package leader

import (
	"maps"
	"slices"
	"sync"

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

	mu         sync.Mutex // held to tell the policies things and to collect from them, but not while they work
	policies   *services.All
	savedEpoch uint64 // of the predecessor whose state they started from
	decided    decision
}

type inbox struct {
	settings  Settings
	requests  []*ebbv1.RelayRequest
	hurried   bool                     // some of them come straight from the predecessor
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

func newPlanner(now mono.Time, o Office) *planner {
	p := &planner{
		inbox: inbox{settings: o.Settings}, policies: services.New(now, o.Settings, o.Saved, o.Seed),
		savedEpoch: o.Saved.GetEpoch(), decided: decision{at: now},
	}
	p.policies.Pause = o.Pause
	return p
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

func (p *planner) hear(req *ebbv1.RelayRequest, hurried bool) {
	p.post(func(in *inbox) {
		if in.hurried = in.hurried || hurried; len(in.requests) < maxUnread {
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

// Think does all of the policy's work that is due, on the caller's goroutine. Call it every ThinkEvery, or else
// call Plan that often, and leave the turns and the curves to other goroutines.
func (l *Leader) Think(now mono.Time) { l.plan(now, l.planner.policies.TakeTurns) }

// Plan passes on all that the policy has been told, and puts what its turns have come to in the next grants. It waits for no pricing.
func (l *Leader) Plan(now mono.Time) { l.plan(now, func() {}) }

// NextTurn returns a service's turn that Plan has made due, or nil. The caller must run it.
func (l *Leader) NextTurn() *services.Turn { return l.planner.policies.Next() }

// OverdueTurns returns those that cannot wait for a free core. The caller must run them all at once.
func (l *Leader) OverdueTurns() []*services.Turn { return l.planner.policies.Overdue() }

// DrawCurves does the work that advice on replicas rests on, if any is due.
func (l *Leader) DrawCurves() { l.planner.policies.DrawCurves() }

// Settled reports whether grants allow for the operators' decisions, and for what relays have said of the predecessor's terms.
func (l *Leader) Settled() bool {
	p := l.planner
	if !p.mu.TryLock() {
		return false
	}
	defer p.mu.Unlock()
	waits := false
	p.post(func(in *inbox) { waits = in.hurried || !in.settings.Same(p.decided.settings) })
	return !waits && p.policies.Settled()
}

// plan calls work between telling and collecting.
func (l *Leader) plan(now mono.Time, work func()) {
	p := l.planner
	p.mu.Lock()
	defer p.mu.Unlock()
	d := &p.decided
	d.at = max(d.at, now)
	p.read(d.at)
	p.policies.Share(d.at)
	work()
	r := p.policies.Collect(d.at)
	if slices.ContainsFunc(r.Changes, func(c services.Change) bool { return c.Terms != nil }) {
		d.budgets, d.needs = p.policies.Budgets(), p.policies.Needs()
	}
	l.publish(*d, r)
	if r.Restrained {
		l.saveNow.Store(true)
	}
}

// publish puts what the policy has come to in the next grants.
func (l *Leader) publish(d decision, r services.Result) {
	l.mu.Lock()
	defer l.mu.Unlock()
	changed := d.settings.Config != l.decided.settings.Config || !maps.Equal(d.budgets, l.decided.budgets) || l.delegation == nil
	for _, c := range r.Changes {
		l.takeTerms(c)
	}
	if d.settings.Config != l.decided.settings.Config {
		maps.DeleteFunc(l.terms, func(name string, _ *terms) bool {
			return name != "" && !slices.ContainsFunc(d.services, func(s *ebbv1.ServicePools) bool { return s.Name == name })
		})
	}
	if l.decided = d; changed {
		l.delegate()
	}
	if r.Save != nil {
		r.Save.Epoch = l.epoch
		l.save, l.unsaved = r.Save, true
	}
}
