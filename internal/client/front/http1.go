package front

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/http/httputil"
	"net/textproto"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"
)

// maxPipelined is how many requests may await their answers on one connection. Further ones wait their turn.
const maxPipelined = 64

var errNotHTTP = errors.New("the line does not start an HTTP/1 request")

// http1 reads along with an HTTP/1 connection, with a goroutine for each direction. Once
// either meets what it cannot read, such as a WebSocket, the rest is copied with no plan.
type http1 struct {
	*pair
	requests, answers *tap
	exchanges         chan *exchange
	tenure            tenure

	// These are for the reader of requests, and describe the next.
	arrival arrival
	behind  bool // it was pipelined on the last pair
	// heads is how a head is read. Once the caller has asked for another protocol, what seems one may be none, and never end.
	heads tapMode

	// The rest is for the reader of answers.
	held    *heldAnswer
	refused refusal // the last answer, if it was one
	spent   bool    // the answer in hand is the backend connection's last
	goesOn  bool    // the caller's connection outlives that, for a stranded request
}

// exchange is a request that awaits its answer.
type exchange struct {
	request *http.Request
	call    *call // nil off the routes
	start   time.Time
	arrival arrival
	whole   atomic.Bool // the request has been read to its end
	// claimed is set by whoever is to name the judge: the end of the request, or an answer that comes first.
	claimed atomic.Bool
	judge   chan judge
}

// serveHTTP1 returns what it has read of a request that is to go on a new connection to the backend, if any.
func (p *pair) serveHTTP1(fromCaller io.Reader, first arrival, pipelined bool) (stranded []byte) {
	h := &http1{pair: p, requests: newTap(fromCaller, p.backend), exchanges: make(chan *exchange, maxPipelined), arrival: first, behind: pipelined, heads: hold}
	h.answers = newTap(readerFunc(h.readBackend), p.caller)
	var down sync.WaitGroup
	down.Go(func() {
		for h.passAnswer() {
		}
		if close(p.silent); h.goesOn {
			return
		}
		h.inHand.add(1)
		p.caller.passLast(h.answers.copyRest())
		h.inHand.close()
	})
	for h.passRequest() {
	}
	if h.tenure.hasStranded() {
		p.hangUp() // The request waits for no plan.
		if down.Wait(); h.goesOn {
			return h.requests.unsent
		}
	}
	p.backend.pass(h.requests.copyRest())
	p.hangUp()
	down.Wait()
	for range len(h.exchanges) {
		(<-h.exchanges).claim()(failed)
	}
	return nil
}

// passRequest reads along with one request, and reports whether it can with the next.
func (h *http1) passRequest() bool {
	h.requests.mode = hold
	// Old clients end a body with a line break that is no part of it.
	for first, _ := h.requests.Peek(1); len(first) == 1 && (first[0] == '\r' || first[0] == '\n'); first, _ = h.requests.Peek(1) {
		_, _ = h.requests.Discard(1)
		h.requests.flush()
	}
	first, err := h.requests.Peek(1)
	if err != nil {
		return false
	}
	send, pipelined := h.tenure.begin()
	// What is no request may never send the end of a line.
	if !send || !httpguts.IsTokenRune(rune(first[0])) || isClosed(h.silent) {
		return false
	}
	r, err := h.readHead()
	if err != nil || isClosed(h.silent) {
		return false
	}
	x := &exchange{request: r, call: h.newCall(r.Method, r.Host, r.URL), start: time.Now().Add(-h.setup), arrival: h.arrival}
	if x.call != nil {
		x.call.header, x.call.start, x.judge = r.Header, x.start, make(chan judge, 1)
	}
	if r.Method == http.MethodConnect || len(r.Header["Upgrade"]) > 0 {
		h.heads = keep
	}
	pipelined = pipelined || h.behind
	h.setup, h.arrival, h.behind = 0, reused, false
	h.inHand.add(1)
	select {
	case h.exchanges <- x:
	case <-h.silent:
		return false
	}

	var rest io.Reader = r.Body
	chunked := len(r.TransferEncoding) > 0
	if chunked { // r.Body would pass the trailer on as it came.
		rest = httputil.NewChunkedReader(h.requests.Reader)
	}
	var body bytes.Buffer
	var unfit error
	switch {
	case x.call == nil:
	case pipelined:
		unfit = errPipelined
	case r.ContentLength > maxBody:
		unfit = errTooLarge
	default:
		body.Grow(int(min(max(r.ContentLength, 0), 4*bufferSize)) + bytes.MinRead)
		if _, err = body.ReadFrom(io.LimitReader(rest, maxBody+1)); body.Len() > maxBody {
			unfit = errTooLarge
		}
	}
	if unfit != nil && !x.claimed.Swap(true) {
		x.judge <- decided(passed(unfit))
	}
	if err == nil {
		_, err = io.Copy(io.Discard, rest)
	}
	var trailer http.Header
	if err == nil && chunked {
		trailer, err = h.readTrailer()
	}
	x.whole.Store(err == nil)
	racing := err == nil && x.call != nil && !x.claimed.Swap(true)
	h.requests.flush() // Baseline leaves first.
	if racing {
		x.call.body = body.Bytes()
		x.call.setTrailer(trailer)
		if x.call.resting = h.reconnects.ration.Excessive(x.start); x.call.resting {
			h.resting.Do(func() {
				h.Logger.Warn("baseline has been slower on connections that replace those of held answers, so HTTP/1 requests get fewer plans", "backend", h.Backend)
			})
		}
		x.call.resting = x.call.resting || h.churn.pausing(time.Now())
		x.judge <- h.startRace(x.call)
	}
	return err == nil
}

// readHead parses a request's head. Ebb's lines are taken out first, so that no bad one can fail it.
func (h *http1) readHead() (r *http.Request, err error) {
	err = h.requests.head(func(in *bufio.Reader) error {
		h.requests.mode = h.heads
		// Another protocol may never send an empty line.
		if first, _ := h.requests.line(); !bytes.Contains(first, []byte(" HTTP/1.")) || h.heads == keep && isClosed(h.silent) {
			return errNotHTTP
		}
		own, err := h.takeEbbLines(0)
		if err != nil {
			return err
		}
		if r, err = http.ReadRequest(in); err == nil {
			maps.Copy(r.Header, own)
		}
		return err
	})
	return r, err
}

// readTrailer is readHead for what follows a body's last chunk.
func (h *http1) readTrailer() (trailer http.Header, err error) {
	err = h.requests.head(func(in *bufio.Reader) error {
		own, err := h.takeEbbLines(h.requests.parsed())
		if err != nil {
			return err
		}
		fields, err := textproto.NewReader(in).ReadMIMEHeader()
		if trailer = http.Header(fields); err == nil {
			maps.Copy(trailer, own)
		}
		return err
	})
	return trailer, err
}

// takeEbbLines reads to an empty line, takes Ebb's out of those that it has read, and puts the parser back at start.
func (h *http1) takeEbbLines(start int) (http.Header, error) {
	t := h.requests
	fields := t.parsed()
	t.mode = h.heads
	for blank := false; !blank; {
		if t.mode == keep && t.startsWith(headerPrefix) {
			t.mode = hold
		}
		line, err := t.line()
		if err != nil {
			return nil, err
		}
		blank = isBlank(line)
	}
	kept, own := without(t.unsent[fields:t.parsed()], isEbbHeader)
	t.replace(fields, t.parsed(), kept)
	t.rewind(start)
	t.mode = forward
	return own, nil
}

// claim must be called once, and its judge heard out.
func (x *exchange) claim() judge {
	switch {
	case x.call == nil:
		return decided(verdict{})
	case !x.claimed.Swap(true):
		return decided(passed(errNotUnary))
	}
	return <-x.judge
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
