// Package lanewire is what both ends of a lane agree on: the kinds of frame,
// and how a gRPC call and its reply are carried in them.
package lanewire

import (
	"context"
	"errors"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/wire/link"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// MaxFrame limits one call or reply of extra work.
	MaxFrame = 16 << 20
	// MaxLaneFrame limits one on a lane. It is gRPC's default too.
	MaxLaneFrame = 4 << 20
)

// The kinds of frame. An end skips kinds that it does not know, so the list can grow.
const (
	Call   byte = iota + 1 // LaneCall, to the server
	Reply                  // LaneReply, to the client
	Cancel                 // LaneSignal, to the server: a call is not wanted
)

// ErrNoStreams is the answer to an attempt to open a stream on a lane.
var ErrNoStreams = status.Error(codes.Unimplemented, "a lane carries unary calls only")

// SendReply answers a call. A broken lane is left for its reader to notice.
func SendReply(l *link.Conn, id uint64, reply *pb.LaneReply) {
	reply.Id = id
	if err := l.SendProto(Reply, reply); errors.Is(err, link.ErrTooLarge) {
		SendReply(l, id, Failure(status.Error(codes.ResourceExhausted, err.Error())))
	}
}

// EncodeReply is SendReply for an answer that goes through a dispatcher. It reports whether that is no error.
func EncodeReply(reply *pb.LaneReply) (encoded []byte, ok bool) {
	if size := proto.Size(reply); size > MaxEncoded {
		reply = Failure(TooLarge("the answer is", size, MaxEncoded))
	}
	encoded, err := proto.Marshal(reply)
	if err != nil {
		return EncodeReply(Failure(status.Errorf(codes.Internal, "encoding the answer: %v", err)))
	}
	return encoded, reply.Code == uint32(codes.OK)
}

// TooLarge is the error for something over its limit. Its text begins with subject, such as "the answer is".
func TooLarge(subject string, size, limit int) error {
	return status.Errorf(codes.ResourceExhausted, "%s %d bytes, and the limit is %d", subject, size, limit)
}

// Failure is the reply that carries an error. Its code is never OK, which would read as an empty answer.
func Failure(err error) *pb.LaneReply {
	s, ok := status.FromError(err)
	if !ok {
		s = status.FromContextError(err)
	}
	if s.Code() == codes.OK {
		s = status.Newf(codes.Internal, "the handler returned an error whose code is OK: %v", err)
	}
	return &pb.LaneReply{Code: uint32(s.Code()), Message: strings.ToValidUTF8(s.Message(), "?"), Details: s.Proto().GetDetails()}
}

// ErrorOf is the reverse of Failure. It is nil for a reply that is no failure.
func ErrorOf(reply *pb.LaneReply) error {
	if reply.GetCode() == uint32(codes.OK) {
		return nil
	}
	s := status.New(codes.Code(reply.Code), reply.Message).Proto()
	s.Details = reply.Details
	return status.ErrorProto(s)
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
