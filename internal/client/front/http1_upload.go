package front

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
)

// upload passes an HTTP/1 request on as it arrives, and keeps the body of a call.
type upload struct {
	// whole is set once the request has been read to its end, which is before that end is sent.
	whole, tooLarge atomic.Bool

	buffer *[bufferSize]byte
	piece  []byte // read, and yet to be sent
	err    error  // of the last read: io.EOF at the body's end
}

// beginUpload reads the start of a body that is sure to follow, so that a small request leaves in one write.
func (x *exchange) beginUpload() {
	r := x.request
	x.upload.buffer = buffers.Get().(*[bufferSize]byte)
	if x.upload.tooLarge.Store(r.length > maxBody); x.keepsBody() {
		x.call.expect(int(r.length))
	}
	expects := r.length != 0 && !r.old && r.header["Expect"] != nil
	if expects {
		_, _ = io.WriteString(x.caller, "HTTP/1.1 100 Continue\r\n\r\n")
	}
	if expects || r.length != inChunks {
		x.readPiece()
	}
}

func (x *exchange) keepsBody() bool { return x.call != nil && !x.upload.tooLarge.Load() }

func (x *exchange) readPiece() {
	u := &x.upload
	var n int
	n, u.err = x.request.Read(u.buffer[:])
	if u.piece = u.buffer[:n]; x.keepsBody() && !x.call.collect(u.piece) {
		u.tooLarge.Store(true)
	}
	if errors.Is(u.err, io.EOF) {
		if x.call != nil {
			x.call.setTrailer(x.request.trailer)
		}
		x.watchCaller()
		u.whole.Store(true)
	}
}

// send writes the request to its end, or returns the error of either side.
func (x *exchange) send(to io.Writer) error {
	u, out := &x.upload, requestHead(x.request, x.Backend, isForFront)
	for ; ; x.readPiece() {
		var trailer http.Header
		if u.whole.Load() {
			trailer = without(x.request.trailer, isEbbHeader)
		}
		if err := writeBody(to, out, u.piece, x.request.length == inChunks, trailer); err != nil || u.whole.Load() {
			return err
		}
		if u.err != nil {
			return u.err
		}
	}
}

// isForFront is true of the headers that are addressed to the front, and not to the far end.
func isForFront(name string) bool {
	switch name {
	case "Connection", "Keep-Alive", "Upgrade", "Http2-Settings", "Expect":
		return true
	}
	return isEbbHeader(name)
}

func requestHead(r *http1Message, backend string, unwanted func(name string) bool) *bytes.Buffer {
	head := bytes.NewBuffer(make([]byte, 0, 512))
	fmt.Fprintf(head, "%s %s HTTP/1.1\r\nHost: %s\r\n", r.method, r.target, cmp.Or(r.host, backend))
	writeFields(head, without(r.header, unwanted))
	return head
}
