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
	"github.com/lanternfeed/ebb/internal/host/conduit"
)

// uploadGrace is how long an upload may go on after its answer has broken off.
const uploadGrace = 250 * time.Millisecond

// exchange is an HTTP/1 request and its answer.
type exchange struct {
	*http1
	request *http1Message
	call    *call // nil off the routes
	began   time.Time
	upload  upload
	// These are guarded by the lock of pools. displaced says that another connection has taken this one's place.
	unheld, displaced bool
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
	// reconnected is whether holds may have cost the request a new connection, and fetched when its answer had been read.
	reconnected bool
	fetched     time.Time

	// due ends when a call's race should start: baseline has been sent, has answered or has failed.
	due     context.Context
	makeDue context.CancelFunc
	news    chan progress
	outbox
}

func (x *exchange) serve() {
	x.present, x.hangUp = context.WithCancel(context.Background())
	x.patient, x.endHold = releasable(x.present)
	x.due, x.makeDue = context.WithCancel(context.Background())
	x.news, x.judged = make(chan progress, 2), make(chan struct{}) // begun, and one ending
	if x.beginUpload(); x.call == nil {
		x.settle(verdict{})
		x.fetch()
	} else {
		var fetching sync.WaitGroup
		fetching.Go(x.fetch)
		v := x.judge()
		x.pools.unhold(x)
		x.settle(v)
		fetching.Wait()
		x.call.recycle()
	}
	x.noteTime()
	if !errors.Is(x.ending, io.EOF) {
		if x.response != nil && x.request.old { // To this caller, a close would be the answer's end.
			x.ending = net.ErrClosed
		}
		x.caller.passLast(x.ending)
	} else if !x.upload.whole.Load() {
		x.caller.passLast(x.sendErr)
	}
}

// isLast reports whether no request may follow this one. A backend that does not know a coding may take the body for further requests.
func (x *exchange) isLast() bool { return x.request.last || x.request.isCoded() }

// noteTime tells pools how long baseline took. A call that is within its cutoff is in time, whatever its connection cost.
func (x *exchange) noteTime() {
	var on *route
	took, excused := x.fetched.Sub(x.began), false
	if x.call != nil {
		on, excused = x.call.route, x.verdict.cutoff == 0 || took <= x.verdict.cutoff
	}
	x.pools.answered(on, x.fetched, took, x.reconnected, excused)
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

func (x *exchange) judge() verdict {
	<-x.due.Done()
	_, lost := x.call.sentBody()
	switch isWhole := x.upload.whole.Load(); {
	case lost != nil:
		return passed(lost)
	case !isWhole:
		return passed(errNotUnary)
	case x.request.isCoded():
		return passed(errCoded)
	case x.pipelined: // It has waited for another, for a time that is not known.
		return passed(errPipelined)
	}
	return x.race(x.patient, x.call, watchNews(x.patient, x.news), x.pools.resting(time.Now()))
}

// fetch reads baseline's answer into the outbox, and gives the backend's connection back.
func (x *exchange) fetch() {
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
	if x.fetched = time.Now(); x.backend != nil && isClosed(x.sent) { // A caller that reads slowly keeps no worker.
		x.giveBack(err)
	}
	_ = x.add(buffer[:n], err)
	switch {
	case x.backend == nil:
		return
	case !errors.Is(err, io.EOF):
		_ = x.caller.SetReadDeadline(time.Now().Add(uploadGrace))
	case x.upload.whole.Load() && x.backendCloses(): // The caller's next request need not wait for this one's last piece.
		go x.giveBack(err)
		return
	}
	x.giveBack(err)
}

// ask sends the request, and reads the head of its answer.
func (x *exchange) ask() error {
	backend, err := x.connect()
	if x.noteEnd(); err != nil {
		x.upload.recycle()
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
		if head.status > http.StatusSwitchingProtocols { // The caller has had its 100 Continue from the front.
			x.inform(x.request, head)
		}
	}
}

// connect returns the caller's connection to the backend. Once a dial has failed, one that may be closing is better than none.
func (x *exchange) connect() (*backendConn, error) {
	conn := x.backends.take(x.visitor)
	if conn == nil || !x.fits(conn) {
		dialed, err := x.dial(conn == nil)
		if err != nil {
			if conn != nil && !errors.Is(err, context.Canceled) {
				return conn, nil
			}
			conn.release()
			return nil, err
		}
		conn.release()
		conn, x.joining, x.reconnected = dialed, x.joining || conn == nil, conn == nil
	}
	// A first request that is on no route may be a health check, which is part of no pool.
	if x.joining && x.keepsBackend() && (x.call != nil || x.requests > 1 || x.pools.churning(time.Now())) {
		x.joining = false
		x.pools.join(x.visitor, time.Now())
	}
	x.reconnected = x.reconnected && x.keepsBackend() && x.pools.churning(time.Now())
	return conn, nil
}

// dial goes on trying while other connections work, if the request has no other and would have had one but for holds.
func (x *exchange) dial(needed bool) (*backendConn, error) {
	for began := time.Now(); ; {
		conn, err := x.backends.dialHTTP1(x.visitor)
		if err == nil || !x.pools.unreachable(time.Now()) || !needed || errors.Is(err, context.Canceled) || conduit.HasLeft(x.caller.Conn) {
			return conn, err
		}
		othersWork := x.backends.busy.Load() > 0 || x.backends.idleCount() > 0
		if !othersWork || time.Since(began) > redialFor || !wait.Sleep(x.ctx, redialPause) {
			return nil, err
		}
	}
}

// keepsBackend reports whether the caller is likely to want its backend connection again.
// An idle one may occupy a worker, which a caller that dials for each call would have freed.
func (x *exchange) keepsBackend() bool {
	return !x.isLast() && (x.requests > 1 || !x.backends.oneShot.Load())
}

func (x *exchange) backendCloses() bool { return x.response.last || x.response.length == untilClose }

// fits reports whether the request may go on its caller's used connection. No request is sent twice, so it must run no more risk of
// crossing the backend's close than it would directly. The caller then sees what it would have seen, and retries as it would have.
func (x *exchange) fits(conn *backendConn) bool {
	succeeded := conn.answer.status < http.StatusMultipleChoices // Some servers close after a refusal without saying so.
	callerRepeats := x.request.method == http.MethodGet || x.request.method == http.MethodHead
	mayClose := conn.wasHeld(x.answered) && x.backends.short.afterHold()
	return (succeeded || callerRepeats) && !mayClose && !conn.mayTimeOut(time.Now(), x.answered)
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
	if !x.unwatch() || x.sendErr != nil || !errors.Is(ending, io.EOF) || x.backendCloses() || !x.keepsBackend() {
		backend.release()
		return
	}
	backend.answer, backend.used = x.response, time.Now()
	if x.backends.put(x.visitor, backend); x.call != nil {
		x.pools.hold(x)
	}
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
