package learner

import (
	"maps"
	"math"
	"slices"
	"time"

	"gonum.org/v1/gonum/floats"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// widest bounds the standard deviation of a prediction, which is relative to a level that may be near zero.
const widest = 2

// Models fits the weights of every layout and plan.
func (l *Learner) Models(now time.Duration) (models []*pb.FeatureModel) {
	for _, id := range slices.Sorted(maps.Keys(l.Layouts)) {
		models = append(models, &pb.FeatureModel{Layout: id, Cuts: l.Layouts[id].Cuts, Weights: l.Layouts[id].fit(now)})
	}
	return models
}

type fitted struct {
	*design
	plan     string
	evidence evidence
	weights  []float64
}

// fit offers each plan two whole patterns: that of the outcome itself, which takes far fewer records
// to learn than any uplift, and that of the other plans. The plan's records say how far it follows either.
func (l *layout) fit(now time.Duration) (all []*pb.FeatureWeights) {
	requests := l.Plans[""]
	if requests == nil || len(requests.Pairs.Sums) == 0 {
		return nil
	}
	everyone := requests.Pairs.shares(requests.Pairs.columns())
	outcome := requests.fit(now, "", everyone)
	all = outcome.appendWeights(all, "", outcome.weights, everyone)
	var plans []fitted
	for _, name := range slices.Sorted(maps.Keys(l.Plans)) {
		if p := l.Plans[name]; name != "" && p.Pairs.Weight > 0 {
			plans = append(plans, p.fit(now, name, everyone, outcome.weights))
		}
	}
	for _, p := range plans {
		if len(plans) > 1 {
			others := make([]float64, len(everyone))
			for _, other := range plans {
				if other.plan != p.plan {
					floats.AddScaled(others, other.evidence.precision, other.weights)
				}
			}
			p.weights = p.fit(p.evidence, outcome.weights, others)
		}
		all = outcome.appendWeights(all, p.plan, p.weights, everyone)
	}
	return all
}

// fit uses the longest window, unless a shorter one contradicts it. That one then takes its place: those between are still mostly stale.
func (p *plan) fit(now time.Duration, name string, everyone []float64, patterns ...[]float64) fitted {
	d, windows := newDesign(&p.Pairs, everyone), p.windows(now, len(everyone))
	f := fitted{d, name, windows[longest], d.fit(windows[longest], patterns...)}
	for _, recent := range slices.Backward(windows[:longest]) {
		if d.contradicts(recent, f.weights) {
			f.evidence, f.weights = recent, d.fit(recent, patterns...)
		}
	}
	return f
}

// appendWeights centers each feature's weights on the requests of d, so that it can be left out, and rounds them to bytes.
func (d *design) appendWeights(all []*pb.FeatureWeights, plan string, weights, shares []float64) []*pb.FeatureWeights {
	centered := make([]float64, len(weights))
	for i, w := range weights {
		if first := i - i%perFeature; shares[i] > rarest {
			centered[i] = w - floats.Dot(weights[first:][:perFeature], shares[first:][:perFeature])
		}
	}
	deviation, unit := math.Sqrt(d.direction(0, centered).spread), floats.Norm(centered, math.Inf(1))/math.MaxInt8
	if !(deviation > 1e-3) || math.IsInf(deviation, 1) {
		return all
	}
	w := &pb.FeatureWeights{Plan: plan, Scale: float32(unit * min(widest/deviation, 1))}
	for _, weight := range centered {
		w.Bins = append(w.Bins, byte(int8(math.Round(weight/unit))))
	}
	return append(all, w)
}

// Replace gives some plans the weights that they have in others, which were learned from another outcome.
// It changes models. The outcome's own weights come along where there are none.
func Replace(models, others []*pb.FeatureModel, replaced func(plan string) bool) []*pb.FeatureModel {
	for _, m := range models {
		m.Weights = slices.DeleteFunc(m.Weights, func(w *pb.FeatureWeights) bool { return replaced(w.Plan) })
	}
	for _, other := range others {
		i := slices.IndexFunc(models, func(m *pb.FeatureModel) bool { return m.Layout == other.Layout })
		if i < 0 {
			i, models = len(models), append(models, &pb.FeatureModel{Layout: other.Layout, Cuts: other.Cuts})
		}
		m := models[i]
		hasOutcome := slices.ContainsFunc(m.Weights, func(w *pb.FeatureWeights) bool { return w.Plan == "" })
		for _, w := range other.Weights {
			if m.Cuts == other.Cuts && (replaced(w.Plan) || w.Plan == "" && !hasOutcome) {
				m.Weights = append(m.Weights, w)
			}
		}
	}
	return models
}
