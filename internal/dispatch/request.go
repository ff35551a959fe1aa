package dispatch

import (
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// request is what a step's jobs say of its call, as pb.Job has it.
type request struct {
	call    []byte
	carries []*pb.Carry
	replies [][]byte // empty but for those that are carried from
}

func (r request) size() int { return len(r.call) + lanewire.Size(r.replies) }

// requestOf leaves the carrying to the gate, unless the replies would not fit in a job beside the call.
func requestOf(step *pb.Step, replies [][]byte) (request, error) {
	r := request{call: step.Call, carries: step.Carries}
	if len(step.Carries) > 0 {
		r.replies = make([][]byte, len(replies))
	}
	for _, c := range step.Carries {
		if int(c.Step) < len(replies) {
			r.replies[c.Step] = replies[c.Step]
		}
	}
	if r.size() <= maxJob {
		return r, nil
	}
	call, err := lanewire.CallOf(&pb.Job{Call: r.call, Carries: r.carries, Replies: r.replies})
	if err != nil {
		return request{}, err
	}
	filled, err := proto.Marshal(call)
	if len(filled) > maxJob {
		return request{}, lanewire.TooLarge("the request is", len(filled), maxJob)
	}
	return request{call: filled}, err
}
