package lanewire

import (
	"context"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	"github.com/lanternfeed/ebb/internal/base/extra"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// yields is work that counts how often it is asked to give way.
type yields struct {
	extra.Work
	count int
}

func (y *yields) Yield(context.Context) error { y.count++; return nil }

func (*yields) SharesCore() bool { return true }

func TestTheCodingOfALargeMessageYields(t *testing.T) {
	const values = 20_000
	list, _ := structpb.NewList(make([]any, values))
	payload, _ := proto.Marshal(list)
	var s Services
	s.RegisterService(&grpc.ServiceDesc{ServiceName: "s", Methods: []grpc.MethodDesc{{
		MethodName: "Echo",
		Handler: func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			in := new(structpb.ListValue)
			return in, decode(in)
		},
	}}}, nil)
	var work yields
	reply := s.Serve(extra.With(t.Context(), extra.Mark{Work: &work}), &pb.LaneCall{Method: "/s/Echo", Payload: payload})
	if len(reply.Payload) != len(payload) {
		t.Fatal("the answer is not whole:", ErrorOf(reply))
	}
	if work.count < values/1000 {
		t.Errorf("it yielded %d times", work.count)
	}
}
