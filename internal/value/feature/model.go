package feature

import (
	"math"
	"slices"

	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/value/token"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A Model is one endpoint's FeatureTerms, made ready for requests. It is immutable.
type Model struct {
	terms *pb.FeatureTerms
	cuts  uint32
	// stale has a bit for each feature whose bins have been redrawn since the weights were learned.
	stale   uint16
	outcome *pb.FeatureWeights
	uplift  []*pb.FeatureWeights // by plan
}

// NewModel returns nil for terms that make no sense to this version.
func NewModel(t *pb.FeatureTerms, plans []*pb.PlanTerms) *Model {
	if t.GetModel().GetLayout() == 0 || len(t.Features) > token.MaxFeatures {
		return nil
	}
	m := &Model{terms: t, outcome: weightsOf(t.Model, "")}
	learned := token.Features{Cuts: t.Model.Cuts}
	for i, bins := range t.Features {
		if max(len(bins.Edges), len(bins.Categories)) > token.FeatureBins-2 {
			return nil
		}
		if m.cuts |= bins.Cut % 4 << (2 * i); bins.Cut%4 != learned.Cut(i) {
			m.stale |= 1 << i
		}
	}
	for _, p := range plans {
		m.uplift = append(m.uplift, weightsOf(t.Model, p.Name))
	}
	return m
}

func weightsOf(m *pb.FeatureModel, plan string) *pb.FeatureWeights {
	for _, w := range m.Weights {
		if spelling.Same(w.Plan, plan) && w.Scale > 0 && w.Scale <= math.MaxFloat32 {
			return w
		}
	}
	return nil
}

// Sort finds the bin of each feature. Of two with one name, the first counts.
func (m *Model) Sort(features []Feature) token.Features {
	sorted, known := token.Features{Layout: m.terms.Model.Layout, Cuts: m.cuts}, m.terms.Features
	for i := range counted(features) {
		f, place := &features[i], i
		if i >= len(known) || known[i].Name != f.name {
			place = slices.IndexFunc(known, func(b *pb.FeatureBins) bool { return b.Name == f.name })
		}
		if place >= 0 && sorted.Bin(place) == 0 {
			sorted.Bins |= uint64(f.Bin(known[place])) << (4 * place)
		}
	}
	return sorted
}

// Uplift predicts how many times a typical request's uplift a plan has. It is positive.
func (m *Model) Uplift(plan int, f *token.Features) float64 { return m.predict(m.uplift[plan], f) }

// Outcome is as Uplift, for the outcome itself.
func (m *Model) Outcome(f *token.Features) float64 { return m.predict(m.outcome, f) }

const mostFactor = 20

func (m *Model) predict(w *pb.FeatureWeights, f *token.Features) float64 {
	if w == nil {
		return 1
	}
	sum, bins, stale := 0, f.Bins, m.stale
	for rest := w.Bins; len(rest) >= token.FeatureBins; rest = rest[token.FeatureBins:] {
		if stale&1 == 0 {
			sum += int(int8(rest[bins%token.FeatureBins]))
		}
		bins, stale = bins/token.FeatureBins, stale>>1
	}
	factor := 1 + float64(sum)*float64(w.Scale)
	if factor < 0.5 {
		// It bends to stay positive, so that features only put requests in order, and never leave capacity idle.
		return max(0.25/(1-factor), 1e-3)
	}
	return min(factor, mostFactor)
}
