package policy

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/lanternfeed/ebb/internal/client/choose"
)

func TestHintsArePooledOnlyIfTheyMoveTogether(t *testing.T) {
	for shared, want := range map[float64]float64{0: 0, 0.6: 3} {
		var s segmentTraffic
		random := rand.New(rand.NewPCG(1, 1))
		for range 2000 {
			user := shared * random.NormFloat64()
			hint := func(typical float64) float64 { return typical * math.Exp(user+0.45*random.NormFloat64()) }
			s.hints.learn([]choose.Hint{{Plan: "a", Value: hint(3)}, {Plan: "b", Value: hint(0.1)}, {Plan: "harmful", Value: -hint(1)}})
		}
		if got := s.typicalHint("a"); math.Abs(got-want) > 0.05*want || s.typicalHint("harmful") != 0 {
			t.Errorf("with a shared spread of %v the typical hint is %v, want %v", shared, got, want)
		}
	}
}
