package dispatch

import (
	"testing"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestAReplicasLossIsNoPartOfWhatHostsUsuallyLose(t *testing.T) {
	r := newRig(t)
	for gate := range r.gates {
		stolen := float32(0.125)
		if r.gates[gate].Opportunistic {
			stolen = 0.5
		}
		r.say(gate, &pb.FromGate{Pong: true, Stolen: stolen})
	}
	if share, known := r.usualStolen(); !known || share != 0.125 {
		t.Errorf("the usual loss is %v, %v", share, known)
	}
}
