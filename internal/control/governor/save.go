package governor

import (
	"cmp"
	"math"
	"slices"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Save returns the lasting cuts and the usual levels. A successor runs its own probes.
func (s *Scope) Save() *pb.SavedScope {
	saved := &pb.SavedScope{}
	for _, w := range s.works {
		if cut := w.save(); cut != nil {
			saved.Cuts = append(saved.Cuts, cut)
		}
	}
	for e, g := range s.signals() {
		if u := g.usual; e != nil && u.count > 0 && (g.checked && (g.probe == nil || !g.probe.first) || !s.checksFirstLevels) {
			saved.Signals = append(saved.Signals, &pb.SavedSignal{
				Endpoint: e.name, Kind: uint32(g.kind), Count: u.count, Mean: u.mean(), Variance: u.variance(), Seconds: u.seconds,
			})
		}
	}
	return saved
}

// save returns nil unless the plan has a lasting cut.
func (w *work) save() *pb.SavedCut {
	if w.state != resting && w.state != growing {
		return nil
	}
	return &pb.SavedCut{
		Plan: w.plan, Endpoint: w.at.name, Evidence: w.evidence,
		Limit: w.limit, Harmful: w.harmful, Whole: w.whole, Strikes: uint32(w.strikes), RestS: w.left.Seconds(), Victim: w.victim,
	}
}

// Restore takes what a predecessor saved, which may be nil. A cell's has passed through a client, so it is checked.
// Levels that the scope already has are kept, and of two cuts the deeper.
func (s *Scope) Restore(saved *pb.SavedScope) {
	for _, u := range saved.GetSignals() {
		if e := s.endpoint(u.Endpoint, false); e != nil && int(u.Kind) < len(e.signals) && !e.signals[u.Kind].checked && amounts(u.Count, u.Variance, u.Seconds, math.Abs(u.Mean)) {
			g := e.signals[u.Kind]
			g.usual = sample{u.Count, 0, u.Count * u.Variance, u.Seconds}.withMean(u.Mean)
			g.recent, g.watched, g.checked = g.usual, firstLook, true
		}
	}
	for _, c := range saved.GetCuts() {
		if e := s.endpoint(c.Endpoint, len(s.works) < maxWorks); e != nil && amounts(c.Limit, c.Whole, c.Harmful, c.RestS) {
			w := s.work(e, c.Plan)
			victim := cmp.Or(c.Victim, w.victim)
			if own := w.save(); own != nil && own.Limit <= c.Limit {
				w.victim = victim
				continue
			}
			w.cause, w.evidence = cmp.Or(w.cause, e.signals[latency]), c.Evidence
			w.governor = governor{
				state: resting, probes: w.probes, limit: c.Limit, whole: c.Whole, harmful: c.Harmful, strikes: int(c.Strikes), left: min(inSeconds(c.RestS), longestExcuse),
				ramp: returnLags * s.lag, climb: firstClimb << min(max(c.Strikes, 1)-1, mostDoublings), victim: victim,
			}
		}
	}
}

// amounts reports whether none of some numbers is negative, absurdly large or not a number.
func amounts(values ...float64) bool {
	return !slices.ContainsFunc(values, func(v float64) bool { return !(v >= 0 && v < 1e9) })
}

// Only returns the part of a saved scope, which may be nil, that concerns some plans. It has all the usual levels.
func Only(saved *pb.SavedScope, concerns func(plan string) bool) *pb.SavedScope {
	part := &pb.SavedScope{Signals: saved.GetSignals()}
	for _, c := range saved.GetCuts() {
		if concerns(c.Plan) {
			part.Cuts = append(part.Cuts, c)
		}
	}
	return part
}
