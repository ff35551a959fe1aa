package front

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/net/http/httpguts"
)

// maxPipelined is how many requests may await their answers on one connection. Further ones wait their turn.
const maxPipelined = 64

// http1 reads along with an HTTP/1 connection, with a goroutine for each direction. Once
// either meets what it cannot read, such as a WebSocket, the rest is copied with no plan.
type http1 struct {
	*pair
	requests, answers *tap
	exchanges         chan *exchange
	// unjudged counts the requests whose answers have not begun to leave.
	unjudged atomic.Int32
}

// exchange is a request that awaits its answer.
type exchange struct {
	request *http.Request
	call    *call       // nil off the routes
	whole   atomic.Bool // the request has been read to its end
	// claimed is set by whoever is to name the judge: the end of the request, or an answer that comes first.
	claimed atomic.Bool
	judge   chan judge
}

func (p *pair) serveHTTP1(fromCaller io.Reader) {
	h := &http1{
		pair: p, requests: newTap(fromCaller, p.backend), answers: newTap(p.backend, p.caller),
		exchanges: make(chan *exchange, maxPipelined),
	}
	var down sync.WaitGroup
	down.Go(func() {
		for h.passAnswer() {
		}
		close(p.silent)
		h.inHand.add(1)
		p.caller.pass(h.answers.copyRest())
		h.inHand.close()
	})
	for h.passRequest() {
	}
	p.backend.pass(h.requests.copyRest())
	p.hangUp()
	down.Wait()
	for range len(h.exchanges) {
		(<-h.exchanges).verdict(false)
	}
}

// passRequest reads along with one request, and reports whether it can with the next.
func (h *http1) passRequest() bool {
	var r *http.Request
	h.requests.mode = hold
	// Old clients end a body with a line break that is no part of it.
	for first, _ := h.requests.Peek(1); len(first) == 1 && (first[0] == '\r' || first[0] == '\n'); first, _ = h.requests.Peek(1) {
		_, _ = h.requests.Discard(1)
		h.requests.flush()
	}
	// What does not start like a method may never send the end of a line.
	if first, err := h.requests.Peek(1); err != nil || !httpguts.IsTokenRune(rune(first[0])) {
		return false
	}
	if h.requests.head(func(in *bufio.Reader) (err error) { r, err = http.ReadRequest(in); return err }) != nil {
		return false
	}
	if isClosed(h.silent) {
		return false
	}
	for name := range r.Header {
		if isEbbHeader(name) {
			h.requests.relabel(nil, false)
			break
		}
	}
	h.requests.mode = forward
	x := &exchange{request: r, call: h.newCall(r.Method, r.Host, r.URL)}
	if x.call != nil {
		x.call.header, x.judge = r.Header, make(chan judge, 1)
	}
	h.inHand.add(1)
	pipelined := h.unjudged.Add(1) > 1
	select {
	case h.exchanges <- x:
	case <-h.silent:
		return false
	}

	var body bytes.Buffer
	var err, unfit error
	switch {
	case x.call == nil:
	case pipelined:
		unfit = errPipelined
	case r.ContentLength > maxBody:
		unfit = errTooLarge
	default:
		body.Grow(int(min(max(r.ContentLength, 0), 4*bufferSize)) + bytes.MinRead)
		if _, err = body.ReadFrom(io.LimitReader(r.Body, maxBody+1)); body.Len() > maxBody {
			unfit = errTooLarge
		}
	}
	if unfit != nil && !x.claimed.Swap(true) {
		x.judge <- func(bool) verdict { return passed(unfit) }
	}
	if err == nil {
		_, err = io.Copy(io.Discard, r.Body)
	}
	x.whole.Store(err == nil)
	racing := err == nil && x.call != nil && !x.claimed.Swap(true)
	h.requests.flush() // Baseline leaves first.
	if racing {
		x.call.body = body.Bytes()
		x.judge <- h.startRace(x.call)
	}
	return err == nil
}

// passAnswer reads along with one answer, and reports whether it can with the next.
func (h *http1) passAnswer() bool {
	var x *exchange
	h.answers.mode = hold
	if _, err := h.answers.Peek(1); err != nil {
		return false
	}
	select {
	case x = <-h.exchanges:
	default:
		return false
	}
	defer h.inHand.add(-1)
	resp, ok := h.finalHead(x.request) //nolint:bodyclose // It only reads the tap.
	v := x.verdict(ok && isReplaceable(resp.StatusCode, resp.Header.Get("Content-Type")))
	if !ok {
		return false
	}
	closing := h.unjudged.Add(-1) == 0 && !resp.Close && isClosed(h.leave) && x.whole.Load()
	if v.enhanced != nil {
		return h.replace(resp, v, closing)
	}
	if closing {
		v.labels = append(v.labels, label{"Connection", "close"})
	}
	if len(v.labels) > 0 {
		h.answers.relabel(v.labels, closing)
	}
	h.answers.mode = forward
	_, err := io.Copy(io.Discard, resp.Body)
	h.answers.flush()
	return err == nil
}

// finalHead passes on informational answers, and holds the head after them. It fails where HTTP ends.
func (h *http1) finalHead(r *http.Request) (resp *http.Response, ok bool) {
	for {
		err := h.answers.head(func(in *bufio.Reader) (err error) { resp, err = http.ReadResponse(in, r); return err }) //nolint:bodyclose // It only reads the tap.
		if err != nil || resp.StatusCode == http.StatusSwitchingProtocols || r.Method == http.MethodConnect {
			return nil, false
		}
		if resp.StatusCode >= http.StatusOK {
			return resp, true
		}
		h.answers.flush()
	}
}

// verdict must be called once.
func (x *exchange) verdict(replaceable bool) verdict {
	switch {
	case x.call == nil:
		return verdict{}
	case !x.claimed.Swap(true):
		return passed(errNotUnary)
	}
	return (<-x.judge)(replaceable)
}

// replace sends the enhanced answer once baseline's is over, so that the next request does not wait behind it.
func (h *http1) replace(baseline *http.Response, v verdict, closing bool) bool {
	h.answers.mode = discard
	_, err := io.Copy(io.Discard, baseline.Body)
	if h.answers.flush(); err != nil {
		h.answers.unsent, h.answers.err = nil, io.EOF
	}
	a := v.enhanced
	for _, l := range v.labels {
		a.header.Set(l.name, l.value)
	}
	// The connection is baseline's, and so is what is said of it.
	resp := &http.Response{
		StatusCode: a.status, ProtoMajor: 1, ProtoMinor: baseline.ProtoMinor, Header: a.header,
		ContentLength: int64(len(a.body)), Body: io.NopCloser(bytes.NewReader(a.body)),
		Close: baseline.Close || closing || err != nil,
	}
	if !resp.Close {
		a.header["Connection"], a.header["Keep-Alive"] = baseline.Header["Connection"], baseline.Header["Keep-Alive"]
	}
	if len(a.trailer) > 0 && baseline.ProtoMinor > 0 && baseline.Request.ProtoMinor > 0 {
		resp.TransferEncoding, resp.Trailer = []string{"chunked"}, a.trailer
	}
	var whole bytes.Buffer
	_ = resp.Write(&whole) // from memory to memory
	_, failed := h.caller.Write(whole.Bytes())
	return err == nil && failed == nil
}

// relabel puts labels in the place of any Ebb headers in the head that is being held.
func (t *tap) relabel(labels []label, closing bool) {
	head := t.unsent[:t.parsed()]
	out := make([]byte, 0, len(head)+256)
	dropped := false
	for line := range bytes.Lines(head) {
		switch {
		case len(bytes.TrimRight(line, "\r\n")) == 0:
			for _, l := range labels {
				out = fmt.Appendf(out, "%s: %s\r\n", l.name, l.value)
			}
			dropped = false
		case line[0] != ' ' && line[0] != '\t': // A folded line goes with the one before.
			name, _, _ := bytes.Cut(line, []byte(":"))
			dropped = isEbbHeader(string(name)) || closing && bytes.EqualFold(name, []byte("Connection"))
		}
		if !dropped {
			out = append(out, line...)
		}
	}
	t.unsent = slices.Replace(t.unsent, 0, len(head), out...)
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
