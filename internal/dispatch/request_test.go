package dispatch

import (
	"bytes"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/anypb"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func encode(t *testing.T, m proto.Message) []byte {
	b, err := proto.Marshal(m)
	if err != nil {
		t.Fatal(err)
	}
	return b
}

func TestAChainsCallsAndRepliesAreLimitedApart(t *testing.T) {
	slowtest.Sweep(t)
	half := make([]byte, lanewire.MaxFrame/2+64<<10)
	large := string(encode(t, &pb.LaneReply{Payload: encode(t, &anypb.Any{TypeUrl: "small", Value: half})}))
	for name, c := range map[string]struct {
		carries       []*pb.Carry
		want          *anypb.Any // as the second step's request
		second, cause string     // its reply, and the part's error
	}{
		"nothing carried":       {nil, &anypb.Any{Value: half}, "", ""},
		"a small field carried": {[]*pb.Carry{{From: 1, To: 1}}, &anypb.Any{TypeUrl: "small", Value: half}, "", ""},
		"a large field carried": {[]*pb.Carry{{From: 2, To: 3}}, nil, "", "request is over the limit"},
		"two large replies":     {nil, &anypb.Any{Value: half}, large, "the answers are"},
	} {
		t.Run(name, func(t *testing.T) {
			r, p := newRig(t), through(0, 0)
			p.Steps[1].Call, p.Steps[1].Carries = encode(t, &pb.LaneCall{Payload: encode(t, &anypb.Any{Value: half})}), c.carries
			r.send(1, r.order(on("model")), p)
			if r.report(answer(large), replica1, replica2); c.want != nil {
				job := r.report(answer(c.second), replica1, replica2)
				var got anypb.Any
				call, err := lanewire.CallOf(job)
				if err != nil || proto.Unmarshal(call.Payload, &got) != nil || got.TypeUrl != c.want.TypeUrl || !bytes.Equal(got.Value, half) || proto.Size(job) > maxJob {
					t.Errorf("a job of %d bytes has the name %q and %d bytes of value (%v)", proto.Size(job), got.TypeUrl, len(got.Value), err)
				}
			}
			var last pb.LaneReply
			if told := r.about(1); len(told.GetReplies()) != 2 || proto.Unmarshal(told.Replies[1], &last) != nil {
				t.Fatalf("the client got %d replies, and the verdict %v", len(told.GetReplies()), told.GetVerdict())
			}
			if (last.Code == 0) != (c.cause == "") || !strings.Contains(last.Message, c.cause) {
				t.Errorf("the last reply has the code %d, and says %q", last.Code, last.Message)
			}
			r.wait(maxWindow)
			r.expectEmpty()
		})
	}
}
