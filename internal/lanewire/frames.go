// Package lanewire is what both ends of a lane agree on: the kinds of frame,
// and how a gRPC call and its reply are carried in them.
package lanewire

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/link"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// MaxFrame limits one call or reply. It is gRPC's default too.
const MaxFrame = 4 << 20

// The kinds of frame. An end skips kinds that it does not know, so the list can grow.
const (
	Call   byte = iota + 1 // LaneCall, to the server
	Reply                  // LaneReply, to the client
	Cancel                 // LaneSignal, to the server: a call is not wanted
)

// ErrNoStreams is the answer to an attempt to open a stream on a lane.
var ErrNoStreams = status.Error(codes.Unimplemented, "a lane carries unary calls only")

// spent holds recycled calls for their payloads' memory, which would otherwise be a quarter of a client's garbage.
var spent = sync.Pool{New: func() any { return new(pb.LaneCall) }}

// Recycle takes back a call from NewCall that nothing will read again.
func Recycle(call *pb.LaneCall) {
	const most = 64 << 10 // Or small calls in flight could each hold the memory of the largest.
	if cap(call.Payload) <= most {
		spent.Put(call)
	}
}

// NewCall encodes a request, with ctx's outgoing metadata.
func NewCall(ctx context.Context, method string, request any) (*pb.LaneCall, error) {
	call := spent.Get().(*pb.LaneCall)
	payload, err := marshal(call.Payload[:0], request)
	if err != nil {
		return nil, err
	}
	*call = pb.LaneCall{Method: method, Payload: payload}
	md, _ := metadata.FromOutgoingContext(ctx)
	for key, values := range md {
		for _, v := range values {
			call.Metadata = append(call.Metadata, []byte(key), []byte(v))
		}
	}
	return call, nil
}

// WithMetadata returns ctx with the call's metadata as incoming metadata.
func WithMetadata(ctx context.Context, call *pb.LaneCall) context.Context {
	if len(call.Metadata) == 0 {
		return ctx
	}
	md := metadata.MD{}
	for i := 1; i < len(call.Metadata); i += 2 {
		md.Append(string(call.Metadata[i-1]), string(call.Metadata[i]))
	}
	return metadata.NewIncomingContext(ctx, md)
}

// SendReply answers a call with a payload or an error. A broken lane is left
// for its reader to notice.
func SendReply(l *link.Conn, id uint64, payload []byte, err error) {
	if err == nil {
		if err = l.SendProto(Reply, &pb.LaneReply{Id: id, Payload: payload}); err == nil {
			return
		}
		err = status.Error(codes.ResourceExhausted, err.Error())
	}
	_ = l.SendProto(Reply, failure(id, err))
}

// EncodeReply is SendReply for an answer that goes through a dispatcher. It reports whether that is no error.
func EncodeReply(payload []byte, err error) (encoded []byte, ok bool) {
	reply := &pb.LaneReply{Payload: payload}
	if err != nil {
		reply = failure(0, err)
	}
	if size := proto.Size(reply); size > MaxEncoded {
		reply = failure(0, status.Errorf(codes.ResourceExhausted, "the answer is %d bytes, and the limit is %d", size, MaxFrame))
	}
	encoded, _ = proto.Marshal(reply) // Its only string is valid.
	return encoded, reply.Code == uint32(codes.OK)
}

func failure(id uint64, err error) *pb.LaneReply {
	s, ok := status.FromError(err)
	if !ok {
		s = status.FromContextError(err)
	}
	return &pb.LaneReply{Id: id, Code: uint32(s.Code()), Message: strings.ToValidUTF8(s.Message(), "?")}
}

// ReadReply decodes a reply into out, or returns the error that it carries.
func ReadReply(reply *pb.LaneReply, out any) error {
	if reply.Code != uint32(codes.OK) {
		return status.Error(codes.Code(reply.Code), reply.Message)
	}
	return unmarshal(reply.Payload, out)
}

// Signal sends a frame that names a call and nothing else.
func Signal(l *link.Conn, kind byte, id uint64) {
	_ = l.SendProto(kind, &pb.LaneSignal{Id: id})
}

// Timeout is the time left to ctx's deadline as a LaneCall states it.
func Timeout(ctx context.Context) int64 {
	deadline, ok := ctx.Deadline()
	if !ok {
		return 0
	}
	return max(1, int64(time.Until(deadline)))
}

func marshal(onto []byte, v any) ([]byte, error) {
	m, ok := v.(proto.Message)
	if !ok {
		return nil, notProto(v)
	}
	return proto.MarshalOptions{}.MarshalAppend(onto, m)
}

func unmarshal(b []byte, v any) error {
	m, ok := v.(proto.Message)
	if !ok {
		return notProto(v)
	}
	if err := proto.Unmarshal(b, m); err != nil {
		return status.Errorf(codes.InvalidArgument, "decoding %T: %v", v, err)
	}
	return nil
}

func notProto(v any) error {
	return status.Error(codes.Internal, fmt.Sprintf("%T is not a protobuf message", v))
}
