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

// During a hold the backend takes its connection for idle. It may keep a worker for it that the caller would
// have freed, and may close it sooner than the caller has reason to expect. So a hold ends the connection: see churn.
const (
	// briefHold is no hold: it is how long a verdict may take when the plan has ended already.
	briefHold = time.Millisecond
	// longHold is half of the shortest idle timeout that servers commonly allow.
	longHold = 500 * time.Millisecond
)

// heldAnswer is baseline's answer while it awaits its verdict.
type heldAnswer struct {
	*exchange
	response *http.Response
	headSize int
	judge    judge
	until    time.Time // by which the judge wants a word on it
	// aside is set while the judge waits for the plan on a goroutine of its own, so that the rest of the answer is read meanwhile.
	aside chan ruling
}

// ruling is what a judge returns.
type ruling struct {
	verdict
	patience time.Duration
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
	h.refused = refusal{}
	resp, ok := h.finalHead(x.request) //nolint:bodyclose // It only reads the tap.
	if !ok {
		x.claim()(failed)
		return false
	}
	h.noteTime(x)
	h.held = &heldAnswer{exchange: x, response: resp, headSize: h.answers.parsed(), judge: x.claim()}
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
	if h.spent {
		h.answers.err = io.EOF
		return false
	}
	return err == nil
}

// noteTime tells the ration of reconnects that baseline has begun to answer.
func (h *http1) noteTime(x *exchange) {
	var on *route
	if x.call != nil {
		on = x.call.route
	}
	now := time.Now()
	h.reconnects.answered(now, on, x.arrival, now.Sub(x.start))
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
		a, now := h.held, failed
		if len(h.answers.unsent) <= maxHeld {
			if a.aside == nil {
				_ = h.backend.SetReadDeadline(a.until)
			}
			n, err := h.backend.Read(p)
			if a.aside == nil {
				_ = h.backend.SetReadDeadline(time.Time{})
			}
			if !errors.Is(err, os.ErrDeadlineExceeded) {
				return n, err
			}
			if now = begun; a.aside == nil && a.call.planned.Load() {
				h.askAside(a)
				continue
			}
		}
		if h.hear(now); h.held == nil {
			h.answers.send(len(h.answers.unsent))
		}
	}
	return h.backend.Read(p)
}

// askAside tells the judge that the answer has only begun, and interrupts the reading of the rest once it has ruled.
func (h *http1) askAside(a *heldAnswer) {
	aside := make(chan ruling, 1)
	a.aside = aside
	go func() {
		v, patience := a.judge(begun)
		_ = h.backend.SetReadDeadline(time.Now())
		aside <- ruling{v, patience}
	}()
}

// ask is the held answer's judge, whether or not that has been asked aside.
func (h *http1) ask(a *heldAnswer, now progress) (verdict, time.Duration) {
	if a.aside != nil {
		if now == failed {
			a.call.endHold()
		}
		r := <-a.aside
		a.aside = nil
		if _ = h.backend.SetReadDeadline(time.Time{}); r.patience == 0 || now == begun {
			return r.verdict, r.patience
		}
	}
	return a.judge(now)
}

// hear tells the judge of the held answer, and acts on its verdict if it gives one.
func (h *http1) hear(now progress) {
	a, over := h.held, func() {}
	if now == whole && a.call.planned.Load() {
		over = h.yieldBackend(a.call)
	}
	v, patience := h.ask(a, now)
	if over(); patience > 0 {
		a.until = time.Now().Add(patience)
		return
	}
	h.held, h.answers.mode = nil, forward
	alone, yielded := h.tenure.judged()
	kept := !a.response.Close && !a.request.Close
	if h.spent, h.goesOn = yielded, yielded && kept && !alone; yielded && kept {
		h.taken = true
		h.churn.taken(time.Now())
		h.reconnects.caused(a.call.route, time.Since(a.start))
	}
	closing := !a.response.Close && !h.goesOn && (yielded || alone && a.whole.Load() && (isClosed(h.leave) || v.planned && conduit.HasLeft(h.backend.Conn)))
	if status := a.response.StatusCode; a.call != nil && status >= http.StatusMultipleChoices && alone && !closing && kept {
		h.refused = refusal{status, time.Now()}
		closing = h.abrupt.closes(h.refused, h.backend.Conn)
	}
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

// yieldBackend closes the backend's connection when the hold of a whole answer may keep it no longer. If another
// request is on it by then, the hold ends instead. over calls that off, or waits until it is done.
func (h *http1) yieldBackend(c *call) (over func()) {
	ended, done := make(chan struct{}), make(chan struct{})
	timer := time.AfterFunc(h.briefHold, func() {
		defer close(done)
		select {
		case <-ended:
			return
		case <-h.churn.unsettled(time.Now()):
		case <-time.After(h.longHold):
		}
		if h.tenure.yield() {
			_ = conduit.Release(h.backend.Conn)
		} else {
			c.endHold()
		}
	})
	return func() {
		if close(ended); !timer.Stop() {
			<-done
		}
	}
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
