package choose

import (
	"math"
	"testing"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestPeerHints(t *testing.T) {
	worth := func(typical float64) *pb.ValueTerms {
		return &pb.ValueTerms{Slope: 0.5, PeerSlope: 0.5, Unhinted: 7, TypicalHint: typical}
	}
	c := Compile(&pb.Terms{
		Plans:    []*pb.PlanTerms{{Name: "a"}, {Name: "b"}, {Name: "c"}},
		Segments: []*pb.SegmentTerms{{Plans: []*pb.ValueTerms{worth(1), worth(10), worth(100)}}},
	})
	for name, test := range map[string]struct {
		hints []Hint
		want  [3]float64
	}{
		"pooled toward twice the typical": {[]Hint{{"a", 4}, {"b", 10}}, [3]float64{3, 15, 7}},
		"one hint":                        {[]Hint{{"b", 33}}, [3]float64{7, 33, 7}},
		"zero and negative stay":          {[]Hint{{"a", 0}, {"b", -5}, {"c", 50}}, [3]float64{0, -5, 50}},
		"not finite":                      {[]Hint{{"a", math.NaN()}, {"b", 20}, {"c", 200}}, [3]float64{7, 20, 200}},
	} {
		var set hintSet
		set.gather(c, &Input{Hints: test.hints}, c.others)
		for i, want := range test.want {
			if got, _ := set.value(i, c.others.Plans[i]); got != want {
				t.Errorf("%s: plan %d is worth %v, want %v", name, i, got, want)
			}
		}
	}
}
