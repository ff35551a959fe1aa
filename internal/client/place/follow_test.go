package place

import (
	"testing"

	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/value/token"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestAPlanThatIsRefusedAfterItsAdmissionStaysInTheTreatedArm(t *testing.T) {
	plan := &choose.Plan{Name: "deep", Stages: []choose.Stage{{Pool: "model"}, {Pool: "rows", Kind: choose.Store}}}
	for _, admitted := range []bool{false, true} {
		d := choose.Decision{Plan: plan, Book: plan, Assignment: token.Assignment{Plan: "deep", Treated: true}}
		a := NewAttempt(Order{Plan: plan}, 1, &Line{heard: 1})
		if admitted {
			a.Hear(&pb.ToClient{Start: true})
		}
		a.Hear(&pb.ToClient{Verdict: pb.Verdict_VERDICT_BUSY})
		if a.Follow(1, choose.NewChooser(1), &choose.Input{}, 1, &d); d.Assignment.Treated != admitted || a.Missed() != choose.Refused {
			t.Errorf("admitted %v: it ends as %v, with %+v", admitted, a.Missed(), d.Assignment)
		}
	}
}
