package governor

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Verdicts returns the evidence of each endpoint whose plans are held back for their growth, or are regaining it.
func (s *Scope) Verdicts() (all []*pb.SavedVerdict) {
	for _, e := range s.endpoints {
		if r := e.response; r.harms || r.served > 0 {
			all = append(all, r.save(e.name))
		}
	}
	return all
}

// RestoreVerdicts takes what a leader's [Scope.Verdicts] returned. A verdict that stands already is kept.
func (s *Scope) RestoreVerdicts(all []*pb.SavedVerdict) {
	for _, v := range all {
		terms := firstPlan + len(v.Doses)
		if len(v.Mean) != terms || len(v.Covariance) != terms*terms || len(v.Latest) != 4 {
			continue
		}
		if e := s.endpoint(v.Endpoint, len(s.works) < maxWorks); e != nil && !e.response.harms {
			e.response = restoreResponse(v, s.lag)
			for _, d := range v.Doses {
				if d.Plan != "" {
					s.work(e, d.Plan)
				}
			}
		}
	}
}

func (r *response) save(endpoint string) *pb.SavedVerdict {
	v := &pb.SavedVerdict{
		Endpoint: endpoint, Mean: slices.Clone(r.fit.mean), Covariance: slices.Concat(r.fit.covariance...),
		Noise: r.noise, Wander: r.wander, Load: r.load, Latest: []float64{r.latest.count, r.latest.sum, r.latest.squares, r.latest.seconds},
		SlowNs: int64(r.slow), StoodNs: int64(r.stood), Harms: r.harms, Seconded: r.seconded, Served: uint32(r.served),
	}
	for _, d := range r.doses {
		v.Doses = append(v.Doses, &pb.SavedDose{Plan: d.plan, Latest: d.latest, Usual: d.usual, Peak: d.peak, Before: d.before})
	}
	return v
}

func restoreResponse(v *pb.SavedVerdict, lag time.Duration) *response {
	r := newResponse(lag)
	r.fit = regression{slices.Clone(v.Mean), slices.Collect(slices.Chunk(slices.Clone(v.Covariance), len(v.Mean)))}
	r.noise, r.wander, r.load, r.latest = v.Noise, v.Wander, v.Load, sample{v.Latest[0], v.Latest[1], v.Latest[2], v.Latest[3]}
	r.slow, r.stood, r.harms, r.seconded, r.served = time.Duration(v.SlowNs), time.Duration(v.StoodNs), v.Harms, v.Seconded, int(v.Served)
	for _, d := range v.Doses {
		r.doses = append(r.doses, &dose{plan: d.Plan, latest: d.Latest, usual: d.Usual, peak: d.Peak, before: d.Before})
	}
	return r
}

// Only returns the part of a saved scope, which may be nil, that concerns some plans. It has all the usual levels.
func Only(saved *pb.SavedScope, concerns func(plan string) bool) *pb.SavedScope {
	part := &pb.SavedScope{Signals: saved.GetSignals()}
	for _, c := range saved.GetCuts() {
		if concerns(c.Plan) {
			part.Cuts = append(part.Cuts, c)
		}
	}
	counts := func(d *pb.SavedDose) bool { return d.Plan != "" && concerns(d.Plan) }
	for _, v := range saved.GetVerdicts() {
		if !slices.ContainsFunc(v.Doses, counts) {
			continue
		}
		v = proto.CloneOf(v)
		for _, d := range v.Doses {
			if !counts(d) {
				d.Reset()
			}
		}
		part.Verdicts = append(part.Verdicts, v)
	}
	return part
}
