package policy

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/control/governor"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// This file says why clients hold a plan back: for a cut, for its start, or for a test. No decision rests on it.

const (
	// notablyThrottled is more of a plan's requests than a few of the coin's routine slices take.
	notablyThrottled = 0.2
	// A start or a test that takes longer than usualHold is worth a look.
	usualHold = 30 * time.Second

	routineText = "A coin turns %s off for a moment now and then, to measure what extra work does to baseline."
	testingText = "Ebb is testing whether extra work slows baseline, and has found nothing against %s so far."
)

// hold follows the requests that win a plan and are throttled. Cells tell of their cuts, but not of their starts and tests.
type hold struct {
	throttled, won float64
	// lasted is how long it has been notable with no cut, and starting says that it began with the plan's start.
	lasted   time.Duration
	starting bool
}

func (h *hold) share() float64 { return ratio(h.throttled, h.won) }

// learnHold takes a step's reports.
func (b *Brain) learnHold(p *plan, elapsed time.Duration, r *pb.ClientReport) {
	h, keep := &p.hold, fade(elapsed, statusMemory)
	h.throttled, h.won = h.throttled*keep, h.won*keep
	for _, e := range r.GetEndings() {
		if e.Plan == p.Name {
			if h.won += float64(e.Count); choose.Reason(e.Reason) == choose.Throttled {
				h.throttled += float64(e.Count)
			}
		}
	}
	if h.share() < notablyThrottled || h.won < 1 || len(b.cutsOf(p)) > 0 {
		h.lasted, h.starting = 0, false
		return
	}
	h.lasted, h.starting = h.lasted+elapsed, h.starting || p.startsFor > 0
}

func (b *Brain) cutsOf(p *plan) []*pb.CutStatus {
	return slices.DeleteFunc(b.cuts(), func(c *pb.CutStatus) bool { return c.Plan != p.Name })
}

// holdCause is why a plan with no cut is throttled.
func (p *plan) holdCause() cause {
	switch {
	case p.startsFor > 0 || p.hold.starting:
		return cause{"ramping", p.Name, growingText}
	case p.hold.lasted > 0:
		return cause{"guard", p.Name, testingText}
	}
	return cause{"guard", p.Name, routineText}
}

// describeHold adds how deep and how long a start or a test is to its constraint, and what to expect.
func (p *plan) describeHold(c *pb.Constraint) *pb.Constraint {
	if p.hold.lasted == 0 {
		return c
	}
	c.Detail += fmt.Sprintf(" It has been held back for %.0f s, lately from %.0f%% of the requests that win it.", p.hold.lasted.Seconds(), 100*p.hold.share())
	switch {
	case p.inVain >= idleAttempts && c.Kind == "ramping":
		c.Remedy = "It cannot grow while its attempts are refused or fail, so mend that first."
	case p.hold.lasted > usualHold:
		c.Remedy = "That is longer than usual: baseline's latency is unsteady, or rises with some plan's work. Look for stolen time, and for what plans share with baseline. `ebb stop --plan NAME` takes a suspect out."
	}
	return c
}

// holdStatus is nil unless a plan is notably held back with no cut.
func (p *plan) holdStatus(recent *recentEndings) *pb.HoldStatus {
	if p.hold.lasted == 0 || recent.requests == 0 {
		return nil
	}
	return &pb.HoldStatus{Why: p.describeHold(p.holdCause().constraint(recent.share(p.Name, choose.Throttled))), Overdue: p.hold.lasted > usualHold}
}

// cutCauses adds the requests that clients kept from a plan to those that its toll did, and says why.
func (b *Brain) cutCauses(p *plan, recent *recentEndings, shares map[cause]float64) {
	throttled, cuts, why := recent.share(p.Name, choose.Throttled), b.cutsOf(p), p.holdCause()
	if len(cuts) > 0 {
		if why = (cause{"guard", p.Name, "The governor holds %s back " + governor.Describe(cuts[0])}); len(cuts) > 1 {
			why.text += fmt.Sprintf(" `ebb status` lists all %d of its cuts.", len(cuts))
		}
	}
	if len(cuts) > 0 || p.hold.lasted > 0 {
		shares[why] = alsoCut(shares, ratio(throttled, recent.chose(p.Name)))
	}
	shares[why] += shares[tollCause(p.Name)] + throttled
	delete(shares, tollCause(p.Name))
}

// alsoCut takes from a full pool's share those requests that a cut would have kept out anyway. Prices know nothing of
// a trial's cuts or a cell's, so a pool may be priced as full though it is not.
func alsoCut(shares map[cause]float64, part float64) (taken float64) {
	for c, share := range shares {
		if c.text == fullText {
			taken, shares[c] = taken+share*part, share*(1-part)
		}
	}
	return taken
}

// tollCause stands for the requests that a cut's toll keeps out, until cutCauses says why.
func tollCause(plan string) cause { return cause{kind: "guard", name: plan} }
