package front

import (
	"bufio"
	"bytes"
	"errors"
	"io"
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
	select {
	case x = <-h.exchanges:
	default:
		return false
	}
	defer h.inHand.add(-1)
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
	switch {
	case h.held == nil:
	case err != nil:
		h.hear(failed)
	default:
		h.hear(x.call.ending(resp.Trailer.Get("Grpc-Status")))
	}
	h.answers.flush()
	if h.answered = true; h.spent && err == nil {
		_ = conduit.Release(h.backend.Conn)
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
	if now == whole && a.call.planned.Load() {
		keep = h.leaveBackendIn(a.limit - time.Since(a.since))
	}
	v, patience := a.judge(now)
	if patience > 0 {
		a.until = time.Now().Add(patience)
		return
	}
	h.held, h.answers.mode = nil, forward
	kept := keep()
	alone := h.unjudged.Add(-1) == 0
	last := alone && a.whole.Load()
	h.spent = !kept || last && v.planned && time.Since(a.since) > a.limit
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

// leaveBackendIn closes the backend's connection after a while, unless another request is on it by then.
// keep calls that off, and reports whether the connection is still there.
func (h *http1) leaveBackendIn(while time.Duration) (keep func() bool) {
	kept := make(chan bool, 1)
	timer := time.AfterFunc(while, func() {
		needed := h.unjudged.Load() > 1
		if !needed {
			_ = conduit.Release(h.backend.Conn)
		}
		kept <- needed
	})
	return func() bool { return timer.Stop() || <-kept }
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
