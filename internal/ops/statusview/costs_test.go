package statusview

import (
	"fmt"
	"testing"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestCostsShowWhatWasLearnedOfOnePlan(t *testing.T) {
	s := &pb.ClusterStatus{Policy: &pb.PolicyStatus{Plans: []*pb.PlanStatus{
		{Name: "deep", Stages: []*pb.StageStatus{{Name: "other"}}},
		{Name: "heavy", Stages: []*pb.StageStatus{
			{Name: "infer", Pool: "model", DeclaredMs: 15, FixedMs: 3.5, PerSizeMs: 7.5, Spread: 0.2},
			{Name: "new", Pool: "model", DeclaredMs: 2, LearnedMs: 2},
		}},
	}}}
	const want = "[[infer model 15.0 ms x size 3.50 ms + 7.50 ms x size 20%] [new model 2.00 ms x size - -]]"
	if got := fmt.Sprint(Costs(s, "heavy").Rows); got != want {
		t.Errorf("got %s", got)
	}
}
