package binning_test

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/binning"
	"github.com/lanternfeed/ebb/internal/value/feature"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

type leader struct {
	*binning.Layouts
	now    mono.Time
	random *rand.Rand
}

func newLeader(seed uint64) *leader {
	return &leader{Layouts: binning.New(seed), random: rand.New(rand.NewPCG(seed, 0))}
}

func (l *leader) terms() *pb.FeatureTerms { return l.Terms(func(string) bool { return true })[0] }

type source func(r *rand.Rand) feature.Feature

// survey takes ten requests a second.
func (l *leader) survey(length time.Duration, sources ...source) {
	for end := l.now.Add(length); l.now < end; l.now = l.now.Add(100 * time.Millisecond) {
		var features []feature.Feature
		for _, s := range sources {
			features = append(features, s(l.random))
		}
		l.Survey(l.now, "home", features)
	}
}

func (l *leader) binsUsed(s source) int {
	model, used := feature.NewModel(l.terms(), nil), map[uint64]bool{}
	for range 2000 {
		used[model.Sort([]feature.Feature{s(l.random)}).Bins] = true
	}
	return len(used)
}

func numbers(draw func(r *rand.Rand) float64) source {
	return func(r *rand.Rand) feature.Feature { return feature.Number("x", draw(r)) }
}

func categories(n int) source {
	return func(r *rand.Rand) feature.Feature { return feature.Category("x", strconv.Itoa(r.IntN(n))) }
}

func TestBinsSuitTheValues(t *testing.T) {
	for name, c := range map[string]struct {
		source
		want int
	}{
		"skewed":          {numbers(func(r *rand.Rand) float64 { return 1e9 * math.Exp(5*r.NormFloat64()) }), 8},
		"mostly zero":     {numbers(func(r *rand.Rand) float64 { return max(r.NormFloat64()-1, 0) }), 8},
		"mostly the most": {numbers(func(r *rand.Rand) float64 { return min(r.NormFloat64()+1, 0) }), 8},
		"a rare flag":     {numbers(func(r *rand.Rand) float64 { return math.Floor(r.Float64() + 0.03) }), 2},
		"a common flag":   {numbers(func(r *rand.Rand) float64 { return math.Floor(r.Float64() + 0.97) }), 2},
		"constant":        {numbers(func(*rand.Rand) float64 { return 3 }), 1},
		"not finite":      {numbers(func(r *rand.Rand) float64 { return []float64{math.Inf(-1), 0, math.Inf(1), math.NaN()}[r.IntN(4)] }), 4},
		"five categories": {categories(5), 5},
		"forty":           {categories(40), 15},
		"ids":             {categories(1e9), 1},
	} {
		l := newLeader(1)
		if l.survey(time.Minute, c.source); l.binsUsed(c.source) != c.want {
			t.Errorf("%s: %d bins are used, of %v", name, l.binsUsed(c.source), l.terms())
		}
	}
}

func TestBinsAreRedrawnOnlyWhenTheValuesHaveMoved(t *testing.T) {
	l, usual := newLeader(1), numbers((*rand.Rand).NormFloat64)
	if l.survey(10*time.Minute, usual); l.terms().Features[0].Cut != 1 {
		t.Fatalf("steady values gave %v", l.terms())
	}
	next := newLeader(2)
	next.Restore(0, []*pb.FeatureTerms{l.terms()})
	if next.survey(5*time.Minute, usual); !proto.Equal(next.terms(), l.terms()) {
		t.Fatalf("a new leader changed %v to %v", l.terms(), next.terms())
	}
	moved := numbers(func(r *rand.Rand) float64 { return 100 + r.NormFloat64() })
	if next.survey(time.Hour, moved); next.binsUsed(moved) < 5 {
		t.Errorf("values that moved have %v", next.terms())
	}
}

func TestASeventeenthFeatureWaitsForAnUnusedPlace(t *testing.T) {
	var all []source
	for i := range 17 {
		all = append(all, func(r *rand.Rand) feature.Feature { return feature.Number(strconv.Itoa(i), r.Float64()) })
	}
	l := newLeader(1)
	l.survey(time.Minute, all[:16]...)
	if l.survey(time.Minute, all[1:]...); l.binsUsed(all[16]) != 1 {
		t.Fatal("it took a place at once")
	}
	if l.survey(11*time.Minute, all[1:]...); l.terms().Features[0].Name != "16" || l.terms().Features[0].Cut != 2 {
		t.Errorf("the first place has %v", l.terms().Features[0])
	}
}
