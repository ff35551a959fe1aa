// Package binning learns from surveyed requests which features each endpoint has, and draws their bins.
// It does no I/O, and time and randomness are passed in.
package binning

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/value/feature"
	"github.com/lanternfeed/ebb/internal/value/token"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	maxEndpoints = 16
	// An endpoint or a feature that has not been seen for unusedAfter gives way to a new one, if there is no other room.
	unusedAfter = 10 * time.Minute
	// A layout is in tokens for about inUseFor after its last surveyed request.
	inUseFor = 10 * time.Second
)

// Layouts holds the list of features of each endpoint.
type Layouts struct {
	random    *rand.Rand
	endpoints map[string]*layout
}

type layout struct {
	seen    mono.Time
	model   *pb.FeatureModel
	columns []*column
	// surveyed says that a request has been seen since the layout was taken over, and adopted that it came from another service or cluster.
	surveyed, adopted bool
}

// New returns Layouts that know no feature.
func New(seed uint64) *Layouts {
	return &Layouts{random: rand.New(rand.NewPCG(seed, 1)), endpoints: map[string]*layout{}}
}

// Survey notes the features of one request.
func (l *Layouts) Survey(now mono.Time, endpoint string, features []feature.Feature) {
	if len(features) == 0 {
		return
	}
	own := l.endpoints[endpoint]
	if own == nil {
		if len(l.endpoints) >= maxEndpoints {
			maps.DeleteFunc(l.endpoints, func(_ string, e *layout) bool { return now.Sub(e.seen) > unusedAfter })
			return
		}
		own = &layout{model: l.newModel()}
		l.endpoints[endpoint] = own
	}
	own.seen, own.surveyed = now, true
	for _, c := range own.columns { // After a pause, a new feature must not take the place of one that follows it.
		if slices.ContainsFunc(features, func(f feature.Feature) bool { return f.Name() == c.name }) {
			c.seen = now
		}
	}
	for _, f := range features {
		if c := own.column(now, f.Name()); c != nil {
			c.add(now, f.Value, l.random)
		}
	}
}

func (l *Layouts) newModel() *pb.FeatureModel {
	return &pb.FeatureModel{Layout: max(l.random.Uint32(), 1)}
}

// column finds or makes a feature's place. It returns nil if there is no room.
func (l *layout) column(now mono.Time, name string) *column {
	if i := slices.IndexFunc(l.columns, func(c *column) bool { return c.name == name }); i >= 0 {
		return l.columns[i]
	}
	if i := slices.IndexFunc(l.columns, func(c *column) bool { return c.name == "" }); i >= 0 { // It was taken over before it had bins.
		l.columns[i].name, l.columns[i].seen = name, now
		return l.columns[i]
	}
	c := &column{name: name, seen: now, bins: &pb.FeatureBins{}}
	if len(l.columns) < token.MaxFeatures {
		l.columns = append(l.columns, c)
		return c
	}
	i := slices.IndexFunc(l.columns, func(c *column) bool { return now.Sub(c.seen) > unusedAfter })
	if i < 0 {
		return nil
	}
	c.bins.Cut, l.columns[i] = l.columns[i].bins.Cut, c
	return c
}

// Learned takes the ledger's models. A layout that has none among them keeps its last.
func (l *Layouts) Learned(models []*pb.FeatureModel) {
	for _, own := range l.endpoints {
		for _, m := range models {
			if m.Layout == own.model.Layout {
				own.model = m
			}
		}
	}
}

// Terms returns what clients need, with weights only for the plans that usable accepts.
func (l *Layouts) Terms(usable func(plan string) bool) (terms []*pb.FeatureTerms) {
	for _, endpoint := range slices.Sorted(maps.Keys(l.endpoints)) {
		own := l.endpoints[endpoint]
		t := &pb.FeatureTerms{Endpoint: endpoint, Model: &pb.FeatureModel{Layout: own.model.Layout, Cuts: own.model.Cuts}}
		for _, w := range own.model.Weights {
			if w.Plan == "" || usable(w.Plan) {
				t.Model.Weights = append(t.Model.Weights, w)
			}
		}
		for _, c := range own.columns {
			t.Features = append(t.Features, c.bins)
		}
		terms = append(terms, t)
	}
	return terms
}
