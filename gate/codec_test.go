package gate

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/encoding"
	"google.golang.org/protobuf/proto"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// watched is a compressor that changes nothing, and tells of each piece that it is given to compress.
type watched struct{ wrote atomic.Pointer[func(int)] }

var watchedCompressor = new(watched)

func init() { encoding.RegisterCompressor(watchedCompressor) } //nolint:gochecknoinits // gRPC allows it at no other time.

func (*watched) Name() string { return "watched" }

func (*watched) Decompress(r io.Reader) (io.Reader, error) { return r, nil }

func (c *watched) Compress(w io.Writer) (io.WriteCloser, error) {
	return watchedWriter{w, *c.wrote.Load()}, nil
}

type watchedWriter struct {
	to    io.Writer
	wrote func(int)
}

func (w watchedWriter) Write(p []byte) (int, error) { w.wrote(len(p)); return w.to.Write(p) }

func (watchedWriter) Close() error { return nil }

func TestTheCompressionOfAnAnswerStandsStillWhileBaselineRuns(t *testing.T) {
	const size = 120 << 10
	preempted, baseline := make(chan (<-chan struct{}), 1), make(chan func(), 1)
	g := leasedGate(t, func(ctx context.Context) error { preempted <- Preempted(ctx); return nil })
	var compressed atomic.Int64
	watchedCompressor.wrote.Store(new(func(n int) {
		if compressed.Add(int64(n)) == int64(n) {
			call := g.Baseline()
			<-<-preempted
			baseline <- call.End
		}
	}))
	c, job := connect(t, g), testJob(1)
	job.Call, _ = proto.Marshal(&pb.LaneCall{Payload: make([]byte, size), Compressor: watchedCompressor.Name()})
	c.send(job)
	end := <-baseline
	time.Sleep(20 * time.Millisecond)
	if n := compressed.Load(); n == size {
		t.Errorf("all %d bytes were compressed while baseline ran", n)
	}
	if end(); len(c.reply().Payload) != size {
		t.Error("the answer is not whole")
	}
}
