package leader

import (
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/cells"
	"github.com/lanternfeed/ebb/internal/control/policy"
	"github.com/lanternfeed/ebb/internal/ops/config"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// maxUnread is how many requests may wait for the policy. The reports of further ones are lost.
const maxUnread = 8192

// planner runs the policy. What is told to it waits in an inbox, so that telling never waits for thinking.
type planner struct {
	inboxMu sync.Mutex // taken last of all
	inbox   inbox

	mu         sync.Mutex
	brain      *policy.Brain
	config     *config.Config
	savedEpoch uint64 // of the predecessor whose state it started from
	terms      *ebbv1.Terms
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
	at           mono.Time
	config       *config.Config
	pools        map[string]policy.Budget
	needs        []*cells.Need
	termsNumber  uint64
	encoded      []byte
	unsentShards int // those that the terms have no room for
}

func newPlanner(now mono.Time, o Office) *planner {
	return &planner{
		inbox: inbox{settings: o.Settings}, brain: policy.New(o.Settings.Config, o.Saved, now, o.Seed),
		config: o.Settings.Config, savedEpoch: o.Saved.GetEpoch(), decided: decision{at: now},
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
	if in.settings.Config != p.config {
		p.config = in.settings.Config
		p.brain.SetConfig(now, p.config)
	}
	p.brain.SetLimit(now, in.settings.Limit)
	p.brain.Stop(now, in.settings.Stopped)
	if in.gates != nil {
		p.brain.Gates(now, in.gates)
	}
	if in.reach != nil {
		p.brain.Reach(in.reach)
	}
	if in.estimates != nil {
		p.brain.Estimates(now, in.estimates)
	}
	if in.unixMs != 0 {
		p.brain.SetClock(in.clockAt, in.unixMs)
	}
	for _, req := range in.requests {
		if req.GetReport() != nil {
			p.brain.Report(now, req.GetReport())
		}
		if req.GetLeased() && req.GetTermsEpoch() == p.savedEpoch {
			p.brain.InForce(now, req.GetTermsNumber())
		}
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
	out := p.brain.Advance(d.at)
	changed := out.Terms != p.terms
	if changed {
		// Names have passed protobuf's or the configuration's check for UTF-8, so this
		// cannot fail. If it did, empty terms would allow nothing.
		var terms *ebbv1.Terms
		terms, d.unsentShards = fit(out.Terms)
		d.encoded, _ = proto.Marshal(terms)
		p.terms, d.config, d.pools, d.needs = out.Terms, p.config, out.Pools, out.Needs
		d.termsNumber++
	}

	l.mu.Lock()
	if l.decided = *d; changed {
		l.delegate()
	}
	if out.Cut {
		l.cuts++
	}
	if out.Save != nil {
		out.Save.Epoch = l.epoch
		l.save, l.unsaved = out.Save, true
	}
	l.mu.Unlock()
	f(d.at)
}

// writeTerms gives a relay the terms that it lacks.
func (d *decision) writeTerms(grant *ebbv1.RelayGrant, req *ebbv1.RelayRequest, epoch uint64) {
	if grant.TermsNumber = d.termsNumber; req.GetTermsEpoch() != epoch || req.GetTermsNumber() != d.termsNumber {
		grant.Terms = d.encoded
	}
}
