package ledger

import (
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

// A batch is read only while few others are, and decoded only once there is room for it to wait for the disks.
// So a node's memory does not follow what its callers offer.

const (
	// maxInFlight bounds the entries that wait for the disks, and so the memory that a stall can take.
	maxInFlight = 250_000
	// heavyEntry is how many bytes of a batch count as an entry, if it has fewer entries than that makes.
	heavyEntry = 256
	maxReading = 32
	// readingTurn is how long a batch counts as being read, so that a frozen sender keeps nobody out.
	readingTurn = time.Second
)

var errBusy = errors.New("too many records are waiting for the disks")

// inFlightLimit also keeps what is under way when the disk becomes full within half of the reserve, if that is known.
func inFlightLimit(reserve uint64) int64 {
	const entryBytes = 128 // In the log, the journal and a block at once.
	if reserve == 0 {
		return maxInFlight
	}
	return int64(min(max(reserve/2/entryBytes, ledgerclient.MaxBatch), maxInFlight))
}

// serviceDesc serves Append as a stream of one message each way. Callers see no difference,
// but gRPC would read and decode a unary call's request before its handler could refuse it.
func serviceDesc() *grpc.ServiceDesc {
	desc := ebbv1.Ledger_ServiceDesc
	desc.Methods = slices.DeleteFunc(slices.Clone(desc.Methods), func(m grpc.MethodDesc) bool { return m.MethodName == "Append" })
	desc.Streams = append(slices.Clone(desc.Streams), grpc.StreamDesc{
		StreamName:    "Append",
		ServerStreams: true, // Otherwise gRPC would pass it to no interceptor.
		Handler:       func(s any, call grpc.ServerStream) error { return s.(service).takeBatch(call) },
	})
	return &desc
}

func (s service) takeBatch(call grpc.ServerStream) error {
	if err := transport.CheckContext(call.Context(), transport.Server, transport.Recorder); err != nil {
		return err
	}
	if err := s.writable(); err != nil {
		return err
	}
	wire, weight, err := s.admit(call)
	if err != nil {
		return err
	}
	defer s.inFlight.Release(weight)
	request := new(ebbv1.AppendRequest)
	if err := proto.Unmarshal(wire, request); err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	response, err := s.append(call.Context(), request)
	if err != nil {
		return err
	}
	return call.SendMsg(response)
}

// admit reads a batch without decoding it, and takes its weight from inFlight.
func (s service) admit(call grpc.ServerStream) (wire []byte, weight int64, err error) {
	if !s.reading.TryAcquire(1) {
		return nil, 0, s.unavailable(errBusy)
	}
	endTurn := sync.OnceFunc(func() { s.reading.Release(1) })
	defer endTurn()
	defer time.AfterFunc(readingTurn, endTurn).Stop()
	var opaque emptypb.Empty
	if err := call.RecvMsg(&opaque); err != nil {
		return nil, 0, err
	}
	wire = opaque.ProtoReflect().GetUnknown()
	entries := countEntries(wire)
	if entries > ledgerclient.MaxBatch {
		return nil, 0, status.Errorf(codes.InvalidArgument, "a batch of %d entries is over the limit of %d", entries, ledgerclient.MaxBatch)
	}
	weight = int64(max(entries, min(len(wire)/heavyEntry, ledgerclient.MaxBatch)))
	if !s.inFlight.TryAcquire(weight) {
		return nil, 0, s.unavailable(errBusy)
	}
	return wire, weight, nil
}

// countEntries counts those of an AppendRequest, as far as it can be read.
func countEntries(wire []byte) (entries int) {
	const entriesField = 1
	for {
		field, _, size := protowire.ConsumeField(wire)
		if size < 0 {
			return entries
		}
		if wire = wire[size:]; field == entriesField {
			entries++
		}
	}
}
