package front

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"math"
	"net/http"
	"os"
	"time"

	"github.com/lanternfeed/ebb/internal/host/conduit"
)

// During a hold the backend takes its connection for idle. It may close it sooner than the caller has
// reason to expect, and may keep a worker for it that the caller would have freed. So a long hold ends the connection.
const (
	// longHold is half of the shortest idle timeout that servers commonly allow.
	longHold = 500 * time.Millisecond
	// longFirstHold is for a connection's first answer, unless callers are known to keep their connections.
	longFirstHold = 10 * time.Millisecond
	// briefHold is no hold: it is how long a verdict may take when the plan has ended already.
	briefHold = time.Millisecond
)

// heldAnswer is baseline's answer while it awaits its verdict.
type heldAnswer struct {
	*exchange
	response *http.Response
	headSize int
	judge    judge
	// The answer began at since, and the judge wants a word on it by until.
	since, until time.Time
	limit        time.Duration // past which the hold ends the connection
	yielded      bool          // it has given up the backend's worker
}

// passAnswer reads along with one answer, and reports whether it can with the next.
func (h *http1) passAnswer() bool {
	var x *exchange
	h.answers.mode = hold
	_, err := h.answers.Peek(1)
	if h.wanted.Err() == nil { // Otherwise it may be the caller's close that has come back.
		h.abrupt.followed(h.refused, err != nil)
	}
	if err != nil {
		return false
	}
	if !h.answered {
		h.worker.answers()
	}
	select {
	case x = <-h.exchanges:
	default:
		return false
	}
	defer h.inHand.add(-1)
	if h.answered && x.call != nil {
		h.workers.took(time.Since(x.call.start))
	}
	if h.offered {
		h.reuse.note(true)
	}
	h.offered, h.refused = false, refusal{}
	resp, ok := h.finalHead(x.request) //nolint:bodyclose // It only reads the tap.
	if !ok {
		x.claim()(failed)
		return false
	}
	h.held = &heldAnswer{exchange: x, response: resp, headSize: h.answers.parsed(), judge: x.claim(), since: time.Now(), limit: h.laterHold}
	if x.request.Close || !h.answered && !h.reuse.usual() {
		h.held.limit = h.firstHold
	}
	if x.call == nil {
		h.hear(failed)
	} else {
		h.hear(x.call.opening(resp.StatusCode, resp.Header.Get("Content-Type"), resp.Header.Get("Grpc-Status")))
	}
	_, err = io.Copy(io.Discard, resp.Body)
	if resp.Close {
		h.worker.free()
	}
	switch {
	case h.held == nil:
	case err != nil:
		h.hear(failed)
	default:
		h.hear(x.call.ending(resp.Trailer.Get("Grpc-Status")))
	}
	h.answers.flush()
	if h.answered = true; h.spent && err == nil {
		h.leaveBackend()
		h.answers.err = io.EOF
		return false
	}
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

// readBackend feeds the parser of answers, and lets a held one go when its judge will wait no longer.
func (h *http1) readBackend(p []byte) (int, error) {
	for h.held != nil {
		now := failed
		if len(h.answers.unsent) <= maxHeld {
			_ = h.backend.SetReadDeadline(h.held.until)
			n, err := h.backend.Read(p)
			_ = h.backend.SetReadDeadline(time.Time{})
			if !errors.Is(err, os.ErrDeadlineExceeded) {
				return n, err
			}
			now = begun
		}
		if h.hear(now); h.held == nil {
			h.answers.send(len(h.answers.unsent))
		}
	}
	return h.backend.Read(p)
}

// hear tells the judge of the held answer, and acts on its verdict if it gives one.
func (h *http1) hear(now progress) {
	a := h.held
	keep := func() bool { return true }
	switch {
	case now == failed || !a.call.planned.Load():
	case now == whole:
		keep = h.yieldWorker(a.limit-time.Since(a.since), h.leaveBackend)
	default: // The rest of the answer is unread, so the plan has to go before the connection can.
		keep = h.yieldWorker(math.MaxInt64, h.hangUp)
	}
	v, patience := a.judge(now)
	a.yielded = !keep() || a.yielded
	if patience > 0 {
		a.until = time.Now().Add(patience)
		return
	}
	h.held, h.answers.mode = nil, forward
	alone := h.unjudged.Add(-1) == 0
	last := alone && a.whole.Load()
	h.spent = a.yielded || last && v.planned && time.Since(a.since) > a.limit
	closing := !a.response.Close && (h.spent || last && (isClosed(h.leave) || v.planned && conduit.HasLeft(h.backend.Conn)))
	if status := a.response.StatusCode; a.call != nil && status >= http.StatusMultipleChoices && alone && !closing && !a.response.Close && !a.request.Close {
		h.refused = refusal{status, time.Now()}
		closing = h.abrupt.closes(h.refused, h.backend.Conn)
	}
	h.offered = !h.answered && a.call != nil && !closing && !a.response.Close && !a.request.Close
	if closing {
		v.labels = append(v.labels, label{"Connection", "close"})
	}
	switch {
	case v.enhanced != nil:
		h.answers.replace(0, h.answers.parsed(), inPlaceOf(a.response, v, closing))
	case len(v.labels) > 0:
		h.answers.replace(0, a.headSize, relabelled(h.answers.unsent[:a.headSize], v.labels, closing))
	}
}

// yieldWorker calls yield after a while, or sooner if the backend's worker is needed, unless another
// request is on the connection by then. keep calls that off, and reports whether it was in time.
func (h *http1) yieldWorker(while time.Duration, yield func()) (keep func() bool) {
	kept, ended := make(chan bool, 1), make(chan struct{})
	timer := time.AfterFunc(briefHold, func() {
		stays := !h.workers.needed(while-briefHold, ended) || h.unjudged.Load() > 1
		if !stays {
			yield()
		}
		kept <- stays
	})
	return func() bool {
		close(ended)
		return timer.Stop() || <-kept
	}
}

func (h *http1) leaveBackend() {
	h.worker.free()
	_ = conduit.Release(h.backend.Conn)
}

// inPlaceOf returns the enhanced answer's bytes.
func inPlaceOf(baseline *http.Response, v verdict, closing bool) []byte {
	a := v.enhanced
	for _, l := range v.labels {
		a.header.Set(l.name, l.value)
	}
	// The connection is baseline's, and so is what is said of it.
	resp := &http.Response{
		StatusCode: a.status, ProtoMajor: 1, ProtoMinor: baseline.ProtoMinor, Header: a.header,
		ContentLength: int64(len(a.body)), Body: io.NopCloser(bytes.NewReader(a.body)),
		Close: baseline.Close || closing,
	}
	if !resp.Close {
		a.header["Connection"], a.header["Keep-Alive"] = baseline.Header["Connection"], baseline.Header["Keep-Alive"]
	}
	if len(a.trailer) > 0 && baseline.ProtoMinor > 0 && baseline.Request.ProtoMinor > 0 {
		resp.TransferEncoding, resp.Trailer = []string{"chunked"}, a.trailer
	}
	var text bytes.Buffer
	_ = resp.Write(&text) // from memory to memory
	return text.Bytes()
}
