package governor

import (
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Save returns the lasting cuts and the usual levels. A successor runs its own probes.
func (s *Scope) Save() *pb.SavedScope {
	saved := &pb.SavedScope{}
	for _, w := range s.works {
		if w.state == resting || w.state == growing {
			saved.Cuts = append(saved.Cuts, &pb.SavedCut{
				Plan: w.plan, Endpoint: w.at.name, Evidence: w.evidence,
				Limit: w.limit, Harmful: w.harmful, Whole: w.whole, Strikes: uint32(w.strikes), RestS: w.left.Seconds(),
			})
		}
	}
	for e, g := range s.signals() {
		if u := g.usual; e != nil && u.count > 0 {
			saved.Signals = append(saved.Signals, &pb.SavedSignal{
				Endpoint: e.name, Kind: uint32(g.kind), Count: u.count, Mean: u.mean(), Variance: u.variance(), Seconds: u.seconds,
			})
		}
	}
	return saved
}

// Restore takes what a predecessor saved, which may be nil.
func (s *Scope) Restore(saved *pb.SavedScope) {
	for _, u := range saved.GetSignals() {
		if e := s.endpoint(u.Endpoint, false); e != nil && int(u.Kind) < len(e.signals) {
			g := e.signals[u.Kind]
			g.usual = sample{u.Count, 0, u.Count * u.Variance, u.Seconds}.withMean(u.Mean)
			g.recent, g.watched = g.usual, firstLook
		}
	}
	for _, c := range saved.GetCuts() {
		if e := s.endpoint(c.Endpoint, true); e != nil {
			w := s.work(e, c.Plan)
			w.cause, w.evidence = e.signals[latency], c.Evidence
			w.governor = governor{
				state: resting, limit: c.Limit, whole: c.Whole, harmful: c.Harmful, strikes: int(c.Strikes), left: inSeconds(c.RestS),
				ramp: returnLags * s.lag, climb: firstClimb << min(max(c.Strikes, 1)-1, mostDoublings),
			}
		}
	}
}
