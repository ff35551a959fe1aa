package lanewire

import (
	"bytes"
	"context"
	"io"

	"github.com/lanternfeed/ebb/internal/base/extra"
)

// sliceBytes take gzip about 50 µs.
const sliceBytes = 1 << 10

// Yielder is work that may share its core with baseline, as a gate's job does.
type Yielder interface {
	// Yield waits while baseline needs the core.
	Yield(ctx context.Context) error
	// SharesCore reports whether baseline may want it.
	SharesCore() bool
}

func yielderOf(ctx context.Context) (work Yielder, ok bool) {
	mark, _ := extra.From(ctx)
	work, ok = mark.Work.(Yielder)
	return work, ok
}

// betweenPieces returns what to call between the pieces of a message, or nil if it may be coded whole, which is quicker.
func betweenPieces(ctx context.Context) func() error {
	if work, ok := yielderOf(ctx); ok && work.SharesCore() {
		return func() error { return work.Yield(ctx) }
	}
	return nil
}

// sliced returns a reader of b that yields before each slice, if ctx belongs to a Yielder. No handler could do that for a compressor.
func sliced(ctx context.Context, b []byte) io.Reader {
	if work, ok := yielderOf(ctx); ok {
		return slicedReader{bytes.NewReader(b), func() error { return work.Yield(ctx) }}
	}
	return bytes.NewReader(b)
}

type slicedReader struct {
	from  io.Reader
	yield func() error
}

func (r slicedReader) Read(p []byte) (int, error) {
	if err := r.yield(); err != nil {
		return 0, err
	}
	return r.from.Read(p[:min(len(p), sliceBytes)])
}
