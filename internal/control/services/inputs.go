package services

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/cells"
	"github.com/lanternfeed/ebb/internal/control/policy"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// Up to maxStrays services that the configuration lacks are remembered for strayFor, for status.
	maxStrays, strayFor = 5, 10 * time.Second
)

// Hear takes the reports in a relay's request, which the caller must not change afterwards.
// savedEpoch is that of the predecessor whose state the policies started from.
func (a *All) Hear(now mono.Time, req *pb.RelayRequest, savedEpoch uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	hear := func(s *service, r *pb.Report, termsEpoch, termsNumber uint64) {
		s.hear(heard{r, req.GetLeased() && termsEpoch == savedEpoch, termsNumber})
	}
	a.noteRelay(now)
	hear(a.list[0], a.keepCommon(req.GetReport()), req.GetTermsEpoch(), req.GetTermsNumber())
	maps.DeleteFunc(a.strays, func(_ string, at mono.Time) bool { return now.Sub(at) > strayFor })
	for _, each := range req.GetServices() {
		if s := a.byName[each.Name]; s != nil {
			hear(s, each.Report, each.TermsEpoch, each.TermsNumber)
		} else if len(a.strays) < maxStrays {
			a.strays[each.Name] = now
		}
	}
}

// keepCommon sets aside what gates and dispatchers have reported, and returns what the default service's clients have.
func (a *All) keepCommon(r *pb.Report) *pb.Report {
	if r == nil || len(a.list) == 1 {
		return r
	}
	common, own := policy.Shallow(r), &pb.Report{Clients: r.Clients}
	common.Clients = nil
	a.common.Add(common)
	for _, p := range r.Pools {
		if pool, _ := a.list[0].config.Pool(p.Name); pool.Local {
			own.Pools = append(own.Pools, p)
		}
	}
	for _, s := range r.Stores {
		own.Stores = append(own.Stores, &pb.StoreReport{Name: s.Name, Endpoints: s.Endpoints, Trips: s.Trips, QuickestBaselineNs: s.QuickestBaselineNs})
	}
	return own
}

// shareReports gives each service what has been reported of its pools and caps, with the work of its own plans only.
func (a *All) shareReports() {
	r := a.common.Drain()
	if r == nil {
		return
	}
	pools, stages := map[string]*pb.PoolReport{}, map[string]map[*service][]*pb.StageWork{}
	for _, p := range r.Pools {
		pools[p.Name], stages[p.Name] = p, byOwner(a, p.Gates.GetStages(), (*pb.StageWork).GetPlan)
	}
	for _, s := range r.Stores {
		s.Endpoints, s.Trips = nil, nil
	}
	for _, s := range a.list {
		own := &pb.Report{}
		for _, c := range s.config.Pools {
			if p := pools[c.Name]; p != nil && !c.Local {
				p = policy.Shallow(p)
				p.Gates = policy.Shallow(p.Gates)
				p.Gates.Stages, own.Pools = stages[c.Name][s], append(own.Pools, p)
			}
			if i := slices.IndexFunc(r.Stores, func(s *pb.StoreReport) bool { return c.Store && s.Name == c.Name }); i >= 0 {
				own.Stores = append(own.Stores, r.Stores[i])
			}
		}
		for _, c := range s.config.Caps {
			if i := slices.IndexFunc(r.Draws, func(d *pb.CapDraw) bool { return d.Cap == c.Name }); i >= 0 {
				own.Draws = append(own.Draws, r.Draws[i])
			}
		}
		s.hear(heard{report: own})
	}
}

// Gates takes the whole list of live gates.
func (a *All) Gates(now mono.Time, gates []policy.Gate) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.gates = gates
	a.tellGates(now)
}

// tellGates gives the default service those of pools that are not configured, to point them out.
func (a *All) tellGates(now mono.Time) {
	gates := a.gates
	tell := func(s *service, own []policy.Gate) { s.tell(ofGates, func() { s.Gates(now, own) }) }
	if len(a.list) == 1 {
		tell(a.list[0], gates)
		return
	}
	byPool := map[string][]policy.Gate{}
	for _, p := range a.settings.Config.Pools {
		byPool[p.Name] = nil
	}
	var own []policy.Gate
	for _, g := range gates {
		if _, configured := byPool[g.Pool]; configured {
			byPool[g.Pool] = append(byPool[g.Pool], g)
		} else {
			own = append(own, g)
		}
	}
	for _, s := range a.list {
		for _, p := range s.config.Pools {
			own = append(own, byPool[p.Name]...)
		}
		tell(s, own)
		own = nil
	}
}

// Reach takes the places that each pool's gates serve.
func (a *All) Reach(reach map[string][]cells.Reach) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.reach = reach
	a.tellReach()
}

func (a *All) tellReach() {
	reach := a.reach
	for _, s := range a.list {
		s.tell(ofReach, func() { s.Reach(reach) })
	}
}

// Estimates gives each service the ledger's latest for its own plans. e may be nil.
func (a *All) Estimates(now mono.Time, e *pb.Estimates) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.estimates = e
	a.tellEstimates(now)
}

func (a *All) tellEstimates(now mono.Time) {
	e := a.estimates
	if e == nil {
		return
	}
	estimates, guardrails := byOwner(a, e.Estimates, (*pb.Estimate).GetPlan), byOwner(a, e.Guardrails, (*pb.GuardrailVerdict).GetPlan)
	for _, s := range a.list {
		own := policy.Shallow(e)
		own.Estimates, own.Guardrails = estimates[s], guardrails[s]
		s.tell(ofEstimates, func() { s.Estimates(now, own) })
	}
}

// SetClock gives the wall clock at now, which numbers the trials' slices.
func (a *All) SetClock(now mono.Time, unixMs int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, s := range a.list {
		s.tell(ofClock, func() { s.SetClock(now, unixMs) })
	}
}
