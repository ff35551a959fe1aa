package policy

import (
	"maps"
	"slices"
	"strings"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// elsewhere stands for the requests of endpoints that never offer the plan, while others do. They are not kept from it.
var elsewhere = cause{kind: "endpoint"}

const notOfferedText = "Callers exclude these requests, or do not offer %s for them."

// audience is the part of the sample that a plan is meant for.
type audience struct {
	// endpoints offer it for some request. If none does, it is taken to be meant for all.
	endpoints map[string]bool
	// share is of all requests. closedElsewhere is that of the others for which some plan of theirs has no live gate.
	share, closedElsewhere float64
}

func (a audience) has(endpoint string) bool { return len(a.endpoints) == 0 || a.endpoints[endpoint] }

// leastShown is the smallest share of all requests that is worth a line.
func (a audience) leastShown() float64 { return leastShown * a.share }

func (a audience) names() []string { return slices.Sorted(maps.Keys(a.endpoints)) }

func (b *Brain) audienceOf(p int) audience {
	a := audience{endpoints: map[string]bool{}, share: 1}
	shares := map[string]float64{}
	for v := range b.market.Verdicts(p) {
		if shares[v.Endpoint] += v.Share; v.Has(b.plans[p].Name) {
			a.endpoints[v.Endpoint] = true
		}
	}
	if len(a.endpoints) == 0 || len(a.endpoints) == len(shares) {
		return a
	}
	a.share = 0
	for _, name := range a.names() {
		a.share += shares[name]
	}
	closed := map[string]float64{}
	for other := range b.plans {
		own := map[string]float64{}
		for v := range b.market.Verdicts(other) {
			if a.has(v.Endpoint) {
				continue
			}
			if c, _ := b.causeFor(v, other); strings.Contains(c.text, noLiveGate) {
				own[v.Endpoint] += v.Share
				closed[v.Endpoint] = max(closed[v.Endpoint], own[v.Endpoint])
			}
		}
	}
	for _, share := range closed {
		a.closedElsewhere += share
	}
	return a
}

// explainOwnZones keeps other endpoints' requests from being a zone's main cause. Its shares are still of all the zone's requests.
func (b *Brain) explainOwnZones(plan string, byZone map[string]map[cause]float64, all map[cause]float64) []*pb.ZoneExplanation {
	foreign := map[string]float64{}
	for name, shares := range byZone {
		var whole float64
		for _, share := range shares {
			whole += share
		}
		foreign[name], all[elsewhere] = ratio(shares[elsewhere], whole), all[elsewhere]+shares[elsewhere]
		delete(shares, elsewhere)
	}
	zones := b.explainZones(plan, byZone, all)
	for _, z := range zones {
		if z.Target *= 1 - foreign[z.Zone]; z.Constraint != nil {
			z.Constraint.Share *= 1 - foreign[z.Zone]
		}
	}
	return zones
}

// weight ranks a constraint. To offer a plan for more requests helps only as far as those that are offered it get it.
func weight(c *pb.Constraint, e *pb.Explanation) float64 {
	offered := 1 - e.Elsewhere - c.Share
	if c.Kind != "caller" || c.Name == "" || offered < leastShown {
		return c.Share
	}
	return c.Share * min(e.Coverage/offered, 1)
}
