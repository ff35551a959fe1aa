// Package ranking is Lanternfeed's computation, without its cost: candidates,
// features, two scoring models and the top of the list.
//
// Everything here is pure integer arithmetic, so a ranking is the same on every
// machine and however the work was split. That lets a checker recompute any
// reply from the request and the declared plan alone.
package ranking

import (
	"math"
	"sync"
)

const (
	// PerSize is how many candidates baseline ranks for a request of size 1.
	PerSize = 500
	// DeepFactor is how many times baseline's candidates a deep plan ranks.
	DeepFactor = 4
	// MaxSize is the size beyond which a request's list stops growing.
	MaxSize = 100

	minCount = 4
)

// Plan is one whole computation. Its String is its name in Ebb's configuration.
type Plan uint8

// The plans. All but Baseline are extra work.
const (
	Baseline  Plan = iota
	Heavy          // baseline's candidates, scored by the heavy model
	Deep           // four times the candidates, scored by the light model
	DeepHeavy      // four times the candidates, scored by the heavy model
	NumPlans
)

var planNames = [NumPlans]string{"baseline", "heavy", "deep", "deep_heavy"}

func (p Plan) String() string { return planNames[p] }

// ParsePlan returns the plan of that name. The empty name is Baseline.
func ParsePlan(name string) (Plan, bool) {
	for p, known := range planNames {
		if name == known {
			return Plan(p), true
		}
	}
	return Baseline, name == ""
}

// IsDeep reports whether the plan ranks more candidates than baseline.
func (p Plan) IsDeep() bool { return p == Deep || p == DeepHeavy }

// Model returns the model whose scores make the plan's ranking.
func (p Plan) Model() Model {
	if p == Heavy || p == DeepHeavy {
		return HeavyModel
	}
	return LightModel
}

// Request is all that a ranking depends on, besides the plan.
type Request struct {
	ID   uint64
	User uint64
	Size float64 // 1 is the mean request
	// CandidateBytes is what a scoring call carries for each candidate. Zero is MinCandidateBytes.
	CandidateBytes int
}

// Base returns the positions of the candidates that baseline ranks.
func (r Request) Base() Span {
	return Span{To: max(minCount, int(math.Round(PerSize*min(r.Size, MaxSize))))}
}

// Extra returns the positions of the candidates that the plan ranks beyond
// baseline's. It is empty unless the plan is deep.
func (r Request) Extra(p Plan) Span {
	n := r.Base().To
	if p.IsDeep() {
		return Span{From: n, To: DeepFactor * n}
	}
	return Span{From: n, To: n}
}

// Span is the positions From up to but excluding To in a request's endless list of candidates.
type Span struct{ From, To int }

// Len returns the number of positions.
func (s Span) Len() int { return s.To - s.From }

// Part returns one of parts near-equal spans that together make up s.
func (s Span) Part(part, parts int) Span {
	return Span{From: s.From + s.Len()*part/parts, To: s.From + s.Len()*(part+1)/parts}
}

// Rank computes the plan's whole ranking in one place.
func Rank(r Request, p Plan) Ranking {
	const batch = 256
	b, _ := buffers.Get().(*buffer)
	defer buffers.Put(b)
	var whole Ranking
	for from, end := 0, r.Extra(p).To; from < end; from += batch {
		b.candidates = AppendCandidates(b.candidates[:0], r.ID, Span{From: from, To: min(from+batch, end)})
		b.features = AppendFeatures(b.features[:0], r.User, b.candidates)
		b.embeddings = AppendEmbeddings(b.embeddings[:0], b.candidates, r.CandidateBytes)
		b.features.Blend(b.embeddings)
		whole.Score(p.Model(), r.User, b.candidates, b.features)
	}
	return whole
}

type buffer struct {
	candidates Candidates
	features   Features
	embeddings Embeddings
}

var buffers = sync.Pool{New: func() any { return new(buffer) }}
