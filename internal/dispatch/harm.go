package dispatch

import (
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/control/governor"
	"github.com/lanternfeed/ebb/internal/control/meter"
	"github.com/lanternfeed/ebb/internal/control/trial"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// The governor takes a step each harmStep. harmLag is for its terms to reach the
	// clients, for the requests under way to end, and for the clients to report.
	harmStep, harmLag = 250 * time.Millisecond, 450 * time.Millisecond
	// Past maxServices, those that have no clients left are forgotten.
	maxServices = 256
	// Terms that have hardly changed are repeated well before they run out.
	repeatTerms = choose.CellTermsLast / 2
	// A limit or a cutoff that has moved by newsFrom is sent at once.
	newsFrom = 0.08
)

// harm looks for what extra work does to the baseline of one service's clients in the cell.
// Two services may give their endpoints the same name, so each has its own.
type harm struct {
	service string
	clients int
	inbox   *meter.Merger
	// scope is nil until a client has reported.
	scope *governor.Scope
	trial cellTrial
	tails tails
	// plans are those that the clients have reported, each with its present version last.
	plans     []*planVersion
	steppedAt mono.Time
	// The clients are asked for a predecessor's state until asksUntil. The last report came at heardAt.
	asksUntil, heardAt mono.Time
	// terms were sent to every client at sentAt.
	terms  *pb.CellTerms
	sentAt mono.Time
}

// harmTo returns a service's, for one more client.
func (c *Cell) harmTo(service string) *harm {
	i := slices.IndexFunc(c.harms, func(h *harm) bool { return h.service == service })
	if i < 0 {
		if len(c.harms) >= maxServices {
			c.harms = slices.DeleteFunc(c.harms, func(h *harm) bool { return h.clients == 0 })
		}
		i, c.harms = len(c.harms), append(c.harms, &harm{service: service})
	}
	c.harms[i].clients++
	return c.harms[i]
}

// hearBaselines takes a client's report, which may be nil.
func (c *Cell) hearBaselines(h *harm, r *pb.ClientReport) {
	if r == nil {
		return
	}
	if h.scope == nil {
		h.inbox, h.scope, h.tails, h.steppedAt = meter.NewMerger(0), governor.NewCell(harmLag), tails{}, c.now
		h.trial, h.asksUntil = c.newTrial(h.service), c.now.Add(askFor)
	}
	h.heardAt = c.now
	c.hearSlices(&h.trial, r)
	c.takeCuts(h, r.Cuts)
	c.takeOver(h, r.Saved)
	h.inbox.AddClient(r)
	if h.tails.glance(c.now, r.Endpoints) {
		terms := proto.CloneOf(h.terms)
		terms.Cutoffs = h.tails.tell(c.now)
		c.announce(h, terms)
	}
}

// govern takes the governor's step, if that is due, and tells the clients what they need to know.
func (c *Cell) govern(h *harm) {
	c.runTrial(h)
	elapsed := c.now.Sub(h.steppedAt)
	if h.scope == nil || elapsed < harmStep {
		return
	}
	h.steppedAt = c.now
	report := h.inbox.Drain().GetClients()
	endpoints := report.GetEndpoints()
	c.followPlans(h, endpoints)
	step := governor.Step{Elapsed: elapsed, Covered: elapsed, Endpoints: endpoints, Tried: trial.Covers(report), Hosts: c.reservedHosts()}
	if step.Hosts != nil {
		step.Stolen = step.Hosts.Stolen
	}
	h.scope.Advance(step)

	h.tails.learn(c.now, endpoints, c.busiest())
	terms := &pb.CellTerms{Cuts: h.scope.Cuts(), Troubled: h.scope.Troubled(), Cutoffs: h.tails.tell(c.now), Trial: h.trial.Terms(), Verdicts: c.verdicts(&h.trial)}
	c.sign(h, terms.Cuts)
	if c.now.Sub(h.heardAt) >= awayAfter {
		h.asksUntil = c.now.Add(askFor)
	}
	terms.WantsSaved = c.now < h.asksUntil
	if isNews(terms, h.terms) || c.now.Sub(h.sentAt) >= repeatTerms {
		if !terms.WantsSaved {
			terms.Saved = c.save(h)
		}
		c.announce(h, terms)
	}
}

// isNews reports whether terms differ by enough to be worth a message to every client, which loads their machines however deep a cut is.
func isNews(terms, told *pb.CellTerms) bool {
	near := func(a, b float64) bool { return math.Abs(a-b) <= newsFrom*max(a, b) }
	sameCut := func(a, b *pb.CutStatus) bool {
		return a.Plan == b.Plan && a.Endpoint == b.Endpoint && a.State == b.State && (near(a.ClientRate, b.ClientRate) || math.Abs(a.Share-b.Share) < newsFrom)
	}
	sameCutoff := func(a, b *pb.CellCutoff) bool {
		return a.Endpoint == b.Endpoint && a.Watched == b.Watched && near(float64(a.SafeCutoffUs), float64(b.SafeCutoffUs))
	}
	return terms.Trial != told.GetTrial() || terms.WantsSaved != told.GetWantsSaved() || !slices.Equal(terms.Troubled, told.GetTroubled()) ||
		!slices.EqualFunc(terms.Cuts, told.GetCuts(), sameCut) || !slices.EqualFunc(terms.Cutoffs, told.GetCutoffs(), sameCutoff)
}

func (c *Cell) announce(h *harm, terms *pb.CellTerms) {
	h.terms, h.sentAt = terms, c.now
	for _, client := range c.clients {
		if client.harm == h {
			c.tell(client, &pb.ToClient{Terms: terms})
		}
	}
}

// reservedHosts sums up those that serve baseline, or is nil if the cell has none.
func (c *Cell) reservedHosts() *governor.Hosts {
	if !slices.ContainsFunc(c.hosts, func(h *Host) bool { return !h.Opportunistic }) {
		return nil
	}
	var all governor.Hosts
	var cores float64
	for _, h := range c.hosts {
		if !h.Opportunistic && h.open && !h.silent {
			own := float64(max(h.Cores, 1))
			all.Stolen, all.Squeezed, cores = all.Stolen+own*h.starved.Stolen, all.Squeezed || h.starved.Squeezed, cores+own
		}
	}
	if cores == 0 {
		return &governor.Hosts{Unheard: true}
	}
	all.Stolen /= cores
	return &all
}
