package learner_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/value/learner"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Learning itself is tested in package uplift, through the estimator that feeds it.
func TestAPlanHasTheWeightsOfTheOutcomeThatRanksIt(t *testing.T) {
	model := func(layout uint32, weights ...*pb.FeatureWeights) *pb.FeatureModel {
		return &pb.FeatureModel{Layout: layout, Weights: weights}
	}
	clicks := func(plan string) *pb.FeatureWeights { return &pb.FeatureWeights{Plan: plan, Scale: 1} }
	watching := func(plan string) *pb.FeatureWeights { return &pb.FeatureWeights{Plan: plan, Scale: 2} }
	got := learner.Replace(
		[]*pb.FeatureModel{model(1, clicks(""), clicks("deep"), clicks("heavy"))},
		[]*pb.FeatureModel{model(1, watching(""), watching("heavy")), model(2, watching(""), watching("heavy"))},
		func(plan string) bool { return plan == "heavy" })
	want := []*pb.FeatureModel{model(1, clicks(""), clicks("deep"), watching("heavy")), model(2, watching(""), watching("heavy"))}
	if !proto.Equal(&pb.Estimates{Models: got}, &pb.Estimates{Models: want}) {
		t.Errorf("got %v", got)
	}
}
