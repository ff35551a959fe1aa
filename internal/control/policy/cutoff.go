package policy

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/control/meter"
	"github.com/lanternfeed/ebb/internal/control/tail"
	"github.com/lanternfeed/ebb/internal/ops/config"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// learnTails takes a report as it arrives, since a falling cutoff cannot wait for the next step.
// It returns the name that each endpoint is measured under, which may be that of one earlier in the same report.
func (b *Brain) learnTails(now mono.Time, r *pb.ClientReport) (names []string) {
	forgotten := func(_ string, t *tail.Tail) bool { return now.Sub(t.Seen) > forgetAfter }
	maps.DeleteFunc(b.endpoints, forgotten)
	maps.DeleteFunc(b.excluded, forgotten)
	maps.DeleteFunc(b.spellings, func(_ string, seen mono.Time) bool { return now.Sub(seen) > forgetAfter })
	measured := false
	for _, e := range r.GetEndpoints() {
		name := b.measuredAs(now, e.Name)
		names = append(names, name)
		tails := b.tailsFor(name)
		if tails[name] == nil {
			if name == meter.BadName || len(tails) >= meter.MaxEndpoints && !b.evictFor(now, name) {
				continue
			}
			tails[name] = &tail.Tail{}
		}
		measured = tails[name].Learn(now, e, b.busiest()) || measured
	}
	b.stale = b.stale || measured && b.held.farAbove(b.cutoffs())
	return names
}

// tailsFor returns the table that an endpoint is measured in. Each has as many places.
func (b *Brain) tailsFor(name string) map[string]*tail.Tail {
	if strings.HasSuffix(name, choose.ExcludedSuffix) {
		return b.excluded
	}
	return b.endpoints
}

// settingsOf returns an endpoint's configuration, which holds for its excluded requests too.
func (b *Brain) settingsOf(name string) config.Endpoint {
	return b.cfg.Endpoint(strings.TrimSuffix(name, choose.ExcludedSuffix))
}

// evictFor frees the place of an endpoint that is not listed, and reports whether it did. An unlisted
// newcomer may only replace one that has no cutoff, or no traffic. The least measured goes first.
func (b *Brain) evictFor(now mono.Time, newcomer string) bool {
	listed := func(name string) bool { return b.settingsOf(name).Name != "" }
	privileged := listed(newcomer)
	claims := map[string]float64{}
	for name, t := range b.tailsFor(newcomer) {
		if (privileged || t.Low.P99 == 0 || now.Sub(t.Seen) > endpointIdle) && !listed(name) {
			claims[name] = t.Requests() * fade(now.Sub(t.Seen), endpointIdle)
		}
	}
	if len(claims) == 0 {
		return false
	}
	delete(b.tailsFor(newcomer), slices.MinFunc(slices.Collect(maps.Keys(claims)), func(x, y string) int {
		return cmp.Or(cmp.Compare(claims[x], claims[y]), cmp.Compare(x, y))
	}))
	return true
}

// busiest is baseline's use of the reserved pool that it uses most.
func (b *Brain) busiest() (busy float64) {
	for _, p := range b.pools {
		if !p.Opportunistic {
			busy = max(busy, ratio(p.baseline, p.total))
		}
	}
	return busy
}

// cutoffs returns the terms of each endpoint that has a cutoff.
func (b *Brain) cutoffs() (endpoints []*pb.EndpointTerms) {
	busy := b.busiest()
	for _, name := range slices.Sorted(maps.Keys(b.endpoints)) {
		if e := b.endpoints[name].Terms(name, b.cfg.Endpoint(name), busy); e != nil {
			endpoints = append(endpoints, e)
		}
	}
	return b.spellings.repeat(endpoints)
}

// heldCutoffs are those that clients may still hold: the last few terms', back to the last that was pushed.
type heldCutoffs [][]*pb.EndpointTerms

// heldTerms is how many terms are made between the times that a client is sent them.
const heldTerms = 3

// farAbove reports whether some client should be told of these cutoffs at once.
func (h heldCutoffs) farAbove(endpoints []*pb.EndpointTerms) bool {
	return slices.ContainsFunc(slices.Concat(h...), func(was *pb.EndpointTerms) bool {
		return float64(named(endpoints, was.Name).GetCutoffUs()) < float64(was.CutoffUs)*(1-urgentCut)
	})
}

func (h *heldCutoffs) add(endpoints []*pb.EndpointTerms, pushed bool) {
	if pushed {
		*h = nil
	}
	*h = keepLast(append(*h, endpoints), heldTerms)
}

// named returns the message with the given name, or nil.
func named[M interface{ GetName() string }](list []M, name string) (found M) {
	if i := slices.IndexFunc(list, func(m M) bool { return m.GetName() == name }); i >= 0 {
		return list[i]
	}
	return found
}
