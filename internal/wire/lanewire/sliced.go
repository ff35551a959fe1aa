package lanewire

import (
	"bytes"
	"context"
	"io"

	"github.com/lanternfeed/ebb/internal/base/extra"
)

// sliceBytes take gzip about 50 µs.
const sliceBytes = 1 << 10

// Yielder is work that shares its core with baseline, as a gate's job does.
type Yielder interface {
	// Yield waits while baseline needs the core.
	Yield(ctx context.Context) error
}

// sliced returns a reader of b that yields before each slice, if ctx belongs to a Yielder. No handler could do that for a compressor.
func sliced(ctx context.Context, b []byte) io.Reader {
	mark, _ := extra.From(ctx)
	if work, ok := mark.Work.(Yielder); ok {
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
