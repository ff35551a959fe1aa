package front

import (
	"bytes"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/lanternfeed/ebb/internal/host/conduit"
)

// HTTP/2's defaults.
const (
	initialWindow    = 65535
	initialTableSize = 4096
	maxFrame         = 16 << 10
)

// maxHeaderBlock is the most that gRPC's Go server and client take by default.
const maxHeaderBlock = 16 << 20

var errLongBlock = errors.New("a block of headers is over 16 MiB")

// headerBlock is a HEADERS frame with its continuations, decoded and unchecked: whether a field
// is acceptable is for the two ends to say.
type headerBlock struct {
	http2.FrameHeader
	priority http2.PriorityParam
	fields   []hpack.HeaderField
}

func (b *headerBlock) ended() bool { return b.Flags.Has(http2.FlagHeadersEndStream) }

func field(fields []hpack.HeaderField, name string) string {
	for _, f := range fields {
		if f.Name == name {
			return f.Value
		}
	}
	return ""
}

// frameReader reads frames, and keeps the bytes of the last one.
type frameReader struct {
	framer  *http2.Framer
	decoder conduit.BlockDecoder
	raw     bytes.Buffer
	// fields and size are of the block that is being decoded.
	fields []hpack.HeaderField
	size   int
}

// newFrameReader calls idle whenever it is about to wait for the connection.
func newFrameReader(from io.Reader, idle func()) *frameReader {
	r := new(frameReader)
	in := buffered(func(p []byte) (int, error) { idle(); return from.Read(p) })
	r.framer = http2.NewFramer(nil, io.TeeReader(in, &r.raw))
	r.framer.SetReuseFrames()
	r.decoder.Decoder = hpack.NewDecoder(initialTableSize, func(f hpack.HeaderField) {
		if r.size += int(f.Size()); r.size <= maxHeaderBlock {
			r.fields = append(r.fields, f)
		}
	})
	r.decoder.SetMaxStringLength(maxHeaderBlock)
	r.decoder.SetAllowedMaxDynamicTableSize(maxHeaderBlock) // The end that receives enforces its own.
	return r
}

// next returns a frame that is good until the next call, a *headerBlock, or nil for a
// frame that is wrong for its stream alone.
func (r *frameReader) next() (any, error) {
	r.raw.Reset()
	frame, err := r.framer.ReadFrame()
	if _, narrow := errors.AsType[http2.StreamError](err); narrow && http2.FrameType(r.raw.Bytes()[3]) != http2.FrameHeaders {
		return nil, nil
	}
	first, ok := frame.(*http2.HeadersFrame)
	if !ok {
		return frame, err
	}
	block := &headerBlock{FrameHeader: first.FrameHeader, priority: first.Priority}
	r.fields, r.size = make([]hpack.HeaderField, 0, 12), 0
	for fragment, last := first.HeaderBlockFragment(), first.HeadersEnded(); ; {
		if _, err := r.decoder.Write(fragment); err != nil {
			return nil, err
		}
		if max(r.size, r.raw.Len()) > maxHeaderBlock {
			return nil, errLongBlock
		}
		if last {
			block.fields = r.fields
			return block, r.decoder.Close()
		}
		if frame, err = r.framer.ReadFrame(); err != nil {
			return nil, err
		}
		more := frame.(*http2.ContinuationFrame) // The framer allows nothing else here.
		fragment, last = more.HeaderBlockFragment(), more.HeadersEnded()
	}
}

// frameWriter gathers frames under the connection's lock, and sends them outside it, so that a
// peer that is not reading holds up only the direction that leads to it. Its Framer cannot fail.
type frameWriter struct {
	*http2.Framer
	mu      *sync.Mutex
	pending *bytes.Buffer // guarded by mu, like cut and the encoder
	cut     int           // where in pending a new write begins, if not 0
	corked  bool          // while set, nothing leaves
	encoder *hpack.Encoder
	encoded bytes.Buffer

	inLine  atomic.Bool
	sending sync.Mutex
	to      net.Conn
	spare   *bytes.Buffer
	broken  bool
}

func newFrameWriter(to net.Conn, mu *sync.Mutex) *frameWriter {
	w := &frameWriter{mu: mu, pending: new(bytes.Buffer), to: to, spare: new(bytes.Buffer)}
	w.Framer = http2.NewFramer(w, nil)
	w.encoder = hpack.NewEncoder(&w.encoded)
	w.AllowIllegalWrites = true
	return w
}

// Write needs mu.
func (w *frameWriter) Write(p []byte) (int, error) { return w.pending.Write(p) }

// flush must not have mu. A failure is left for the connection's reader to notice.
func (w *frameWriter) flush() {
	w.sending.Lock()
	defer w.sending.Unlock()
	w.inLine.Store(false)
	w.mu.Lock()
	if w.corked {
		w.mu.Unlock()
		return
	}
	w.pending, w.spare = w.spare, w.pending
	cut := w.cut
	w.cut = 0
	w.mu.Unlock()
	for _, part := range [][]byte{w.spare.Bytes()[:cut], w.spare.Bytes()[cut:]} {
		if len(part) > 0 && !w.broken {
			_, err := w.to.Write(part)
			w.broken = err != nil
		}
	}
	if w.spare.Reset(); w.spare.Cap() > 2*mostAhead {
		w.spare = new(bytes.Buffer)
	}
}

// tie has the last pending byte begin a write, so that it shares a TLS record with a small frame after it. It needs mu.
func (w *frameWriter) tie() { w.cut = max(0, w.pending.Len()-1) }

// together keeps what gather writes, though that may wait, for the same write as the next frame. It needs mu, and a flush afterwards.
func (w *frameWriter) together(gather func()) {
	w.corked = true
	gather()
	w.corked = false
}

// flushSoon flushes without waiting, with at most one goroutine in line.
func (w *frameWriter) flushSoon() {
	if !w.inLine.Swap(true) {
		go w.flush()
	}
}

// writeHeaders needs mu.
func (w *frameWriter) writeHeaders(frame http2.HeadersFrameParam, fields []hpack.HeaderField) {
	w.encoded.Reset()
	for _, f := range fields {
		_ = w.encoder.WriteField(f)
	}
	const prioritySize = 5
	frame.BlockFragment = w.encoded.Next(maxFrame - prioritySize)
	frame.EndHeaders = w.encoded.Len() == 0
	_ = w.WriteHeaders(frame)
	for w.encoded.Len() > 0 {
		more := w.encoded.Next(maxFrame)
		_ = w.WriteContinuation(frame.StreamID, w.encoded.Len() == 0, more)
	}
}

func withoutEbbFields(fields []hpack.HeaderField) []hpack.HeaderField {
	return slices.DeleteFunc(fields, func(f hpack.HeaderField) bool { return isEbbHeader(f.Name) })
}
