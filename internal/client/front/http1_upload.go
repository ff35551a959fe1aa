package front

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
)

// upload passes an HTTP/1 request on as it arrives, and keeps the body of a call.
type upload struct {
	request *http.Request
	call    *call // nil off the routes
	head    []byte
	// whole is set once the request has been read to its end, which is before that end is sent.
	whole, tooLarge atomic.Bool

	buffer *[bufferSize]byte
	piece  []byte // read, and yet to be sent
	err    error  // of the last read: io.EOF at the body's end
}

// newUpload reads the start of a body that is sure to follow, so that a small request leaves in one write.
func newUpload(r *http.Request, c *call, head []byte) *upload {
	u := &upload{request: r, call: c, head: head, buffer: buffers.Get().(*[bufferSize]byte)}
	if u.tooLarge.Store(r.ContentLength > maxBody); u.keeps() {
		c.expect(int(r.ContentLength))
	}
	if !u.chunked() || r.Header.Get("Expect") != "" {
		u.read()
	}
	return u
}

func (u *upload) chunked() bool { return u.request.ContentLength < 0 }

func (u *upload) keeps() bool { return u.call != nil && !u.tooLarge.Load() }

// repeatable reports whether the request can be sent twice, and may be. One on a route has no side effects.
func (u *upload) repeatable() bool {
	return u.keeps() || u.request.ContentLength == 0 && (u.request.Method == http.MethodGet || u.request.Method == http.MethodHead)
}

func (u *upload) read() {
	var n int
	n, u.err = u.request.Body.Read(u.buffer[:])
	if u.piece = u.buffer[:n]; u.keeps() && !u.call.collect(u.piece) {
		u.tooLarge.Store(true)
	}
	if errors.Is(u.err, io.EOF) {
		if u.call != nil {
			u.call.setTrailer(u.request.Trailer)
		}
		u.whole.Store(true)
	}
}

// send writes the request to its end, or returns the error of either side.
func (u *upload) send(to io.Writer) error {
	out := bytes.NewBuffer(slices.Clip(u.head))
	for ; ; u.read() {
		data := u.piece
		if u.chunked() {
			u.frame(out)
			data = out.Bytes()
		} else if out.Len() > 0 {
			data = append(out.Bytes(), data...)
		}
		if _, err := to.Write(data); err != nil || u.whole.Load() {
			return err
		}
		if u.err != nil {
			return u.err
		}
		out = new(bytes.Buffer)
	}
}

// frame writes the piece as a chunk, with the trailer if it is the last.
func (u *upload) frame(out *bytes.Buffer) {
	if len(u.piece) > 0 {
		fmt.Fprintf(out, "%x\r\n%s\r\n", len(u.piece), u.piece)
	}
	if u.whole.Load() {
		out.Write(lastChunk(without(u.request.Trailer, isEbbHeader)))
	}
}

func lastChunk(trailer http.Header) []byte {
	out := bytes.NewBufferString("0\r\n")
	_ = trailer.Write(out)
	return append(out.Bytes(), "\r\n"...)
}

// rewind readies the request to be sent again, and reports whether it can be.
func (u *upload) rewind() bool {
	for u.err == nil && u.repeatable() {
		u.read()
	}
	if u.keeps() {
		u.piece = u.call.body
	}
	return u.whole.Load() && u.repeatable()
}

// isForFront is true of the headers that are addressed to the front, and not to the far end.
func isForFront(name string) bool {
	switch name {
	case "Connection", "Keep-Alive", "Upgrade", "Http2-Settings", "Expect":
		return true
	}
	return isEbbHeader(name)
}

// requestHead adds nothing to what the caller sent and leaves its target as it was spelled, unlike Request.Write.
func requestHead(r *http.Request, backend string, unwanted func(name string) bool) []byte {
	var head bytes.Buffer
	fmt.Fprintf(&head, "%s %s HTTP/1.1\r\nHost: %s\r\n", r.Method, r.RequestURI, cmp.Or(r.Host, backend))
	header := without(r.Header, unwanted)
	if r.ContentLength < 0 {
		header.Set("Transfer-Encoding", "chunked")
		announce(header, without(r.Trailer, isEbbHeader))
	}
	_ = header.Write(&head)
	head.WriteString("\r\n")
	return head.Bytes()
}

// announce puts back the Trailer header, which net/http takes out when it reads a head.
func announce(header, trailer http.Header) {
	if len(trailer) > 0 {
		header.Set("Trailer", strings.Join(slices.Sorted(maps.Keys(trailer)), ", "))
	}
}

// dropInvented takes out the Cache-Control that net/http adds when it reads a head with "Pragma: no-cache".
func dropInvented(header http.Header, head []byte) {
	if header["Pragma"] != nil && !bytes.Contains(bytes.ToLower(head), []byte("\ncache-control:")) {
		header.Del("Cache-Control")
	}
}
