package front

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"sync/atomic"
	"time"
)

// stalledWrite is how long the backend may leave a piece of a request unread before the plan's copy is given up.
// Its caller may have left, behind bytes that the front has no room for.
const stalledWrite = time.Second

// bodyLag is how long a head waits for the start of its body.
const bodyLag = 250 * time.Millisecond

// upload passes an HTTP/1 request on as it arrives, and keeps the body of a call.
type upload struct {
	// whole is set once the request has been read to its end, which is before that end is sent.
	whole atomic.Bool

	buffer *[bufferSize]byte
	piece  []byte // read, and yet to be sent
	err    error  // of the last read: io.EOF at the body's end
}

// beginUpload reads the start of a body that follows its head at once, so that a small request leaves in one write.
func (x *exchange) beginUpload() {
	r := x.request
	x.upload.buffer = buffers.Get().(*[bufferSize]byte)
	if x.call != nil {
		x.call.expect(int(min(r.length, maxBody+1)))
	}
	expects := r.length != 0 && !r.old && r.header["Expect"] != nil
	if expects {
		_, _ = io.WriteString(x.caller, "HTTP/1.1 100 Continue\r\n\r\n")
	}
	if r.length == 0 || (expects || r.length != inChunks) && x.bodyBegins() {
		x.readPiece()
	}
}

// bodyBegins waits bodyLag at most, since a caller may send nothing until the backend has answered its head.
func (x *exchange) bodyBegins() bool {
	if x.in.Buffered() > 0 {
		return true
	}
	_ = x.caller.SetReadDeadline(time.Now().Add(bodyLag))
	_, err := x.in.Peek(1)
	_ = x.caller.SetReadDeadline(time.Time{})
	return !errors.Is(err, os.ErrDeadlineExceeded)
}

func (x *exchange) readPiece() {
	u := &x.upload
	var n int
	n, u.err = x.request.Read(u.buffer[:])
	if u.piece = u.buffer[:n]; x.call != nil {
		x.call.collect(u.piece)
	}
}

// noteEnd acts on the last read if that ended the request. It must not come before a dial, which watches the caller by itself.
func (x *exchange) noteEnd() {
	if errors.Is(x.upload.err, io.EOF) {
		if x.call != nil {
			x.call.trailer = x.request.trailer
		}
		x.watchCaller()
		x.upload.whole.Store(true)
	}
}

// send writes the request to its end, or returns the error of either side.
func (x *exchange) send(to io.Writer) error {
	u, header := &x.upload, without(x.request.header, isForFront)
	defer x.endUpload()
	if x.request.last { // The answer may end only with the close.
		header.Set("Connection", "close")
	}
	for out := requestHead(x.request, x.Backend, header); ; {
		var trailer http.Header
		if u.whole.Load() {
			trailer = without(x.request.trailer, isEbbHeader)
		}
		if err := x.sendPiece(to, out, trailer); err != nil || u.whole.Load() {
			return err
		}
		if u.err != nil {
			return u.err
		}
		x.readPiece()
		x.noteEnd()
	}
}

func (x *exchange) sendPiece(to io.Writer, out *bytes.Buffer, trailer http.Header) error {
	chunked := x.request.length == inChunks
	if x.call != nil && (chunked || x.request.length > socketRoom) {
		defer time.AfterFunc(stalledWrite, x.call.dropBody).Stop()
	}
	return writeBody(to, out, x.upload.piece, chunked, trailer)
}

// endUpload also frees the copy of a body that was cut short, since the backend may be long in noticing.
func (x *exchange) endUpload() {
	if x.upload.recycle(); x.call != nil && !x.upload.whole.Load() {
		x.call.giveUp(errNotUnary)
	}
}

// recycle gives up the buffer, which a request that waits for its answer does not need.
func (u *upload) recycle() {
	buffers.Put(u.buffer)
	u.buffer, u.piece = nil, nil
}

// isForFront is true of the headers that are addressed to the front, and not to the far end.
func isForFront(name string) bool {
	switch name {
	case "Connection", "Keep-Alive", "Upgrade", "Http2-Settings", "Expect":
		return true
	}
	return isEbbHeader(name)
}

func requestHead(r *http1Message, backend string, header http.Header) *bytes.Buffer {
	head := bytes.NewBuffer(make([]byte, 0, 512))
	fmt.Fprintf(head, "%s %s HTTP/1.1\r\nHost: %s\r\n", r.method, r.target, cmp.Or(r.host, backend))
	writeFields(head, header)
	return head
}
