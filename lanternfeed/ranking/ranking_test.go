package ranking

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func scoreSpan(r Request, m Model, s Span) Ranking {
	c := AppendCandidates(nil, r.ID, s)
	var part Ranking
	part.Score(m, r.User, c, AppendFeatures(nil, r.User, c))
	return part
}

func requests(n int) []Request {
	rnd := rand.New(rand.NewPCG(1, 2))
	all := make([]Request, n)
	for i := range all {
		all[i] = Request{ID: uint64(i), User: rnd.Uint64N(40e6), Size: rnd.ExpFloat64()}
	}
	return all
}

func TestSplittingChangesNothingAndEveryPartCounts(t *testing.T) {
	for i, r := range requests(200) {
		plan, parts := Plan(i)%NumPlans, 1+i/4%4
		want := Rank(r, plan)
		for missing := -1; missing < parts; missing++ {
			var got Ranking
			for part := parts - 1; part >= 0; part-- {
				if part != missing {
					got.Merge(scoreSpan(r, plan.Model(), Span{To: r.Extra(plan).To}.Part(part, parts)))
				}
			}
			if same := got.Digest() == want.Digest(); same != (missing < 0) {
				t.Fatalf("%v of %+v in %d parts without part %d: same digest = %v", plan, r, parts, missing, same)
			}
		}
	}
}

func TestPlansDiffer(t *testing.T) {
	for _, r := range requests(200) {
		seen := map[uint64]Plan{}
		for plan := range NumPlans {
			digest := Rank(r, plan).Digest()
			if other, ok := seen[digest]; ok {
				t.Fatalf("%v and %v agree on %+v", plan, other, r)
			}
			seen[digest] = plan
		}
	}
}

func TestTopIsTheBest(t *testing.T) {
	r := Request{ID: 7, User: 9, Size: 1}
	var all []Item
	for i := range DeepFactor * PerSize {
		all = append(all, scoreSpan(r, HeavyModel, Span{From: i, To: i + 1}).Top[0])
	}
	slices.Sort(all)
	slices.Reverse(all)
	if got := Rank(r, DeepHeavy); got.Scored != len(all) || !slices.Equal(got.Top[:], all[:TopK]) {
		t.Fatalf("got %+v, want %v of %d", got, all[:TopK], len(all))
	}
}

func TestPlanNames(t *testing.T) {
	for plan := range NumPlans {
		if got, ok := ParsePlan(plan.String()); !ok || got != plan {
			t.Errorf("ParsePlan(%q) = %v, %v", plan, got, ok)
		}
	}
	if _, ok := ParsePlan("wide"); ok {
		t.Error("an unknown plan was accepted")
	}
}

func BenchmarkRank(b *testing.B) {
	for plan := range NumPlans {
		b.Run(plan.String(), func(b *testing.B) {
			b.ReportAllocs()
			for id := uint64(0); b.Loop(); id++ {
				Rank(Request{ID: id, User: id, Size: 1}, plan)
			}
		})
	}
}
