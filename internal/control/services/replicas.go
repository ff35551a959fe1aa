package services

import (
	"cmp"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/advice"
	"github.com/lanternfeed/ebb/internal/control/cells"
	"github.com/lanternfeed/ebb/internal/control/policy"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// DrawEvery is the least time between two demand curves, however many services there are.
const DrawEvery = 125 * time.Millisecond

// Relays count as out of touch after relaysSilent. Once they are back, clients have clientsReturn to find them.
const relaysSilent, clientsReturn = 3 * time.Second, 10 * time.Second

// noteRelay notes that one has been heard.
func (a *All) noteRelay(now mono.Time) {
	if now >= a.inTouchUntil {
		a.inTouchSince = now
	}
	a.inTouchUntil = now.Add(relaysSilent)
}

// DrawCurves draws the next service's demand for a pool of replicas, if that is due. It takes as long as several pricings,
// but works on a copy, so no turn waits for it. Only one goroutine at a time may call it.
func (a *All) DrawCurves() {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := a.now
	if now.Sub(a.drawnAt) < DrawEvery || now >= a.inTouchUntil {
		return
	}
	a.drawnAt = now
	// Silence is a lack of demand only if requests would have been heard of.
	mayIdle := now.Sub(a.inTouchSince) >= clientsReturn
	for range a.list {
		a.drawn = (a.drawn + 1) % len(a.list)
		s, left := a.list[a.drawn], patience/10
		var survey *policy.Survey
		a.read(s, &left, func() {
			if mayIdle || !s.Idle() {
				survey = s.Survey(now)
			}
		})
		if survey == nil {
			continue
		}
		a.mu.Unlock()
		survey.Draw()
		a.mu.Lock()
		if a.read(s, new(patience), survey.Learn) {
			a.joinDemands(now)
		}
		return
	}
}

// findJoint keeps a joint demand for each pool of replicas that is shared.
func (a *All) findJoint() {
	before := a.joint
	a.joint = map[string]*advice.Demand{}
	for _, p := range a.settings.Config.Pools {
		if p.Opportunistic && a.users[policy.Shared{Pool: p.Name}] != nil {
			a.joint[p.Name] = cmp.Or(before[p.Name], &advice.Demand{})
		}
	}
	for _, s := range a.list {
		s.demands = s.Demands()
	}
}

func (a *All) joinDemands(now mono.Time) {
	for pool, joint := range a.joint {
		var parts []*advice.Demand
		for _, s := range a.users[policy.Shared{Pool: pool}] {
			parts = append(parts, s.demands[pool])
		}
		joint.Join(now, parts)
	}
}

// jointAdvice returns that for the pools that a service is the first to share, without their present cores.
func (a *All) jointAdvice(s *service) map[string][]*pb.Advice {
	all := map[string][]*pb.Advice{}
	for pool, joint := range a.joint {
		if a.users[policy.Shared{Pool: pool}][0] == s {
			if advice, known := joint.Advice(); known {
				all[pool] = advice
			}
		}
	}
	return all
}

// Needs returns the services' demand for replicas. Where a pool is too small for them all, their demands are
// scaled to be in proportion to their parts of it. Loans would otherwise take the replicas to the cells of the largest.
func (a *All) Needs() (needs []*cells.Need) {
	a.mu.Lock()
	defer a.mu.Unlock()
	asks, places := map[string][]ask{}, map[string][]int{}
	cores := map[string]float64{}
	for pool, reach := range a.reach {
		for _, r := range reach {
			cores[pool] += r.Cores
		}
	}
	for _, s := range a.list {
		for _, n := range s.out.Needs {
			if a.users[policy.Shared{Pool: n.Pool}] != nil && cores[n.Pool] > 0 && n.Wanted() > 0 {
				asks[n.Pool] = append(asks[n.Pool], ask{n.Wanted() / cores[n.Pool], s.config.Services[0].Shares[n.Pool]})
				places[n.Pool] = append(places[n.Pool], len(needs))
			}
			needs = append(needs, n)
		}
	}
	for pool, asked := range asks {
		var all float64
		for _, each := range asked {
			all += each.wants
		}
		if all <= 1 {
			continue
		}
		for i, part := range split(asked) {
			needs[places[pool][i]] = needs[places[pool][i]].Times(part * all / asked[i].wants)
		}
	}
	return needs
}
