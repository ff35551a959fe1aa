package choose

import (
	"slices"
	"strconv"
	"testing"

	"github.com/lanternfeed/ebb/internal/value/feature"
	"github.com/lanternfeed/ebb/internal/value/token"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// describedTerms make "spot" worth its charge only to requests whose last feature is high.
func describedTerms() (*pb.Terms, Input) {
	t, in := testTerms(), Input{Endpoint: "home", Segment: "daily", Shard: "a"}
	f := &pb.FeatureTerms{Endpoint: "home", Model: &pb.FeatureModel{Layout: 7}}
	for i := range token.MaxFeatures {
		f.Features = append(f.Features, &pb.FeatureBins{Name: "feature-" + strconv.Itoa(i), Edges: []float32{1, 2, 3, 4, 5, 6, 7}})
		in.Features = append(in.Features, feature.Number("feature-"+strconv.Itoa(i), 7.5))
	}
	for _, plan := range []string{"", "spot", "web", "both"} {
		w := &pb.FeatureWeights{Plan: plan, Scale: 0.5, Bins: make([]byte, token.MaxFeatures*token.FeatureBins)}
		w.Bins[15*token.FeatureBins+8] = 2
		f.Model.Weights = append(f.Model.Weights, w)
	}
	t.Features, t.Segments[1].Plans[0].Unhinted = []*pb.FeatureTerms{f}, 0.75
	return t, in
}

func TestFeaturesScaleValue(t *testing.T) {
	for name, c := range map[string]struct {
		chosen bool
		change func(f *pb.FeatureTerms, in *Input)
	}{
		"a high feature":          {true, func(*pb.FeatureTerms, *Input) {}},
		"in another order":        {true, func(_ *pb.FeatureTerms, in *Input) { slices.Reverse(in.Features) }},
		"left out":                {false, func(_ *pb.FeatureTerms, in *Input) { in.Features = in.Features[:15] }},
		"as a category":           {false, func(_ *pb.FeatureTerms, in *Input) { in.Features[15] = feature.Category("feature-15", "8") }},
		"beside a hint":           {false, func(_ *pb.FeatureTerms, in *Input) { in.Hints = []Hint{{"web", 0}} }},
		"with bins just redrawn":  {false, func(f *pb.FeatureTerms, _ *Input) { f.Features[15].Cut++ }},
		"of another endpoint":     {false, func(f *pb.FeatureTerms, _ *Input) { f.Endpoint = "search" }},
		"with more bins than fit": {false, func(f *pb.FeatureTerms, _ *Input) { f.Features[0].Edges = make([]float32, 15) }},
	} {
		terms, in := describedTerms()
		c.change(terms.Features[0], &in)
		d := leased(terms).Decide(begin, &in, 1)
		if a := &d.Assignment; (d.Plan != nil) != c.chosen || c.chosen && (a.Features.Bin(15) != 8 || a.Features.Predicted() != 2 || a.Level != 2) {
			t.Errorf("%s: got %v, with %+v", name, d.Reason, a)
		}
	}
}

func BenchmarkUnhinted(b *testing.B) {
	for _, features := range []int{0, 16} {
		b.Run(strconv.Itoa(features)+"-features", func(b *testing.B) {
			terms, in := describedTerms()
			for i, worth := range terms.Segments[1].Plans { // With no features, all three plans are left to chance.
				worth.Unhinted, worth.Explore, worth.Holdout = float64(i+1), 0.01, 0.1
			}
			c, rnd := leased(terms), uint64(0)
			for in.Features = in.Features[:features]; b.Loop(); rnd++ {
				c.Decide(begin, &in, rnd)
			}
		})
	}
}
