// Package feature sorts a request's features into bins, and predicts its value from them.
//
// The controller draws the bins (package binning), and the ledger learns their weights (package learner).
package feature

import (
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/lanternfeed/ebb/internal/value/token"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// MaxName is the longest name of a feature, in bytes. It keeps a report full of offers within a frame.
const MaxName = 64

// A Feature is a named number or category that describes a request.
type Feature struct {
	name string
	Value
}

// A Value is a number, or the hash of a category.
type Value struct {
	Number   float32
	Category uint32 // 0 for a number
}

// Number returns a feature whose values have an order. NaN means that the request lacks it.
func Number(name string, value float64) Feature {
	return Feature{name, Value{Number: float32(min(max(value, -math.MaxFloat32), math.MaxFloat32))}}
}

// Category returns a feature whose values have no order.
func Category(name, value string) Feature {
	hash := uint32(2166136261) // FNV-1a. The standard library's would allocate.
	for i := range len(value) {
		hash = (hash ^ uint32(value[i])) * 16777619
	}
	return Feature{name, Value{Category: max(hash, 1)}}
}

// Bin returns the bin that v falls in.
func (v Value) Bin(bins *pb.FeatureBins) int {
	switch {
	case v.Category != 0 && len(bins.Edges) == 0:
		return 2 + slices.Index(bins.Categories, v.Category)
	case v.Category != 0 || math.IsNaN(float64(v.Number)):
		return 0
	}
	bin := 1
	for _, edge := range bins.Edges {
		if v.Number > edge {
			bin++
		}
	}
	return bin
}

// counted leaves out the features past the limit.
func counted[T any](features []T) []T { return features[:min(len(features), token.MaxFeatures)] }

func (f *Feature) usable() bool {
	return f.name != "" && len(f.name) <= MaxName && utf8.ValidString(f.name) && !math.IsNaN(float64(f.Number))
}

// Name is the feature's name.
func (f *Feature) Name() string { return f.name }

// Offer describes a request's features to the controller.
func Offer(features []Feature) (offered []*pb.OfferedFeature) {
	for _, f := range counted(features) {
		if f.usable() {
			offered = append(offered, &pb.OfferedFeature{Name: strings.Clone(f.name), Number: f.Number, Category: f.Category})
		}
	}
	return offered
}

// Sound reports whether offered features are within the limits.
func Sound(offered []*pb.OfferedFeature) bool {
	return len(offered) <= token.MaxFeatures && !slices.ContainsFunc(offered, func(o *pb.OfferedFeature) bool { return len(o.GetName()) > MaxName })
}

// Offered is the inverse of Offer.
func Offered(offered []*pb.OfferedFeature) (features []Feature) {
	for _, o := range counted(offered) {
		if f := (Feature{o.GetName(), Value{o.GetNumber(), o.GetCategory()}}); f.usable() {
			features = append(features, f)
		}
	}
	return features
}
