package ledger

import (
	"bytes"
	"runtime"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/lanternfeed/ebb/internal/base/bubble"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

func (c *cluster) dialLeader() *grpc.ClientConn {
	conn := must(transport.Config{}.GRPCClient(c.addrs[c.leader()]))
	c.t.Cleanup(func() { conn.Close() })
	return conn
}

// It counts the whole process's allocations, so it does not run in parallel.
func TestARefusedBatchIsNotDecoded(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		conn := c.dialLeader()
		refuse := func(entries int, want codes.Code) {
			batch := new(emptypb.Empty)
			batch.ProtoReflect().SetUnknown(bytes.Repeat([]byte{1<<3 | 2, 0}, entries)) // Each is an empty entry.
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			err := conn.Invoke(patient(t), ebbv1.Ledger_Append_FullMethodName, batch, new(ebbv1.AppendResponse))
			runtime.ReadMemStats(&after)
			if objects := after.Mallocs - before.Mallocs; status.Code(err) != want || objects >= uint64(entries) {
				t.Errorf("%d entries took %d allocations, and got %v", entries, objects, err)
			}
		}
		refuse(100*ledgerclient.MaxBatch, codes.InvalidArgument)
		must(0, c.hosts[0].node.inFlight.Acquire(patient(t), maxInFlight))
		refuse(ledgerclient.MaxBatch, codes.Unavailable)
	})
}

func TestFrozenSendersKeepNobodyOut(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		conn := c.dialLeader()
		for range 2 * maxReading {
			must(conn.NewStream(patient(t), &grpc.StreamDesc{ClientStreams: true}, ebbv1.Ledger_Append_FullMethodName))
		}
		must(ebbv1.NewLedgerClient(conn).Describe(patient(t), &ebbv1.DescribeLedgerRequest{}))
		c.send(newSource(1).entries(5, time.Now()))
	})
}
