package policy

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lanternfeed/ebb/internal/base/failure"
	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/control/market"
	"github.com/lanternfeed/ebb/internal/control/tail"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A cause is what keeps one request from a plan. Its text is a sentence in
// which %s, if present, stands for the name.
type cause struct{ kind, name, text string }

func (c cause) sentence() string {
	if c.kind == "failure" || c.kind == "dispatcher" || c.kind == "twin" { // These quote a peer, which may hold anything.
		return c.text
	}
	return strings.Replace(c.text, "%s", cmp.Or(c.name, `""`), 1)
}

func (c cause) constraint(share float64) *pb.Constraint {
	return &pb.Constraint{Kind: c.kind, Name: c.name, Share: share, Detail: c.sentence(), Remedy: c.remedy()}
}

// leastShown is the smallest share that is worth a line.
const leastShown = 0.001

// A plan that fails is refused by gates that rest, and priced as one that does not finish. So these causes may follow from failures.
const (
	refusedText  = "The dispatcher turned %s away: its hosts were busy or resting when these came."
	limitedText  = "The dispatcher turned %s away: its hosts were at the operator's `ebb limit`, or had more valuable work."
	restingText  = "The dispatcher turned %s away: its hosts were resting after another plan failed on them, or had more valuable work."
	shardText    = "The dispatcher turned %s away: it was unlikely to get through the work on its shard in time."
	noHostText   = "No host in the clients' cells was taking %s: they had left, were silent, or were resting after failures."
	unlikelyText = "On endpoint %s these are unlikely to finish by the cutoff."
	noCutoffText = "Endpoint %s has no cutoff yet, or these requests' deadlines leave no time."
	noTimeText   = "Baseline's p99 is too short to leave any time."
	poolCutText  = "The budget of pool %s was cut, because extra work slowed baseline there."
	fullText     = "Pool %s is full of more valuable work."
	heldBackText = "Pool %s is mostly idle, but its gates hold back: their handlers may not yield, make much garbage or fail, or their hosts may be short of CPU or quota."
	heldOutText  = "These are held out, to measure the plan's value."
	outbidText   = "These are better off with %s."
	growingText  = "Plan %s is starting, and grows only as fast as it is shown not to slow baseline."
	rampingText  = "Some clients want %s far more often than the prices foresaw, and hold back until those catch up."
)

const noLiveGate = "no live gate"

var followsFailures = []string{refusedText, limitedText, restingText, noHostText, shardText, unlikelyText, fullText, heldBackText, outbidText, rampingText, growingText}

// Explain says what keeps requests from a plan, by asking of each request in
// the sample why it does not get it. It changes nothing.
func (b *Brain) Explain(_ mono.Time, name string) (*pb.Explanation, error) {
	p := slices.IndexFunc(b.plans, func(p *plan) bool { return spelling.Same(p.Name, name) })
	if p < 0 {
		var known []string
		for _, p := range b.plans {
			known = append(known, p.Name)
		}
		return nil, fmt.Errorf("there is no plan %q; the configuration has %s", name, cmp.Or(strings.Join(known, ", "), "none"))
	}
	name = b.plans[p].Name
	recent := b.traffic.recent()
	shares := map[cause]float64{}
	var zones []*pb.ZoneExplanation
	meant := audience{share: 1}
	if c, ok := b.blanketCause(p); ok {
		if shares[c] = 1; c.kind != "traffic" {
			recent = &recentEndings{} // They are from before it.
		}
	} else {
		meant = b.audienceOf(p)
		zones = b.explainOwnZones(name, b.sampleCauses(p, meant), shares)
		unchosenCauses(name, recent, meant, shares)
		b.endingCauses(b.plans[p], recent, shares)
	}
	e := &pb.Explanation{Plan: name, Coverage: recent.share(name, choose.Enhanced), Zones: zones}
	balance(shares, 1-e.Coverage, meant.leastShown())
	if e.Elsewhere = shares[elsewhere]; e.Elsewhere > 0 {
		e.Endpoints = meant.names()
	}
	delete(shares, elsewhere)
	b.blameTwins(b.plans[p], shares)
	e.Shortfall = b.shortfall(p, recent, meant, shares)
	for c, share := range shares {
		if share < meant.leastShown() {
			continue
		}
		row := c.constraint(share)
		if c == b.plans[p].holdCause() {
			row = b.plans[p].describeHold(row)
		}
		e.Constraints = append(e.Constraints, row)
	}
	slices.SortFunc(e.Constraints, func(a, b *pb.Constraint) int {
		return cmp.Or(cmp.Compare(weight(b, e), weight(a, e)), cmp.Compare(a.Detail, b.Detail))
	})
	return e, nil
}

// closedShare is the share of requests for which the leader knows of no live gate.
func closedShare(shares map[cause]float64) (closed float64) {
	for c, share := range shares {
		if strings.Contains(c.text, noLiveGate) {
			closed += share
		}
	}
	return closed
}

// unchosenCauses adds the requests for which clients chose no plan, on grounds that the leader's prices
// do not show. They may be another service's, so they count only as far as this plan misses requests that prices give it.
func unchosenCauses(plan string, recent *recentEndings, meant audience, shares map[cause]float64) {
	unchosen := map[cause]float64{
		{"gates", plan, noHostText}: max(recent.share("", choose.NoCapacity)-closedShare(shares)-mostStretch*meant.closedElsewhere, 0),
		{"lease", "", "These clients hold no lease, or one that is about to end."}:                                                        recent.share("", choose.NoLease),
		{"caller", "", "These clients have extra work switched off."}:                                                                     recent.share("", choose.Off),
		{"ramping", "", "These clients are phasing extra work in under a new lease."}:                                                     recent.share("", choose.Ramping),
		{"starved", "", "These clients are short of CPU, and hold their own plans back."}:                                                 recent.share("", choose.Starved),
		{"crowded", "", "These clients have no room to hold more replies for their plans. If they have workers to spare, state MaxHeld."}: recent.share("", choose.Crowded),
	}
	var all float64
	for _, share := range unchosen {
		all += share
	}
	given := 1.0
	for c, share := range shares {
		if c.text != heldOutText {
			given -= share
		}
	}
	missing := min(max(given-recent.chose(plan), 0), all)
	shares[cause{"holdout", "", heldOutText}] *= 1 - ratio(missing, given)
	for c, share := range unchosen {
		shares[c] = missing * ratio(share, all)
	}
}

// endingCauses adds what befell the requests that prices did give the plan.
func (b *Brain) endingCauses(p *plan, recent *recentEndings, shares map[cause]float64) {
	name, refused := p.Name, refusedText
	if b.limited() { // Each gate keeps to it, so it may bind in a busy cell though prices show room.
		refused = limitedText
	}
	if slices.ContainsFunc(b.plans, func(other *plan) bool { return other != p && b.failing(other.Name) > restsGates && sharePool(p, other) }) {
		refused = restingText
	}
	// Clients that know of no toll are held back by their ceilings instead.
	shares[cause{"ramping", name, rampingText}] = max(recent.share(name, choose.Ramping)-shares[tollCause(name)], 0)
	b.cutCauses(p, recent, shares)
	shares[cause{"gates", name, refused}] = recent.share(name, choose.Refused)
	shares[cause{"shard", name, shardText}] = recent.share(name, choose.ShardBusy)
	shares[cause{"cutoff", name, lateText}] = recent.share(name, choose.Late)
	shares[cause{"cutoff", name, tooOldText}] = recent.share(name, choose.NoCutoff)
	shares[cause{"cap", b.fullestCap(p), cappedText}] = recent.share(name, choose.Capped)
	shares[cause{"store", b.busiestStore(p), storeBusyText}] = recent.share(name, choose.StoreBusy)
	troubles := b.traffic.troubles.of(name, recent.requests)

	// Requests that found no host, beyond those that a closed pool or a dispatcher accounts for.
	noHost := recent.share(name, choose.NoCapacity) + recent.share(name, choose.NoDispatcher)
	for _, t := range troubles {
		if t.Cause == string(failure.NoDispatcher) {
			// A plan that cannot run does not grow, and as many of those that wait for it to would have had none.
			growing := cause{"ramping", name, growingText}
			waiting := shares[growing] * min(ratio(t.Share, recent.chose(name)-recent.share(name, choose.Throttled)), 1)
			shares[growing] -= waiting
			shares[cause{"dispatcher", "", fmt.Sprintf("Clients have no dispatcher that serves their cell: %q.", t.Text)}] = t.Share + waiting
			noHost -= t.Share
		}
	}
	shares[cause{"gates", name, noHostText}] += max(noHost-closedShare(shares), 0)

	// As many of the requests that were kept out would have failed as of those that were let in.
	var followed float64
	failing := b.failing(name)
	for c, share := range shares {
		if slices.Contains(followsFailures, c.text) {
			followed, shares[c] = followed+share, share*(1-failing)
		}
	}
	failed := recent.share(name, choose.Failed)
	for _, t := range troubles {
		if t.Cause == string(failure.NoDispatcher) {
			continue
		}
		failed -= t.Share
		text := fmt.Sprintf("%.3g%% of the attempts that ran to their end failed: %q.", 100*t.OfAttempts, t.Text)
		if t.OfAttempts > restsGates {
			text += " Gates rest after failures, so more are refused or never tried."
		}
		shares[cause{"failure", t.Cause, text}] = t.Share + followed*t.OfAttempts
	}
	shares[cause{"failure", "", "Attempts failed with their baselines, or with errors that the clients' logs give."}] = failed
}

// restsGates is about the share of failures at which a gate begins to rest.
const restsGates = 0.25

// failing is the share of a plan's attempts that have lately failed, of those that were neither refused nor late.
func (b *Brain) failing(plan string) (share float64) {
	for _, t := range b.traffic.troubles.of(plan, 0) {
		share += t.OfAttempts
	}
	return min(share, 1)
}

func sharePool(one, other *plan) bool {
	for _, stage := range other.Stages {
		for _, own := range one.Stages {
			if own.Pool == stage.Pool {
				return true
			}
		}
	}
	return false
}

// blanketCause returns a cause that holds for every request, if there is one.
func (b *Brain) blanketCause(p int) (cause, bool) {
	plan := b.plans[p]
	switch {
	case b.stopped:
		return cause{"stop", "", "An operator has stopped all extra work. `ebb resume` lifts that."}, true
	case b.limit == 0:
		return cause{"limit", "", "An operator has limited extra work to 0%. `ebb limit 100%` lifts that."}, true
	case b.isStopped(plan):
		return cause{"limit", plan.Name, "An operator has limited the plan to 0%. `ebb limit 100% --plan %s` lifts that."}, true
	case plan.Mode == pb.PlanMode_PLAN_MODE_OFF:
		return cause{"mode", plan.Name, "The mode of %s is off."}, true
	case b.traffic.idle():
		return cause{"traffic", "", fmt.Sprintf("This leader has heard of no request for %v.", b.traffic.sinceRequest.Round(time.Second))}, true
	case b.market != nil:
		return cause{}, false
	case len(b.out.Terms.GetEndpoints()) == 0 && slices.ContainsFunc(slices.Collect(maps.Values(b.endpoints)), func(t *tail.Tail) bool { return t.Low.P99 > 0 }):
		return cause{"cutoff", "", noTimeText}, true
	}
	return cause{"traffic", "", fmt.Sprintf("This leader has not seen enough requests yet: a cutoff needs %d from one endpoint.", tail.Samples)}, true
}

// sampleCauses returns what prices keep requests from the plan for, in shares of all requests and by zone.
// The cause with no kind stands for those that get it.
func (b *Brain) sampleCauses(p int, meant audience) map[string]map[cause]float64 {
	plan, byZone := b.plans[p], map[string]map[cause]float64{}
	for v := range b.market.For(p).Verdicts(p) {
		if byZone[v.Zone] == nil {
			byZone[v.Zone] = map[cause]float64{}
		}
		shares, share, segment := byZone[v.Zone], v.Share, v.Terms
		if !meant.has(v.Endpoint) {
			shares[elsewhere] += share
			continue
		}
		c, kept := b.causeFor(v, p)
		shares[c] += share * kept
		share *= 1 - kept
		shares[maxCoverage(segment)] += share * segment.Skip
		share *= 1 - segment.Skip
		switch plan.Mode {
		case pb.PlanMode_PLAN_MODE_SHADOW:
			shares[cause{"mode", plan.Name, "These would get %s, but its mode is shadow."}] += share
		case pb.PlanMode_PLAN_MODE_DARK:
			shares[cause{"mode", plan.Name, "These compute %s and discard it, because its mode is dark."}] += share
		default:
			shares[cause{"holdout", "", heldOutText}] += share * segment.Plans[p].Holdout
			shares[cause{}] += share * (1 - segment.Plans[p].Holdout)
		}
	}
	return byZone
}

func maxCoverage(segment *pb.SegmentTerms) cause {
	return cause{"segment", segment.Name, "Segment %s is at its max_coverage."}
}

// causeFor returns what keeps a request from plan p, and the chance that it does.
func (b *Brain) causeFor(v *market.Verdict, p int) (cause, float64) {
	name := b.plans[p].Name
	segment, o := v.Terms, v.Option
	switch {
	case b.limitIn(v.Zone) == 0:
		return b.zoneCause(v.Zone), 1
	case v.Weighed == choose.UserHoldout:
		return cause{"holdout", "", "These users are in the sticky holdout."}, 1
	case v.Weighed == choose.Ceiling:
		return maxCoverage(segment), 1
	case v.Weighed == choose.NoCutoff:
		return cause{"cutoff", v.Endpoint, noCutoffText}, 1
	case !v.Has(name):
		return cause{"caller", name, notOfferedText}, 1
	case !v.Eligible:
		return cause{"users", name, "These users are outside the share that %s is on for."}, 1
	case segment.Plans[p].Ceiling == 0:
		return cause{"value", segment.Name, "The plan was measured to do harm in segment %s, and is withdrawn there."}, 1
	case o.Value <= 0:
		return cause{"value", segment.Name, "The plan is worth nothing to these requests of segment %s."}, 1
	}
	switch best, cost := v.Best, v.Cost; {
	case best == p:
		return cause{}, 0
	case best >= 0 && v.Dark == p:
		return cause{"plan", b.plans[best].Name, "These get %s, which is live. A dark plan runs only on those that are held out from it."}, 1 - segment.Plans[best].Holdout
	case o.Gain == 0 && b.plans[p].Mode == pb.PlanMode_PLAN_MODE_SHADOW:
		return cause{"cutoff", v.Endpoint, "In one piece the plan takes longer than endpoint %s allows. If it splits its work, dark mode will show whether it finishes."}, 1
	case best >= 0 && o.Gain > cost+segment.Bar:
		return cause{"plan", b.plans[best].Name, outbidText}, 1
	case o.Value > cost+segment.Bar && o.Gain < o.Value/2:
		return cause{"cutoff", v.Endpoint, unlikelyText}, 1
	case segment.Bar > 0 && segment.Bar >= cost:
		return maxCoverage(segment), 1
	}
	return b.dearest(p, v.Zone, v.Dearest()), 1
}

// strayGate is a sentence to add to a cause, or nothing.
func (b *Brain) strayGate() string {
	if notes := b.strayGates(); len(notes) > 0 {
		return " " + notes[0]
	}
	return ""
}

// dearest returns the resource that makes up most of a plan's price.
func (b *Brain) dearest(p int, zone string, item market.Item) cause {
	pool, closed := b.pools[item.Pool], item.Closed
	strictest := b.strictestZone(pool, zone)
	switch {
	case item.Toll && b.market.Yields(p):
		return cause{"mode", b.plans[p].Name, "The mode of %s is dark, so it gets little more of a pool, a cap or a segment than live plans leave."}
	case item.Toll && b.limitedTo(b.plans[p]) < b.mostAttempts(b.plans[p]):
		return cause{"limit", b.plans[p].Name, "An operator has limited the plan. `ebb limit 100% --plan %s` lifts that."}
	case item.Toll:
		return tollCause(b.plans[p].Name)
	case item.Cap != "":
		return cause{"cap", item.Cap, "Cap %s is used up by more valuable requests."}
	case closed && b.limitIn(strictest) == 0, !closed && pool.booking(b.limitIn(strictest)) < pool.booking(b.limit):
		return b.zoneCause(strictest)
	case closed && !pool.Gated():
		return cause{"pool", pool.Name, "Pool %s has no spare capacity, as far as the clients have reported."}
	case closed && item.ByShard:
		return cause{"shard", pool.Name, "These requests' shards of %s have " + noLiveGate + "." + b.strayGate()}
	case closed && pool.cores > 0 && len(pool.portions) > 0 && pool.portions[zone].Cores == 0:
		return cause{"pool", pool.Name, "These requests' cells have " + noLiveGate + " of %s, and none is on loan to them. Others may need those more, or be too far away to pay."}
	case closed:
		return cause{"pool", pool.Name, "Pool %s has " + noLiveGate + ", or no spare capacity." + b.strayGate()}
	case pool.booking(b.limit) < pool.booking(1):
		return cause{"limit", pool.Name, fmt.Sprintf("An operator has limited extra work to %.0f%% of the spare capacity of %%s. `ebb limit 100%%` lifts that.", b.limit*100)}
	case pool.Store:
		return b.storeCause(pool)
	case item.DearShard != nil:
		return cause{"shard", pool.Name + "/" + *item.DearShard, "Shard %s is fuller than the others."}
	case pool.cut:
		return cause{"pool", pool.Name, poolCutText}
	case pool.holdsBack():
		return cause{"gates", pool.Name, heldBackText}
	}
	return cause{"pool", pool.Name, fullText}
}
