package front

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/base/wait"
)

// uploadGrace is how long an upload may go on after its answer has broken off, or its caller has nothing more to send.
const uploadGrace = 250 * time.Millisecond

// exchange is an HTTP/1 request and its answer.
type exchange struct {
	*http1
	request *http1Message
	call    *call // nil off the routes
	upload  upload
	// present ends when the caller closes its connection. patient ends then too, or when its next request begins, which sets next.
	present, patient context.Context
	hangUp, endHold  context.CancelFunc
	next             atomic.Bool

	// These belong to fetch.
	backend  *backendConn
	sent     chan struct{} // closed when the upload to backend has ended
	sendErr  error
	unwatch  func() bool // stops passing the caller's close, and the front's, on to backend
	response *http1Message

	// due ends when a call's race should start: baseline has been sent, has answered or has failed.
	due     context.Context
	makeDue context.CancelFunc
	news    chan progress
	outbox
}

func (x *exchange) serve() {
	x.present, x.hangUp = context.WithCancel(context.Background())
	x.patient, x.endHold = context.WithCancel(x.present)
	x.due, x.makeDue = context.WithCancel(context.Background())
	x.news, x.judged = make(chan progress, 2), make(chan struct{}) // begun, and one ending
	coded := x.request.isCoded()
	// A backend that does not know the coding may take the body for further requests, so none of the caller's follows it.
	x.request.last = x.request.last || coded
	if x.beginUpload(); x.call == nil {
		x.settle(verdict{})
		x.fetch()
	} else {
		var fetching sync.WaitGroup
		fetching.Go(x.fetch)
		x.settle(x.judge(coded))
		fetching.Wait()
		x.call.recycle()
	}
	if !errors.Is(x.ending, io.EOF) {
		if x.response != nil && x.request.old { // To this caller, a close would be the answer's end.
			x.ending = net.ErrClosed
		}
		x.caller.passLast(x.ending)
	} else if !x.upload.whole.Load() {
		x.caller.passLast(x.sendErr)
	}
}

// watchCaller notices what follows a whole request.
func (x *exchange) watchCaller() {
	ahead, _ := x.in.Peek(x.in.Buffered())
	x.next.Store(len(bytes.TrimLeft(ahead, "\r\n")) > 0)
	x.watching.Go(func() {
		defer x.endHold()
		if x.next.Store(x.awaitRequest()); !x.next.Load() {
			x.hangUp()
		}
	})
}

func (x *exchange) judge(coded bool) verdict {
	<-x.due.Done()
	switch isWhole := x.upload.whole.Load(); {
	case x.upload.tooLarge.Load():
		return passed(errTooLarge)
	case !isWhole:
		return passed(errNotUnary)
	case coded:
		return passed(errCoded)
	case x.pipelined: // It has waited for another, for a time that is not known.
		return passed(errPipelined)
	}
	return x.race(x.patient, x.call, watchNews(x.patient, x.news))
}

// fetch reads baseline's answer into the outbox, and gives the backend's connection back.
func (x *exchange) fetch() {
	defer buffers.Put(x.upload.buffer)
	err := x.ask()
	x.makeDue()
	buffer := buffers.Get().(*[bufferSize]byte)
	defer buffers.Put(buffer)
	var n int
	if err == nil {
		x.begin(x.backend.in.Buffered() > 0)
		for n, err = x.response.Read(buffer[:]); err == nil; n, err = x.response.Read(buffer[:]) {
			if err = x.add(buffer[:n], nil); err != nil {
				break
			}
		}
	}
	if x.backend != nil && isClosed(x.sent) { // A caller that reads slowly keeps no worker.
		x.giveBack(err)
	}
	_ = x.add(buffer[:n], err)
	switch {
	case x.backend == nil:
		return
	case !errors.Is(err, io.EOF):
		_ = x.caller.SetReadDeadline(time.Now().Add(uploadGrace))
	case x.upload.whole.Load() && (x.response.last || x.response.length < 0):
		_ = x.backend.SetWriteDeadline(time.Now().Add(uploadGrace))
	}
	x.giveBack(err)
}

// ask sends the request, and reads the head of its answer.
func (x *exchange) ask() error {
	backend, err := x.connect()
	if err != nil {
		x.complainOfBackend(err)
		return err
	}
	x.backends.busy.Add(1)
	x.backend, x.sent = backend, make(chan struct{})
	// A caller that has closed only its sending half looks like one that has left, so the backend decides.
	stays := context.AfterFunc(x.present, func() { <-x.sent; backend.pass(io.EOF) })
	serves := context.AfterFunc(x.ctx, func() { backend.Close() })
	x.unwatch = func() bool { serves(); return stays() }
	send := func() {
		if x.sendErr = x.send(backend); x.sendErr != nil {
			backend.pass(io.EOF)
		}
		if close(x.sent); x.upload.whole.Load() {
			x.makeDue()
		}
	}
	if x.upload.whole.Load() && len(x.upload.piece) <= socketRoom {
		send()
	} else {
		go send() // The backend may answer before it reads on.
	}
	for {
		head, err := readAnswer(backend.in, x.request.method)
		if err != nil || head.status >= http.StatusOK {
			x.response = head
			return err
		}
		x.inform(head)
	}
}

// connect returns a connection to the backend. Once a dial has failed, any that works is better than none.
func (x *exchange) connect() (*backendConn, error) {
	if conn := x.backends.take(x.http1, x.fits); conn != nil {
		return conn, nil
	}
	for began := time.Now(); ; {
		conn, err := x.backends.dial(x.present)
		if err == nil {
			x.backends.replace(x.http1, conn, x.canShare)
		}
		if err == nil || x.present.Err() != nil {
			return conn, err
		}
		othersWork := x.backends.busy.Load() > 0
		if conn = x.backends.take(x.http1, func(*backendConn) bool { return true }); conn != nil {
			return conn, nil
		}
		if !othersWork || time.Since(began) > redialFor || !wait.Sleep(x.ctx, redialPause) {
			return nil, err
		}
	}
}

// fits reports whether the request may go on a used connection. The backend may close one at any moment, and no request is
// sent twice, so a request takes that risk only if it would directly. The caller then sees what it would have seen, and retries as it would have.
func (x *exchange) fits(conn *backendConn) bool {
	now := time.Now()
	succeeded := conn.answer.status < http.StatusMultipleChoices // Some servers close after a refusal without saying so.
	if conn.keeper == x.http1 && !conn.shared {
		return (succeeded || !x.hasSideEffects()) && !conn.mayTimeOut(now, x.answered)
	}
	return !x.lostBackend && x.backends.wouldHaveKept(x.answered) && succeeded && !conn.mayTimeOut(now, now) && x.canShare(conn)
}

// canShare reports whether the request may use or replace a connection that others use.
func (x *exchange) canShare(conn *backendConn) bool {
	return !x.hasSideEffects() && (conn.user == x.http1 || time.Since(conn.used) >= settleTime)
}

func (x *exchange) hasSideEffects() bool {
	return x.call == nil && x.request.method != http.MethodGet && x.request.method != http.MethodHead
}

// giveBack waits for the upload, and parts with the backend's connection. ending is io.EOF after a whole answer.
func (x *exchange) giveBack(ending error) {
	backend := x.backend
	x.backend = nil
	defer x.backends.busy.Add(-1)
	if !errors.Is(ending, io.EOF) {
		backend.Close()
	}
	<-x.sent
	// An idle connection may occupy a worker, which a caller that dials for each call would have freed by now.
	borrowed := backend.keeper != nil && backend.keeper != x.http1 && !x.request.isCoded()
	unwanted := !borrowed && (x.request.last || x.requests == 1 && x.backends.oneShot.Load())
	x.lostBackend = x.sendErr != nil || !errors.Is(ending, io.EOF) || x.response.last || x.response.length == untilClose
	if x.lostBackend {
		x.backends.noteClose()
	}
	if !x.unwatch() || unwanted || x.lostBackend {
		backend.release()
		return
	}
	backend.answer, backend.user, backend.used = x.response, x.http1, time.Now()
	_ = backend.SetWriteDeadline(time.Time{})
	x.backends.put(x.http1, backend)
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
