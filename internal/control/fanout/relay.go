// Package fanout is a relay without the I/O. It turns one lease from the leader
// into many, merges its peers' reports, watches its gates, and works out who
// must be told what. Time is passed in.
package fanout

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/cells"
	"github.com/lanternfeed/ebb/internal/control/directory"
	"github.com/lanternfeed/ebb/internal/control/lease"
	"github.com/lanternfeed/ebb/internal/control/meter"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// TickEvery is how often Tick must be called.
	TickEvery = 10 * time.Millisecond

	// roundEvery is how often the relay renews its own lease, and hurriedRound
	// how soon it may for a gate that has none or after a cut.
	roundEvery   = 250 * time.Millisecond
	hurriedRound = 20 * time.Millisecond
	// starvedRound is for a relay whose slice of a cap admits nothing, as when it has just taken over a cell.
	starvedRound = 100 * time.Millisecond
	// unansweredRound is the wait for an answer. So a leader that is slow is asked less, and no queue grows.
	unansweredRound = 750 * time.Millisecond
	sweepEvery      = 250 * time.Millisecond

	// DefaultMaxPeers leaves room under a limit of 20,000 open files.
	DefaultMaxPeers = 16_000
)

// Config sets a relay's limits.
type Config struct {
	// MaxPeers is the most clients and gates together. Zero means DefaultMaxPeers.
	MaxPeers int
	// NoDetection leaves gates listed when they go silent, give notice or
	// disconnect. It exists to show that no promise rests on detection.
	NoDetection bool
	// Seed must differ between relays, which the leader tells apart by it.
	Seed uint64
	// Zone is the relay's, if it states one.
	Zone string
}

// Relay is one relay's state. It is not safe for concurrent use.
type Relay struct {
	cfg       Config
	directory *directory.Directory
	own       *directory.Source // of its own gates' records
	merger    *meter.Merger
	quota     Quota

	// awake is the time for which the relay has been running and on time.
	// Silence is measured on it, so a paused or starved relay blames nobody.
	awake       time.Duration
	ticked      mono.Time
	swept, sent mono.Time

	lease    lease.Holder
	leader   uint64 // its epoch
	hurry    bool
	awaited  uint64 // the last request, until it is answered
	asked    uint64 // the last request
	answered uint64 // the latest request that got a lease
	informed bool   // a controller's directory has arrived
	// services always has the default one, whose merger also takes the gates' reports.
	services    map[string]*service
	reportRate  uint32    // bytes a second for all of them, or 0
	paidFor     mono.Time // as a service's is
	zoneChanges uint64    // counts those of the operators' stops and limits
	key         []byte
	keys        uint64 // counts the keys
	unixMs      int64  // the leader's clock at grantedAt
	grantedAt   mono.Time
	delegation  *ebbv1.Delegation // nil under a leader of 0.3
	layout      cells.Layout
	loads       cells.Loads

	clients, gates []*Peer
	news           []*ebbv1.GateRecord
	checked        uint64 // the directory's version when Due last looked
	recheck        bool
	pushed         float64 // recent pushes to clients, which wear off
}

type termsID struct{ epoch, number uint64 }

type cutID struct{ epoch, count uint64 }

// New returns a relay with no lease and no peers.
func New(now mono.Time, cfg Config) *Relay {
	if cfg.MaxPeers <= 0 {
		cfg.MaxPeers = DefaultMaxPeers
	}
	gates := directory.New(now)
	r := &Relay{
		cfg: cfg, directory: gates, own: gates.Open(), merger: meter.NewMerger(cfg.Seed),
		ticked: now, swept: now, sent: now.Add(-roundEvery),
	}
	r.services = map[string]*service{"": {merger: r.merger}}
	return r
}

// Tick runs the timers, and returns the peers that have been silent for so long
// that their connections should be closed.
func (r *Relay) Tick(now mono.Time) (gone []*Peer) {
	step := min(max(now.Sub(r.ticked), 0), 2*TickEvery)
	r.awake, r.ticked = r.awake+step, now
	r.pushed = max(r.pushed-step.Seconds()*pushesPerSecond*r.pushBase(), 0)
	for _, p := range r.gates {
		if p.gate.opportunistic && p.gate.fallsSilent(r.awake, r.awake-p.heard) {
			r.announce(p)
		}
	}
	if now.Sub(r.swept) < sweepEvery {
		return nil
	}
	r.swept = now
	r.directory.HearFrom(r.own, nil)
	r.directory.Advance(now)
	for _, peers := range [][]*Peer{r.clients, r.gates} {
		for _, p := range peers {
			if r.awake-p.heard > goneAfter {
				gone = append(gone, p)
			}
		}
	}
	return gone
}

// Attach begins a stream to a controller. The controller must be sent Records, and then all News.
func (r *Relay) Attach() *directory.Source { return r.directory.Open() }

// Records returns those of all this relay's gates.
func (r *Relay) Records() (records []*ebbv1.GateRecord) {
	for _, p := range r.gates {
		if record := p.gate.record; record != nil {
			records = append(records, record)
		}
	}
	return records
}

func (r *Relay) publish(record *ebbv1.GateRecord) {
	r.directory.HearFrom(r.own, &ebbv1.GateNews{Gates: []*ebbv1.GateRecord{record}})
	r.news = append(r.news, record)
}

// News returns the records to send to every controller, and forgets them.
func (r *Relay) News() []*ebbv1.GateRecord {
	news := r.news
	r.news = nil
	return news
}

// Hear takes in any message of a controller, as directory.HearFrom does. The first news on a stream is the whole directory.
func (r *Relay) Hear(from *directory.Source, news *ebbv1.GateNews) { r.directory.HearFrom(from, news) }

// Hurry brings the next request forward: the leader of that epoch is new, or has made a cut.
func (r *Relay) Hurry(epoch uint64) {
	if r.hurry = true; epoch != r.leader && epoch != 0 {
		r.leader, r.awaited = epoch, 0
	}
}

// Request returns the request to send to the leader now, or nil. Call it even
// when there is no leader, and drop the result: old reports would only mislead.
func (r *Relay) Request(now mono.Time) *ebbv1.RelayRequest {
	if since := now.Sub(r.sent); since < hurriedRound || since < roundEvery && !r.hurry && (since < starvedRound || !r.quota.isStarved()) {
		return nil
	}
	if r.awaited != 0 && now.Sub(r.sent) < unansweredRound {
		return nil
	}
	claim := r.quota.claim(now, now.Sub(r.sent), r.merger)
	r.sent, r.hurry = now, false
	r.asked = r.lease.Ask(now)
	r.awaited = r.asked
	report := r.commonReport(now)
	req := &ebbv1.RelayRequest{
		Request: r.awaited, Report: report, Clients: uint32(len(r.clients)),
		Services: r.describeServices(now, reportsBytes-proto.Size(report)), TermsEpoch: r.services[""].terms.epoch, TermsNumber: r.services[""].terms.number, Leased: r.lease.Left(now) > 0,
		Relay: r.cfg.Seed, EndsTerms: true, TakesPatches: true, OwnClaim: claim, Claims: r.claims(now), Delegation: r.delegation.GetNumber(),
	}
	if !req.Leased {
		req.Delegation = 0 // A cluster that was made anew may have the same epoch and number.
	}
	r.describeClients(req)
	r.describeLoad(now, req)
	return req
}

// Granted takes in the leader's answer.
func (r *Relay) Granted(now mono.Time, g *ebbv1.RelayGrant) {
	offer := lease.OfferFrom(g.GetOffer())
	terms := termsID{offer.Version.Epoch, g.GetTermsNumber()}
	anew := offer.Version.Epoch != r.lease.Version().Epoch || r.lease.Left(now) == 0
	if g.Terms == nil && g.TermsPatch == nil && terms != r.services[""].terms || !r.lease.Accept(now, offer) {
		return
	}
	r.answered = max(r.answered, offer.Request)
	r.hurry = r.quota.apply(now, g) || r.hurry || g.GetMoreTerms()
	if offer.Request == r.awaited {
		r.awaited = 0
	}
	rollCall := g.GetDelegation() != nil && g.GetDelegation().GetRollCall() != r.delegation.GetRollCall()
	r.takeTerms(g)
	r.takeLives(g)
	r.reportRate = g.GetReportBytesPerS()
	if !slices.Equal(r.key, g.GetKey()) {
		r.key = g.GetKey()
		r.keys++
	}
	r.unixMs, r.grantedAt, r.informed, r.recheck = g.GetUnixMs(), now, true, true
	r.spread(now, g)
	r.allowGates(now, g, anew, rollCall)
}

// Members returns the gates of a cell, as directory.Directory does.
func (r *Relay) Members(cell string) []directory.Member { return r.directory.Members(cell) }

// CellVersion changes whenever Members would.
func (r *Relay) CellVersion(cell string) uint64 { return r.directory.CellVersion(cell) }

// Key is the key that tokens are signed with, or nil before the first lease.
func (r *Relay) Key() []byte { return r.key }

// Stats describes a relay.
type Stats struct {
	Clients, Gates int
	LeaseLeft      time.Duration
}

// Stats describes the relay now.
func (r *Relay) Stats(now mono.Time) Stats {
	return Stats{Clients: len(r.clients), Gates: len(r.gates), LeaseLeft: r.lease.Left(now)}
}

// Expires is when the relay's own lease ends.
func (r *Relay) Expires() mono.Time { return r.lease.Expires() }
