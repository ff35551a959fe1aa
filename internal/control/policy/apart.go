package policy

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/spelling"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// ownTraffic is the requests of the endpoints that offer a plan. Other endpoints' can hide its lulls, or make lulls
// that are none of its own. The plan then grows apart: in trials that go by its own requests, and hold no other plan to those.
type ownTraffic struct {
	// endpoints has how long ago each offered the plan.
	endpoints map[string]time.Duration
	// crest is their most requests a second of late. A predecessor's counts for inheritedFor more.
	crest, inherited float64
	inheritedFor     time.Duration
	// rate is their requests a second as prices see them, by so many offers in the sample.
	rate   float64
	offers int
	// apart is nil while the plan grows with the others.
	apart *growth
}

// level is as [traffic.level].
func (o *ownTraffic) level() float64 { return max(o.rate, o.crest/lullRatio) }

// part is the share of its allowance that a growing plan gets now.
func (o *ownTraffic) part() float64 { return 1 - ratio(o.level()-o.rate, o.level()) }

// saved is 0 where the cluster's crest is enough.
func (o *ownTraffic) saved() float64 {
	if o.apart == nil {
		return 0
	}
	return o.crest
}

// learn takes a step's reports, after t has. It reports whether these endpoints have had a lull that is
// far deeper than the cluster's, and whether they have kept up through one of the cluster's.
func (o *ownTraffic) learn(elapsed time.Duration, plan string, r *pb.ClientReport, t *traffic) (deeper, keptUp bool) {
	o.noteEndpoints(elapsed, plan, r)
	names, rates := slices.Sorted(maps.Keys(o.endpoints)), make([]float64, len(t.crest.rates))
	for i, r := range t.crest.rates {
		for _, name := range names { // In order, so that every simulated run rounds alike.
			rates[i] += r.byEndpoint[name]
		}
	}
	if o.inheritedFor -= elapsed; o.inheritedFor <= 0 {
		o.inheritedFor, o.inherited = 0, 0
	}
	o.crest = slices.Max(append(rates, o.inherited))
	for i, r := range t.crest.rates {
		if own, all := ratio(rates[i], o.crest), ratio(r.all, t.crest.most); r.byEndpoint != nil {
			deeper = deeper || own*lullRatio < all
			keptUp = keptUp || all*lullRatio < 1 && own > all*keptUpRatio
		}
	}
	var own, all float64
	o.offers = 0
	for i := range t.sample {
		if _, offers := o.endpoints[t.sample[i].Endpoint]; offers {
			own, o.offers = own+t.sample[i].weight, o.offers+1
		}
		all += t.sample[i].weight
	}
	o.rate = t.rate() * ratio(own, all)
	return deeper, keptUp
}

// noteEndpoints keeps each under the spelling of its offers, and under the one that it is measured by.
func (o *ownTraffic) noteEndpoints(elapsed time.Duration, plan string, r *pb.ClientReport) {
	fresh := map[string]time.Duration{}
	for _, offer := range r.Offers {
		if _, seen := fresh[offer.Endpoint]; seen || named(offer.Plans, plan) == nil {
			continue
		}
		for _, e := range r.Endpoints {
			if spelling.Same(e.Name, offer.Endpoint) {
				fresh[offer.Endpoint], fresh[e.Name] = 0, 0
			}
		}
	}
	for name, age := range o.endpoints {
		if _, seen := fresh[name]; !seen && age < crestMemory {
			fresh[name] = age + elapsed
		}
	}
	o.endpoints = fresh
}

// A cohort is the plans that share their trials: all that do not grow apart, or one that does.
type cohort struct {
	*growth
	plans []*plan
	own   *ownTraffic // of a plan that grows apart
}

// volumeIn returns the requests by which the cohort's lulls are judged.
func (g cohort) volumeIn(s stretch) volume {
	if g.own == nil {
		return s.volume
	}
	v := volume{clientSeconds: s.clientSeconds}
	for name, times := range s.times {
		if _, offers := g.own.endpoints[name]; offers {
			v.requests += times.Count()
		}
	}
	return v
}

// cohorts takes a step's reports, and sets plans apart or lets them back.
func (b *Brain) cohorts(elapsed time.Duration, r *pb.ClientReport) []cohort {
	all := []cohort{{growth: &b.growth}}
	for _, p := range b.plans {
		o := &p.own
		deeper, keptUp := o.learn(elapsed, p.Name, r, &b.traffic)
		switch differs := deeper && o.crest > b.firstAttempts(p) || keptUp; {
		case differs && o.apart == nil:
			o.apart = b.growth.clone()
		case !differs && o.apart != nil && !o.apart.inTrial:
			o.apart = nil
		}
		if o.apart == nil {
			all[0].plans = append(all[0].plans, p)
		} else {
			all = append(all, cohort{o.apart, []*plan{p}, o})
		}
	}
	return all
}

func (b *Brain) growthOf(p *plan) *growth {
	if p.own.apart != nil {
		return p.own.apart
	}
	return &b.growth
}

// clone shares only what is never changed. What the others' burst has shown is not known of this plan's endpoints.
func (g *growth) clone() *growth {
	c := *g
	c.watch.steps, c.watch.reference, c.beforeBurst = slices.Clone(g.watch.steps), stretch{}, nil
	c.watch.reference.merge(g.watch.reference)
	return &c
}

// keepsToll says that a lull has left too few offers to set a toll by, which the next burst will need.
func (b *Brain) keepsToll(p *plan) bool {
	o := &p.own
	return o.apart != nil && p.calm < trialCalm && o.offers < minSegmentSample && o.rate*lullRatio < o.level() && o.crest > b.allowedAttempts(p)
}
