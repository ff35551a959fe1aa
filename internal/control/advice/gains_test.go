package advice

import (
	"math"
	"slices"
	"testing"
)

func TestGainsBendBetweenTheirPoints(t *testing.T) {
	var g Gains
	for _, slots := range []float64{1, 2, 4, 8, 16, 32} {
		g = append(g, Point{slots, math.Log1p(slots)})
	}
	for slots := 2.0; slots < 16; slots++ {
		if got, want := g.At(slots+1)-g.At(slots), math.Log1p(slots+1)-math.Log1p(slots); math.Abs(got/want-1) > 0.1 {
			t.Errorf("with %v slots, the next gains %v, want %v", slots, got, want)
		}
	}
}

func TestMergedGainsTakeTheBestStepsFirstAndSkipNone(t *testing.T) {
	got := merge([]Gains{{{1, 3}, {2, 5}}, {{1, 1}, {2, 9}}})
	if want := (Gains{{1, 1}, {2, 9}, {3, 12}, {4, 14}}); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
