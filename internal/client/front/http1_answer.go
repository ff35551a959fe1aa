package front

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
)

// outbox keeps baseline's HTTP/1 answer until there is a verdict, and from then on passes it to the caller as it comes.
type outbox struct {
	judged chan struct{} // closed once verdict is set

	mu      sync.Mutex // guards the rest, and writes to the caller
	verdict verdict
	heard   progress
	head    *http1Message // until it is sent
	held    []byte
	ending  error // io.EOF once the answer is whole
	// chunked and closing are what the caller's head has said.
	chunked, closing bool
}

// inform passes on an informational answer to a request.
func (h *http1) inform(request, m *http1Message) {
	if !request.old {
		out := statusLine(request, m)
		writeFields(out, m.header)
		_, _ = out.WriteTo(h.caller)
	}
}

// begin takes the head of baseline's answer. With more at hand, the two leave together.
func (x *exchange) begin(more bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.head = x.response; x.call != nil {
		x.report(x.call.opening(x.head.status, x.head.header.Get("Content-Type"), x.head.header.Get("Grpc-Status")))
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
		x.held = takeBytes(int(x.head.length))
	}
	if x.held = append(x.held, piece...); errors.Is(ending, io.EOF) {
		x.call.noteWhole(x.call.measure(x.head.header, len(x.held)))
		x.report(x.call.ending(x.head.trailer.Get("Grpc-Status")))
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
		m := &http1Message{status: a.status, reason: http.StatusText(a.status), header: a.header, length: inChunks}
		for name := range a.trailer {
			a.header.Add("Trailer", name)
		}
		if len(a.trailer) == 0 {
			if m.length = int64(len(a.body)); a.status != http.StatusNoContent {
				a.header.Set("Content-Length", strconv.Itoa(len(a.body)))
			}
		}
		_ = x.write(x.headFor(m), a.body, a.trailer)
	} else if x.head != nil {
		_ = x.deliver(x.held)
	}
	recycleBytes(x.held)
	x.held = nil
}

// deliver sends the caller a piece of baseline's answer, after its head if that is still to go.
func (x *exchange) deliver(piece []byte) error {
	if x.response == nil {
		return nil
	}
	out := new(bytes.Buffer)
	if x.head != nil {
		out, x.head = x.headFor(x.head), nil
	}
	var trailer http.Header
	if errors.Is(x.ending, io.EOF) {
		trailer = endToEnd(x.response.trailer)
	}
	return x.write(out, piece, trailer)
}

// write ends the answer if trailer is not nil. The caller sees that end even while its upload goes on.
func (x *exchange) write(out *bytes.Buffer, piece []byte, trailer http.Header) error {
	err := writeBody(x.caller, out, piece, x.chunked, trailer)
	if err == nil && trailer != nil && x.closing {
		x.caller.pass(io.EOF)
	}
	return err
}

func statusLine(request, m *http1Message) *bytes.Buffer {
	version := "HTTP/1.1"
	if request.old {
		version = "HTTP/1.0"
	}
	return bytes.NewBuffer(fmt.Appendf(make([]byte, 0, 512), "%s %d %s\r\n", version, m.status, m.reason))
}

// headFor returns an answer's head as the caller gets it, and settles how its body will end.
func (x *exchange) headFor(m *http1Message) *bytes.Buffer {
	old := x.request.old
	header := without(m.header, func(name string) bool {
		return name == "Connection" || name == "Keep-Alive" || old && name == "Transfer-Encoding" || x.call != nil && isEbbHeader(name)
	})
	x.verdict.addLabels(header)
	if x.chunked = m.length < 0 && !old; x.chunked && m.chunks == nil {
		header.Add("Transfer-Encoding", "chunked")
	}
	whole := x.upload.whole.Load()
	x.pipelined = x.next.Load()
	backendCloses := m.last || m.length == untilClose
	shouldLeave := isClosed(x.leave) || x.displaced || backendCloses && x.idlers.full()
	x.closing = x.isLast() || old && m.length < 0 || !whole && backendCloses || whole && shouldLeave && !x.pipelined
	if x.closing && !old {
		header.Set("Connection", "close")
	} else if !x.closing && old {
		header.Set("Connection", "keep-alive")
	}
	out := statusLine(x.request, m)
	writeFields(out, header)
	return out
}
