package dispatch

import (
	"testing"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestAPlanThatEveryGateRefusesAtOnceIsNotCalledLate(t *testing.T) {
	r := newRig(t)
	r.send(1, r.order(on("serving")), through(0))
	for range 2 {
		r.report(refusal(), reserved1, reserved2)
	}
	knownbug.Shows(t, r.about(1).GetVerdict() == pb.Verdict_VERDICT_DROPPED, "a gate gives no reason for a refusal")
}
