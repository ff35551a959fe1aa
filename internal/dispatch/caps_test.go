package dispatch

import (
	"testing"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func (r *rig) sendDrawing(id uint64, amount float64) {
	stage := on("serving")
	stage.Draws = []*pb.Draw{{Cap: "rows", Amount: amount}}
	r.send(id, r.order(stage), through(0))
}

func holding(rate, left float64) *pb.FromGate {
	return &pb.FromGate{Slices: []*pb.Slice{{Cap: "rows", Rate: rate, Left: left}}}
}

func TestWorkGoesToTheGateWhoseSliceCoversIt(t *testing.T) {
	for name, slices := range map[string][2]*pb.FromGate{
		"the only slice":                   {holding(0, 0), holding(20, 20)},
		"the fuller bucket":                {holding(20, 1), holding(20, 10)},
		"the bucket that could ever do so": {holding(9, 9), holding(20, 0)},
	} {
		t.Run(name, func(t *testing.T) {
			for _, gates := range [][2]uint64{{reserved1, reserved2}, {reserved2, reserved1}} {
				r := newRig(t)
				r.say(gates[0], slices[0])
				r.say(gates[1], slices[1])
				r.sendDrawing(1, 10)
				r.expectNoJobs(gates[0])
				r.report(answer("a"), gates[1])
			}
		})
	}
}
