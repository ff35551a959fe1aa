package front

import (
	"errors"
	"io"
	"maps"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
)

// outbox keeps baseline's HTTP/1 answer until there is a verdict, and from then on passes it to the caller as it comes.
type outbox struct {
	judged chan struct{} // closed once verdict is set

	mu      sync.Mutex // guards the rest, and the exchange's ResponseWriter
	verdict verdict
	heard   progress
	head    *http.Response // until it is sent
	held    []byte
	ending  error // io.EOF once the answer is whole
}

// inform passes on an informational answer. The caller has had its 100 Continue from net/http.
func (x *exchange) inform(resp *http.Response) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if resp.StatusCode > http.StatusSwitchingProtocols && x.upload.request.ProtoAtLeast(1, 1) {
		maps.Copy(x.w.Header(), resp.Header)
		x.w.WriteHeader(resp.StatusCode)
		clear(x.w.Header())
	}
}

// begin takes the head of baseline's answer. With more at hand, the two leave together.
func (x *exchange) begin(resp *http.Response, more bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	announce(resp.Header, resp.Trailer)
	if x.head = resp; x.call != nil {
		x.report(x.call.opening(resp.StatusCode, resp.Header.Get("Content-Type"), resp.Header.Get("Grpc-Status")))
	}
	if !more && isClosed(x.judged) {
		_ = x.deliver(nil)
	}
}

// add takes a piece of baseline's answer, with the error that ended the answer, if one has.
func (x *exchange) add(piece []byte, ending error) error {
	x.mu.Lock()
	defer x.mu.Unlock()
	if len(x.held)+len(piece) > maxHeld {
		x.report(failed)
		x.mu.Unlock()
		<-x.judged
		x.mu.Lock()
	}
	if x.ending = ending; isClosed(x.judged) {
		return x.deliver(piece)
	}
	if x.held == nil && x.head != nil {
		x.held = takeBytes(int(min(x.head.ContentLength, maxHeld)))
	}
	if x.held = append(x.held, piece...); errors.Is(ending, io.EOF) {
		x.report(x.call.ending(x.head.Trailer.Get("Grpc-Status")))
	} else if ending != nil {
		x.report(failed)
	}
	return nil
}

func (x *exchange) report(now progress) { x.heard.advance(now, x.news) }

// settle acts on the verdict. A plan's answer is only ever served once baseline's is whole.
func (x *exchange) settle(v verdict) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.verdict = v
	defer close(x.judged) // Whoever it wakes may write to the connection.
	if a := v.enhanced; a != nil {
		if announce(a.header, a.trailer); len(a.trailer) == 0 && a.status != http.StatusNoContent {
			a.header.Set("Content-Length", strconv.Itoa(len(a.body)))
		}
		x.writeHead(a.status, a.header, false)
		_, _ = x.w.Write(a.body)
		_ = x.control.Flush()
	} else if x.head != nil {
		_ = x.deliver(x.held)
	}
	recycleBytes(x.held)
	x.held = nil
}

// deliver sends the caller a piece of baseline's answer, after its head if that is still to go.
func (x *exchange) deliver(piece []byte) error {
	if x.response == nil || x.response.StatusCode < http.StatusOK {
		return nil
	}
	if head := x.head; head != nil {
		x.head = nil
		x.writeHead(head.StatusCode, head.Header, head.Close && !x.upload.whole.Load())
	}
	if len(piece) > 0 {
		if _, err := x.w.Write(piece); err != nil {
			return err
		}
	}
	return x.control.Flush()
}

func (x *exchange) writeHead(status int, from http.Header, closing bool) {
	header := x.w.Header()
	header["Date"], header["Content-Type"] = nil, nil // or net/http would add its own
	for name, values := range from {
		if status == http.StatusNotModified && (name == "Content-Type" || name == "Content-Length") {
			name = strings.ToLower(name) // or net/http would drop it
		}
		if name != "Connection" && name != "Keep-Alive" && (x.call == nil || !isEbbHeader(name)) {
			header[name] = values
		}
	}
	for _, l := range x.verdict.labels {
		header.Set(l.name, l.value)
	}
	if x.pipelined = x.conn.next.Load(); closing || isClosed(x.leave) && !x.pipelined && x.upload.whole.Load() {
		header.Set("Connection", "close")
	}
	x.w.WriteHeader(status)
}

// finishEarly shows the caller the end of an answer whose request is still arriving, which net/http would do only
// once the handler returns. So the upload can go on for as long as the caller sends and the backend reads.
func (x *exchange) finishEarly() {
	if <-x.judged; x.upload.whole.Load() {
		return
	}
	unsized := x.response.ContentLength < 0 && x.response.Body != http.NoBody
	chunked := unsized && x.upload.request.ProtoAtLeast(1, 1)
	if chunked {
		_, _ = x.conn.Write(lastChunk(x.response.Trailer))
		x.conn.answered.Store(true)
	}
	if x.response.Close || unsized && !chunked {
		x.conn.pass(io.EOF)
	}
}

// finish ends the answer as its server did: with its trailer, or by breaking off.
func (x *exchange) finish() {
	if !errors.Is(x.ending, io.EOF) {
		if x.response != nil && !x.upload.request.ProtoAtLeast(1, 1) { // To this caller, a close would be the answer's end.
			x.ending = net.ErrClosed
		}
		x.caller.passLast(x.ending)
		panic(http.ErrAbortHandler)
	}
	trailer := x.response.Trailer
	if a := x.verdict.enhanced; a != nil {
		trailer = a.trailer
	}
	for name, values := range trailer {
		delete(x.w.Header(), name) // net/http would repeat a header of the same name.
		x.w.Header()[http.TrailerPrefix+name] = values
	}
}
