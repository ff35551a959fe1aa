package place

import (
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/choose"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestDearCallsAreSplitOnlyAsFarAsTheyMust(t *testing.T) {
	const ms = time.Millisecond
	plan := &choose.Plan{Name: "heavy", Stages: []choose.Stage{{Name: "model", Pool: "model", Cost: 11 * ms}}}
	for _, c := range []struct {
		plan  string
		size  float64
		cores uint32
		want  int
	}{
		{"heavy", 0.5, 8, 1},
		{"heavy", 1, 8, 2},
		{"heavy", 2, 8, 3},
		{"heavy", 2, 2, 2},
		{"heavy", 9, 8, 4},
		{"heavy", 1, 0, 1},
		{"another", 1, 8, 4},
	} {
		told := &pb.BatchCosts{Dear: []*pb.DearCall{{Plan: c.plan, Stage: "model", FixedNs: int64(3 * ms), PerUnitNs: int64(8 * ms), Cores: c.cores}}}
		o := Order{Plan: plan, Size: c.size, Cutoff: mono.Time(9 * ms), batchCosts: told}
		if got := o.Parts(0, 4); got != c.want {
			t.Errorf("%+v: %d parts", c, got)
		}
	}
}
