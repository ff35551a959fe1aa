package uplift_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
)

func TestASegmentThatIsNotTextSpoilsNoOtherEstimate(t *testing.T) {
	e := uplift.New(false)
	for i := range 400 {
		for _, segment := range []string{"daily", "caf\xe9"} {
			a := token.Assignment{Segment: segment, Plan: "deep", Treated: i%2 == 0, Delivered: i%2 == 0, Probability: 0.5, SampleRate: 1, Hint: 1}
			e.Observe(time.Second, &uplift.Record{Assignment: a, First: true, HasOutcome: true, Outcome: float64(i % 7)})
		}
	}
	if _, err := proto.Marshal(e.Estimates()); err != nil {
		t.Errorf("the estimates cannot be sent: %v", err)
	}
	find(t, e, "daily", "deep")
}
