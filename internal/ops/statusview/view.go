// Package statusview words a cluster's status for people. `ebb status` and the status page both
// show what it returns.
package statusview

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/failure"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Tone is how much attention a Note deserves.
type Tone string

// The tones, which are also the page's CSS classes.
const (
	Good Tone = "good"
	Idle Tone = "idle"
	Warn Tone = "warn"
	Bad  Tone = "bad"
)

// View is a status, worded.
type View struct {
	// Notes answer "is it Ebb?". The first says whether extra work is running.
	Notes []Note
	// Cluster is one line about the control plane.
	Cluster string
	// Tables leaves out those with no rows.
	Tables []Table
}

// Note is one sentence.
type Note struct {
	Tone Tone
	Text string
}

// New words a status.
func New(s *pb.ClusterStatus) View {
	p := s.GetPolicy()
	v := View{
		Notes: append([]Note{headline(s)}, warnings(s)...),
		Cluster: fmt.Sprintf("Leader %s (epoch %d). Relays %d, clients %d, gates %d. Next tick in %.0f s.",
			s.GetLeader(), s.GetEpoch(), s.GetRelays(), s.GetClients(), s.GetGates(), p.GetNextTickS()),
	}
	if first := &v.Notes[0]; first.Tone == Good && slices.ContainsFunc(v.Notes, func(n Note) bool { return n.Tone == Warn || n.Tone == Bad }) {
		first.Tone = Warn
	}
	for _, t := range []Table{services(s), promises(p), endpoints(p), plans(p), resources(p), zones(s), zonePools(p), stores(p), caps(p), endings(p)} {
		if len(t.Rows) > 0 {
			v.Tables = append(v.Tables, t)
		}
	}
	return v
}

func headline(s *pb.ClusterStatus) Note {
	p := s.GetPolicy()
	switch stop := s.GetControls().GetStop(); {
	case stop != nil:
		return Note{Bad, fmt.Sprintf("STOPPED by %q at %s: %q. `ebb resume` ends the stop.", stop.GetWho(), When(stop), stop.GetWhy())}
	case len(p.GetPlans()) == 0:
		return Note{Idle, "Idle: no plan is configured. See `ebb config apply`."}
	case p.GetRequestsPerS() == 0:
		return Note{Idle, "Idle: no client reports any request."}
	default:
		return Note{Good, fmt.Sprintf("Running: %s of %.0f requests/s are enhanced, and %s of extra CPU is wasted.%s",
			Percent(p.GetCoverage()), p.GetRequestsPerS(), Percent(p.GetWastedShare()), standings(p))}
	}
}

// staleEstimatesS is when the ledger's silence is worth a mention. It is asked every few seconds.
const staleEstimatesS = 30

func warnings(s *pb.ClusterStatus) (notes []Note) {
	if n := s.GetUnstoppedGates(); n > 0 {
		notes = append(notes, Note{Bad, fmt.Sprintf("Gates that still run extra work, or have yet to answer: %d. `ebb stop --wait` names them.", n)})
	}
	notes = append(notes, brokenPromises(s.GetPolicy())...)
	if limit := s.GetControls().GetLimit(); limit < 1 {
		notes = append(notes, Note{Idle, fmt.Sprintf("Limited to %s of spare capacity. `ebb limit 100%%` lifts the limit.", Percent(limit))})
	}
	notes = append(notes, withdrawals(s.GetPolicy())...)
	notes = append(notes, refusals(s.GetPolicy())...)
	notes = append(notes, scopes(s)...)
	notes = append(notes, cuts(s.GetPolicy())...)
	notes = append(notes, holds(s.GetPolicy())...)
	for _, r := range s.GetPolicy().GetResources() {
		if r.GetGates() == 0 && r.GetShard() == "" && !r.GetLocal() {
			notes = append(notes, Note{Idle, fmt.Sprintf("The pool %s has no usable gate, so plans that need it are not run.", resourceName(r))})
		}
		if r.GetHarmed() {
			notes = append(notes, Note{Bad, fmt.Sprintf("Extra work slowed baseline on %s, so its share was cut to %s.", resourceName(r), Percent(r.GetShare()))})
		}
	}
	notes = append(notes, slowStores(s.GetPolicy())...)
	notes = append(notes, troubles(s.GetPolicy())...)
	for _, text := range s.GetPolicy().GetNotes() {
		notes = append(notes, Note{Idle, Printable(text)})
	}
	if age := s.GetEstimatesAgeS(); age > staleEstimatesS {
		notes = append(notes, Note{Bad, fmt.Sprintf("The ledger has not answered for %.0f s, so values are stale. See `ebb members`.", age)})
	}
	return notes
}

// notableTrouble is the share of a plan's attempts, or of the requests that chose any plan, that earns a note. `ebb explain` shows rarer ones.
const notableTrouble = 0.01

// troubles names each plan's commonest failure, and why clients have no dispatcher.
func troubles(p *pb.PolicyStatus) (notes []Note) {
	var unsent pb.TroubleStatus
	var attempted float64
	for _, plan := range p.GetPlans() {
		attempted += plan.GetAttempted()
		var failing float64
		var commonest *pb.TroubleStatus
		for _, t := range plan.GetTroubles() {
			if t.GetCause() == string(failure.NoDispatcher) {
				unsent.Share, unsent.Text = unsent.Share+t.GetShare(), t.GetText()
			} else {
				failing, commonest = failing+t.GetOfAttempts(), cmp.Or(commonest, t)
			}
		}
		if failing >= notableTrouble {
			notes = append(notes, Note{Bad, fmt.Sprintf("The plan %s fails in %s of the attempts that run to their end. The commonest error is %q.",
				Printable(plan.GetName()), Percent(min(failing, 1)), commonest.GetText())})
		}
	}
	// A plan that cannot run hardly grows, so it may never reach a notable share of all requests.
	if unsent.Share > notableTrouble*min(unsent.Share+attempted, 1) {
		notes = append(notes, Note{Bad, fmt.Sprintf("%s of requests run no plan, because no dispatcher serves their client: %q.", Percent(min(unsent.Share, 1)), unsent.Text)})
	}
	return notes
}

// resourceName is pool or pool/shard.
func resourceName(r *pb.ResourceStatus) string {
	if r.GetShard() == "" {
		return Printable(r.GetPool())
	}
	return Printable(r.GetPool() + "/" + r.GetShard())
}

// When is the time of a change, in UTC.
func When(c *pb.LoggedChange) string {
	return time.UnixMilli(c.GetUnixMs()).UTC().Format(time.RFC3339)
}
