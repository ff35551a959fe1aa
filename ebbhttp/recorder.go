package ebbhttp

import (
	"bytes"
	"context"
	"net/http"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// recorder is a ResponseWriter that keeps the whole response, up to MaxBody, and otherwise acts as
// net/http's does. It cannot be hijacked.
type recorder struct {
	request *http.Request
	header  http.Header

	status     int
	sent       http.Header // header, as it was at WriteHeader, and nil until then
	body       bytes.Buffer
	written    int // with what was refused, so that no write succeeds after a gap
	overflowed bool
}

func (w *recorder) Header() http.Header { return w.header }

// WriteHeader passes over an interim status. Any other is final, even one that HTTP does not have.
func (w *recorder) WriteHeader(code int) {
	if interim := code/100 == 1 && code != http.StatusSwitchingProtocols; w.sent == nil && !interim {
		w.status, w.sent = code, w.header.Clone()
	}
}

func (w *recorder) Write(p []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	if len(p) > 0 && !w.mayHaveBody() {
		return 0, http.ErrBodyNotAllowed
	}
	w.written += len(p)
	if length, stated := w.statedLength(); stated && w.written > length {
		return 0, http.ErrContentLength
	}
	if w.overflowed = w.overflowed || w.body.Len()+len(p) > MaxBody; w.overflowed {
		return 0, ErrBodyTooLarge
	}
	return w.body.Write(p)
}

func (w *recorder) WriteString(s string) (int, error) { return w.Write([]byte(s)) }

// Flush only settles the status and the header: the response leaves whole.
func (w *recorder) Flush() { w.WriteHeader(http.StatusOK) }

// These serve http.ResponseController. No read or write here ever waits.

func (*recorder) SetReadDeadline(time.Time) error  { return nil }
func (*recorder) SetWriteDeadline(time.Time) error { return nil }
func (*recorder) EnableFullDuplex() error          { return nil }

// CloseNotify is deprecated, but some frameworks take it for granted.
func (w *recorder) CloseNotify() <-chan bool {
	gone := make(chan bool, 1)
	context.AfterFunc(w.request.Context(), func() { gone <- true })
	return gone
}

func (w *recorder) mayHaveBody() bool {
	return w.status != http.StatusNoContent && w.status != http.StatusNotModified
}

func (w *recorder) statedLength() (length int, stated bool) {
	if text := w.sent.Get("Content-Length"); text != "" {
		length, err := strconv.Atoi(text)
		return length, err == nil
	}
	return 0, false
}

// response ends the response, once the handler has returned.
func (w *recorder) response() (*pb.TunnelResponse, error) {
	w.WriteHeader(http.StatusOK)
	body, head := w.body.Bytes(), w.request.Method == http.MethodHead
	switch length, stated := w.statedLength(); {
	case w.overflowed:
		return nil, status.Error(codes.ResourceExhausted, ErrBodyTooLarge.Error())
	case w.status < http.StatusOK || w.status == http.StatusTooManyRequests || w.status >= http.StatusInternalServerError:
		return nil, status.Errorf(codes.Unavailable, "%d %s: %.200q", w.status, http.StatusText(w.status), body)
	case stated && length != len(body) && w.mayHaveBody() && !head:
		return nil, status.Errorf(codes.Internal, "the handler wrote %d bytes, with a Content-Length of %d", len(body), length)
	}
	trailer := w.takeTrailer()
	if head || !w.mayHaveBody() {
		trailer = nil
	}
	if w.status == http.StatusNotModified {
		w.sent.Del("Content-Type")
	}
	w.setDefault("Date", time.Now().UTC().Format(http.TimeFormat))
	if len(body) > 0 && w.sent.Get("Content-Encoding") == "" {
		w.setDefault("Content-Type", http.DetectContentType(body))
	}
	if w.mayHaveBody() && len(trailer) == 0 && (!head || len(body) > 0) {
		w.setDefault("Content-Length", strconv.Itoa(len(body)))
	}
	if head {
		body = nil
	}
	return &pb.TunnelResponse{Status: int32(w.status), Headers: packHeader(w.sent), Body: body, Trailers: packHeader(trailer)}, nil
}

// setDefault leaves alone a header that the handler set, even to nil.
func (w *recorder) setDefault(name, value string) {
	if _, set := w.sent[name]; !set {
		w.sent.Set(name, value)
	}
}

// takeTrailer returns the trailers, declared or prefixed, and leaves no trace of them in the header.
func (w *recorder) takeTrailer() http.Header {
	trailer := http.Header{}
	for name := range strings.SplitSeq(strings.Join(w.sent["Trailer"], ","), ",") {
		if name = http.CanonicalHeaderKey(strings.TrimSpace(name)); w.header[name] != nil {
			trailer[name] = w.header[name]
		}
	}
	delete(w.sent, "Trailer")
	for prefixed, values := range w.header {
		if name, ok := strings.CutPrefix(prefixed, http.TrailerPrefix); ok {
			trailer[name] = values
			delete(w.sent, prefixed)
		}
	}
	return trailer
}
