package services

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/advice"
	"github.com/lanternfeed/ebb/internal/control/cells"
	"github.com/lanternfeed/ebb/internal/control/policy"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// drawEvery keeps demand curves to about a tenth of a core, however many services there are.
const drawEvery = 125 * time.Millisecond

// Relays count as out of touch after relaysSilent. Once they are back, clients have clientsReturn to find them.
const relaysSilent, clientsReturn = 3 * time.Second, 10 * time.Second

// noteRelay notes that one has been heard.
func (a *All) noteRelay(now mono.Time) {
	if now >= a.inTouchUntil {
		a.inTouchSince = now
	}
	a.inTouchUntil = now.Add(relaysSilent)
}

// drawCurves gives the turn to the next service that has a curve due. Silence is a lack of demand only if requests would have been heard of.
func (a *All) drawCurves(now mono.Time) {
	if now.Sub(a.drawnAt) < drawEvery || now >= a.inTouchUntil {
		return
	}
	a.drawnAt = now
	for range a.list {
		a.drawn = (a.drawn + 1) % len(a.list)
		if s := a.list[a.drawn]; (!s.Idle() || now.Sub(a.inTouchSince) >= clientsReturn) && s.DrawCurves(now) {
			a.joinDemands(now)
			return
		}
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
}

func (a *All) joinDemands(now mono.Time) {
	for pool, joint := range a.joint {
		var parts []*advice.Demand
		for _, s := range a.users[policy.Shared{Pool: pool}] {
			parts = append(parts, s.Demand(pool))
		}
		joint.Join(now, parts)
	}
}

// withJointAdvice replaces the services' own advice on the pools that they share.
func (a *All) withJointAdvice(own []*pb.Advice) []*pb.Advice {
	all := slices.DeleteFunc(own, func(each *pb.Advice) bool { return a.joint[each.Pool] != nil })
	for _, pool := range slices.Sorted(maps.Keys(a.joint)) {
		all = append(all, a.users[policy.Shared{Pool: pool}][0].Advice(pool, a.joint[pool])...)
	}
	return all
}

// Needs returns the services' demand for replicas. Where a pool is too small for them all, their demands are
// scaled to be in proportion to their parts of it. Loans would otherwise take the replicas to the cells of the largest.
func (a *All) Needs() (needs []*cells.Need) {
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
