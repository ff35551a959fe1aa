package services

import (
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/patch"
	"github.com/lanternfeed/ebb/internal/control/policy"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// maxUnheard is how many reports may wait for one service: two seconds' worth from the most relays. Further ones are lost.
const maxUnheard = 2048

// A Turn is one service's chance to take in its reports and do what is due, such as pricing.
// Until Run ends, nothing else touches that service's policy, and nothing waits for it.
type Turn struct {
	all     *All
	service *service
	at      mono.Time
	orders  Orders
	heard   []heard
	several bool
}

// heard is one relay's word on one service.
type heard struct {
	report *pb.Report // may be nil
	// inForce says that the relay holds a lease under the predecessor's terms with that serial.
	inForce bool
	serial  uint64
}

// Change is what one turn has come to.
type Change struct {
	Service string
	// Terms is nil if the last ones stand.
	Terms *pb.Terms
	// Cut says that they should reach clients without waiting for their renewals.
	Cut bool
	// The terms allow for all that was told before At, and for Orders.
	At     mono.Time
	Orders Orders
	// Text is the terms as they are sent. They lack the UnsentShards that a grant has no room for.
	Text         *patch.Text
	UnsentShards int
}

func (a *All) begin(s *service) *Turn {
	s.orders, s.tightened = Orders{a.settings, s.config}, false
	t := &Turn{all: a, service: s, at: a.now, orders: s.orders, heard: s.unheard, several: len(a.list) > 1}
	s.busy, s.inTurn, s.passedOver, s.turnAt, s.round = true, true, false, a.now, a.round
	s.unheard, s.hurried, s.hurrying = nil, false, s.hurried
	return t
}

// Service is the name of the one whose turn it is.
func (t *Turn) Service() string { return t.service.name }

// Run takes the turn, and reports whether its terms are a cut. elapsed, which may be nil, tells what the turn has cost so far.
func (t *Turn) Run(elapsed func() time.Duration) (cut bool) {
	a, s := t.all, t.service
	for _, h := range t.heard {
		if h.report != nil {
			s.Report(t.at, h.report)
		}
		if h.inForce {
			s.InForce(t.at, h.serial)
		}
	}
	out, change := s.Advance(t.at), Change{Service: s.name, At: t.at, Orders: t.orders}
	if out.Terms != s.out.Terms {
		change.Cut = out.Cut || reopens(s.out.Terms, out.Terms)
		s.encoder.encode(out.Terms, t.several, &change)
	}
	var took time.Duration
	if elapsed != nil {
		took = elapsed()
	}

	a.mu.Lock()
	defer a.mu.Unlock()
	s.cost = min(max(took, time.Duration(costFade*float64(s.cost))), mostCost)
	if s.inTurn, s.hurrying = false, false; a.byName[s.name] == s {
		a.take(s, out, change)
	}
	s.release()
	return change.Cut
}

// reopens reports whether a pool has replicas again. The new prices are for no more than have come, so all clients may have them at once.
func reopens(old, next *pb.Terms) bool {
	return slices.ContainsFunc(next.Pools, func(p *pb.PoolTerms) bool {
		return !p.Reserved && !p.Closed && slices.ContainsFunc(old.GetPools(), func(was *pb.PoolTerms) bool { return was.Name == p.Name && was.Closed && was.Cores == 0 })
	})
}

// take keeps what a turn has come to for the next Collect.
func (a *All) take(s *service, out policy.Output, change Change) {
	a.changes, s.out = append(a.changes, change), out
	if out.Save != nil {
		s.saved, s.belongings, a.unsaved = out.Save, policy.BelongingsIn(out.Save), true
	}
	if out.Restrained {
		s.belongings, a.restrained = s.Belongings(), true
	}
	if out.Step != nil {
		s.steps = append(s.steps[max(len(s.steps)+1-waitingSteps, 0):], *out.Step)
	}
}

// Settled reports whether every service's terms allow for the operators' decisions, and for what relays have said of a predecessor's.
func (a *All) Settled() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, s := range a.list {
		if s.hurried || s.hurrying {
			return false
		}
	}
	return len(a.changes) == 0
}
