package lanewire

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/wire/link"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// The kinds of frame to and from a dispatcher. They differ from all that an earlier release, or a relay's peer, knows.
const (
	DispatchHello byte = iota + 32
	FromClient
	ToClient
	ToGate
	FromGate
)

const (
	// MaxEncoded limits the encoded calls of one part, and its replies, each together. It leaves room for metadata beside MaxFrame of payload.
	MaxEncoded = MaxFrame + 32<<10
	// FormerMaxEncoded is that of version 0.3.
	FormerMaxEncoded = 4<<20 + 32<<10
	// MaxDispatchFrame leaves room for the rest of a frame.
	MaxDispatchFrame = MaxEncoded + 64<<10
	// LargeFrame is the size of payload over which smaller frames may overtake one.
	LargeFrame = link.LargeFrame
	// MaxSteps limits the calls of one part.
	MaxSteps = 16
	// MaxShards limits those that an order fans out to.
	MaxShards = 1024
)

// Size adds up the lengths of some encoded messages.
func Size(encoded [][]byte) int { return link.Size(encoded) }

// Topic is a [link.Queue]'s. The frames about one order or job keep their order.
func Topic(m proto.Message) uint64 {
	switch m := m.(type) {
	case *pb.FromClient:
		return m.Id
	case *pb.ToClient:
		return m.Id
	case *pb.ToGate:
		return max(m.Job.GetId(), m.Cancel)
	case *pb.FromGate:
		return m.Job
	}
	return 0
}

// CallOf decodes a job's call, and adds the fields that it carries from earlier replies.
func CallOf(job *pb.Job) (*pb.LaneCall, error) {
	call := new(pb.LaneCall)
	if err := link.Unmarshal(job.Call, call); err != nil {
		return nil, err
	}
	for _, c := range job.Carries {
		var reply pb.LaneReply
		if int(c.Step) >= len(job.Replies) || link.Unmarshal(job.Replies[c.Step], &reply) != nil {
			return nil, fmt.Errorf("step %d has no reply to carry a field from", c.Step)
		}
		answer, err := decompress(context.Background(), reply.Payload, reply.Compressor, MaxFrame)
		if err == nil {
			call.Payload, err = decompress(context.Background(), call.Payload, call.Compressor, MaxFrame)
		}
		if err != nil {
			return nil, err
		}
		call.Compressor = ""
		if call.Payload, err = AppendCarried(call.Payload, answer, c); err != nil {
			return nil, err
		}
		if len(call.Payload) > MaxEncoded {
			return nil, fmt.Errorf("with the fields that it carries, the request is over the limit of %d bytes", MaxFrame)
		}
	}
	return call, nil
}

// AppendCarried adds a field of an encoded answer to an encoded request.
func AppendCarried(request, answer []byte, c *pb.Carry) ([]byte, error) {
	for len(answer) > 0 {
		number, kind, length := protowire.ConsumeField(answer)
		if length < 0 {
			return nil, fmt.Errorf("the reply to step %d: %w", c.Step, protowire.ParseError(length))
		}
		if _, _, tag := protowire.ConsumeTag(answer); number == protowire.Number(c.From) {
			request = append(protowire.AppendTag(request, protowire.Number(c.To), kind), answer[tag:length]...)
		}
		answer = answer[length:]
	}
	return request, nil
}
