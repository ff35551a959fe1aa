package front

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"strings"
	"sync"
	"time"
)

// uploadGrace is how long an upload may go on after its answer has broken off, or its caller has nothing more to send.
const uploadGrace = 250 * time.Millisecond

// exchange is an HTTP/1 request and its answer. It has a backend connection only until baseline's answer has been read.
type exchange struct {
	*http1
	w       http.ResponseWriter
	control *http.ResponseController
	call    *call // nil off the routes
	upload  *upload

	// These belong to fetch.
	backend  *backendConn
	sent     chan struct{} // closed when the upload to backend has ended
	sendErr  error
	unwatch  func() bool // stops passing the caller's close on to backend
	response *http.Response

	// due ends when a call's race should start: baseline has been sent, has answered or has failed.
	due     context.Context
	makeDue context.CancelFunc
	news    chan progress
	outbox
}

func (x *exchange) serve(ctx context.Context) {
	x.due, x.makeDue = context.WithCancel(context.Background())
	x.news, x.judged = make(chan progress, 2), make(chan struct{}) // begun, and one ending
	if x.call == nil {
		x.settle(verdict{})
		x.fetch(ctx)
	} else {
		var fetching sync.WaitGroup
		fetching.Go(func() { x.fetch(ctx) })
		x.settle(x.judge(ctx))
		fetching.Wait()
		x.call.recycle()
	}
	x.finish()
}

func (x *exchange) judge(ctx context.Context) verdict {
	<-x.due.Done()
	switch isWhole := x.upload.whole.Load(); {
	case x.upload.tooLarge.Load():
		return passed(errTooLarge)
	case !isWhole:
		return passed(errNotUnary)
	case x.pipelined: // It has waited for another, for a time that is not known.
		return passed(errPipelined)
	}
	ctx, endHold := context.WithCancel(ctx)
	defer endHold()
	if x.conn.onNext.Store(&endHold); x.conn.next.Load() {
		endHold()
	}
	return x.race(ctx, x.call, watchNews(ctx, x.news))
}

// fetch reads baseline's answer into the outbox, and gives the backend's connection back.
func (x *exchange) fetch(ctx context.Context) {
	defer buffers.Put(x.upload.buffer)
	err := x.ask(ctx)
	x.makeDue()
	buffer := buffers.Get().(*[bufferSize]byte)
	defer buffers.Put(buffer)
	var n int
	if err == nil {
		x.begin(x.response, x.backend.in.Buffered() > 0)
		for n, err = x.response.Body.Read(buffer[:]); err == nil; n, err = x.response.Body.Read(buffer[:]) {
			if err = x.add(buffer[:n], nil); err != nil {
				break
			}
		}
	}
	if x.backend != nil && isClosed(x.sent) { // The caller's next request will find it free.
		x.giveBack(err)
	}
	_ = x.add(buffer[:n], err)
	switch {
	case !errors.Is(err, io.EOF):
		defer time.AfterFunc(uploadGrace, x.conn.stopReading).Stop()
	case x.backend == nil:
	case !x.upload.whole.Load():
		x.finishEarly()
	case x.response.Close || x.response.ContentLength < 0:
		_ = x.backend.SetWriteDeadline(time.Now().Add(uploadGrace))
	}
	if x.backend != nil {
		x.giveBack(err)
	}
	if x.upload.request.Body.Close() != nil || x.upload.err != nil && !x.upload.whole.Load() {
		x.conn.stopReading()
	}
}

// ask sends the request, and reads the head of its answer.
//
// A backend may close a used connection just as a request is sent on it. A repeatable request is then sent once more, on a new one.
func (x *exchange) ask(ctx context.Context) error {
	fits := x.isAsSafeAsDirect
	if x.upload.repeatable() {
		fits = anyUsed
	}
	reused, err := x.try(ctx, fits)
	if err != nil && reused && x.upload.repeatable() && ctx.Err() == nil {
		if x.giveBack(err); x.upload.rewind() {
			_, err = x.try(ctx, noneUsed)
		}
	}
	for err == nil {
		arrived, _ := x.backend.in.Peek(x.backend.in.Buffered())
		head, _, whole := bytes.Cut(arrived, []byte("\n\r\n"))
		x.response, err = http.ReadResponse(x.backend.in, x.upload.request) //nolint:bodyclose // It only reads the connection.
		if err == nil && whole {                                            // It was read from the buffer, so head is still valid.
			dropInvented(x.response.Header, head)
		}
		if err != nil || x.response.StatusCode >= http.StatusOK {
			break
		}
		x.inform(x.response)
	}
	return err
}

// isAsSafeAsDirect reports whether the backend has no more reason to close conn than one that came straight from the caller.
// It has carried no other caller's request, has been idle about as long as the caller's, and has not expired.
func (x *exchange) isAsSafeAsDirect(conn *backendConn) bool {
	return conn.owner == &x.claim && x.answered.Sub(conn.used) < safeIdle && time.Now().Before(conn.expires)
}

// try sends the request on one connection, and waits for the answer's first byte.
func (x *exchange) try(ctx context.Context, fits func(*backendConn) bool) (reused bool, err error) {
	backend, err := x.backends.take(ctx, &waiter{claim: &x.claim, fits: fits})
	if err != nil {
		x.complainOfBackend(err)
		return false, err
	}
	sent := make(chan struct{})
	x.backend, x.sent = backend, sent
	// A caller that has closed only its sending half looks like one that has left, so the backend decides.
	x.unwatch = context.AfterFunc(ctx, func() { <-sent; backend.pass(io.EOF) })
	send := func() {
		if x.sendErr = x.upload.send(backend); x.sendErr != nil {
			backend.pass(io.EOF)
		}
		close(sent)
		if x.upload.whole.Load() {
			x.makeDue()
		}
	}
	if x.upload.whole.Load() && len(x.upload.piece) <= socketRoom {
		send()
	} else {
		go send() // The backend may answer before it reads on.
	}
	if _, err = backend.in.Peek(1); errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return backend.reused, err
}

// giveBack waits for the upload, and parts with the backend's connection. ending is io.EOF after a whole answer.
func (x *exchange) giveBack(ending error) {
	backend := x.backend
	x.backend = nil
	if !errors.Is(ending, io.EOF) {
		backend.Close()
	}
	<-x.sent
	if !x.unwatch() || x.sendErr != nil || !errors.Is(ending, io.EOF) || x.response.Close {
		x.backends.discard(backend)
		return
	}
	backend.used, backend.expires = time.Now(), time.Now().Add(keptFor(x.response)-safeIdle)
	_ = backend.SetWriteDeadline(time.Time{})
	x.backends.put(backend)
}

// keptFor is how long the backend is expected to keep a connection after resp. Some close after a refusal without saying so.
func keptFor(resp *http.Response) time.Duration {
	if resp.StatusCode >= http.StatusMultipleChoices {
		return 0
	}
	seconds := uint32(math.MaxUint32) // unless it says
	_, timeout, _ := strings.Cut(strings.ToLower(resp.Header.Get("Keep-Alive")), "timeout=")
	_, _ = fmt.Sscanf(timeout, "%d", &seconds)
	return time.Duration(seconds) * time.Second
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
