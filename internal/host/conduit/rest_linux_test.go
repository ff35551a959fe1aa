package conduit

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/ops/trialca/catest"
	"github.com/lanternfeed/ebb/transport"
)

// resting is a conduit with one caller, whose call has been answered.
type resting struct {
	*testing.T
	conduit        *Conduit
	backend        net.Listener
	caller, server net.Conn
}

// afterOneCall uses TLS if issue is not nil.
func afterOneCall(t *testing.T, issue func(...transport.Role) transport.Config, request, answer string) *resting {
	r := &resting{T: t, backend: must(net.Listen("tcp", "127.0.0.1:0"))}
	t.Cleanup(func() { _ = r.backend.Close() })
	r.conduit, _ = start(t, r.backend.Addr().String())
	var as transport.Config
	if issue != nil {
		as = issue(transport.Client)
	}
	l := must(as.ListenRaw("127.0.0.1:0"))
	go r.conduit.Serve(l)
	if r.caller = r.own(must(net.Dial("tcp", l.Addr().String()))); issue != nil {
		own := must(tls.LoadX509KeyPair(as.CertDir+"/"+transport.CertFile, as.CertDir+"/"+transport.KeyFile))
		r.caller = tls.Client(r.caller, &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{own}})
	}
	must(io.WriteString(r.caller, request))
	r.accept()
	r.expect(r.server, request)
	r.pass(r.server, r.caller, answer)
	return r
}

func (r *resting) own(c net.Conn) net.Conn {
	r.Cleanup(func() { _ = c.Close() })
	_ = c.SetDeadline(time.Now().Add(time.Minute))
	return c
}

func (r *resting) accept() {
	_ = r.backend.(*net.TCPListener).SetDeadline(time.Now().Add(time.Minute))
	r.server = r.own(must(r.backend.Accept()))
}

func (r *resting) pass(from, to net.Conn, message string) {
	r.Helper()
	must(io.WriteString(from, message))
	r.expect(to, message)
}

func (r *resting) expect(at net.Conn, message string) {
	r.Helper()
	got := make([]byte, len(message))
	if _, err := io.ReadFull(at, got); string(got) != message {
		r.Fatalf("got %.100q, want %.100q: %v", got, message, err)
	}
}

// cross has the backend's close and the caller's next bytes both arrive before the conduit acts on either.
func (r *resting) cross(closeBackend func(*net.TCPConn), next string) {
	var p *pair
	eachPair(func(only *pair) { p = only })(r.conduit)
	p.calls.rest.mu.Lock()
	defer p.calls.rest.mu.Unlock()
	closeBackend(r.server.(*net.TCPConn))
	must(io.WriteString(r.caller, next))
	eventually(r.T, "both to arrive", func() bool { return HasLeft(p.backend.Conn) && !Undelivered(r.caller) })
}

func TestACallThatMeetsAnIdleCloseInTheConduitIsSentOnceOnANewConnection(t *testing.T) {
	t.Parallel()
	const head, own = "POST / HTTP/1.1\r\nContent-Length: 100000\r\n", "Ebb-Extra: 1\r\n"
	issue, body := catest.New(t), "\r\n"+strings.Repeat("0123456789", 10_000)
	for name, c := range map[string]struct {
		issue func(...transport.Role) transport.Config
		close func(*net.TCPConn)
	}{
		"a close":   {close: func(c *net.TCPConn) { _ = c.Close() }},
		"a reset":   {close: func(c *net.TCPConn) { reset(c) }},
		"a 408":     {close: func(c *net.TCPConn) { _, _ = io.WriteString(c, "HTTP/1.1 408 \r\n\r\n"); _ = c.Close() }},
		"under TLS": {issue, func(c *net.TCPConn) { _ = c.Close() }},
	} {
		t.Run(name, func(t *testing.T) {
			var r *resting
			var slowDials int64 // The conduit counts each as a call.
			dialing := func(step func()) {
				began := time.Now()
				if step(); time.Since(began) >= stalledDial {
					slowDials++
				}
			}
			dialing(func() { r = afterOneCall(t, c.issue, get, ok) })
			for range 3 {
				dialing(func() {
					r.cross(c.close, head+own)
					r.accept()
					must(io.WriteString(r.caller, body[:2]))
					r.expect(r.server, head+body[:2])
				})
				for rest := body[2:]; rest != ""; rest = rest[10_000:] {
					r.pass(r.caller, r.server, rest[:10_000])
				}
				r.pass(r.server, r.caller, ok)
			}
			if slowDials > 0 {
				eventually(t, "the slow dials to count no more", func() bool { return r.conduit.calls.Open() == 0 })
			} else if open := r.conduit.calls.Open(); open != 0 {
				t.Errorf("%d calls are open", open)
			}
			if begun := r.conduit.calls.Begun(); begun < 4 || begun > 4+slowDials {
				t.Errorf("%d calls were counted, with at most %d slow dials", begun, slowDials)
			}
		})
	}
}

func TestOnlyAnIdleConnectionThatBothEndsKeepIsReplaced(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ request, answer string }{
		"the backend said close": {get, "HTTP/1.1 204 \r\nConnection: Close, te\r\nConnection: x\r\n\r\n"},
		"it spoke HTTP/1.0":      {get, "HTTP/1.0 204 \r\n\r\n"},
		"the caller said close":  {"GET / HTTP/1.1\r\nConnection: close\r\n\r\n", ok},
		"it spoke HTTP/1.0 too":  {"GET / HTTP/1.0\r\n\r\n", ok},
		"a call is unanswered":   {get + get, ok},
		"a call is begun":        {get + "GE", ok},
		"an answer is unended":   {get, ok[:len(ok)-1]},
		"an answer is interim":   {get, "HTTP/1.1 100 \r\n\r\n"},
		"it was upgraded":        {get, "HTTP/1.1 101 \r\nUpgrade: other\r\n\r\n"},
	} {
		t.Run(name, func(t *testing.T) {
			r := afterOneCall(t, nil, c.request, c.answer)
			r.cross(func(c *net.TCPConn) { _ = c.CloseWrite() }, get)
			r.expect(r.server, get)
			if rest, err := io.ReadAll(r.caller); len(rest) > 0 || err != nil {
				t.Errorf("the caller got %q, %v", rest, err)
			}
		})
	}
}

func TestAnIdleCloseThatMeetsNoCallIsPassedOn(t *testing.T) {
	t.Parallel()
	const timedOut = "HTTP/1.1 408 \r\n\r\n"
	issue := catest.New(t)
	for _, lastWords := range []string{"", timedOut} {
		r := afterOneCall(t, issue, get, ok)
		must(io.WriteString(r.server, lastWords))
		_ = r.server.(*net.TCPConn).CloseWrite()
		if rest, err := io.ReadAll(r.caller); string(rest) != lastWords || err != nil {
			t.Errorf("the caller got %q, %v", rest, err)
		}
		r.pass(r.caller, r.server, get)
	}
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

func TestACallThatIsYetToBeReadIsFoundBehindAnIdleClose(t *testing.T) {
	t.Parallel()
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	owner := &resting{T: t}
	connect := func() (near, far net.Conn) {
		far = owner.own(must(net.Dial("tcp", l.Addr().String())))
		return owner.own(must(l.Accept())), far
	}
	var r rest
	var caller, server net.Conn
	r.caller, caller = connect()
	r.backend, server = connect()
	is := func(state func() bool) func() bool {
		return func() bool { r.mu.Lock(); defer r.mu.Unlock(); return state() }
	}
	goOn, requests, answers := make(chan struct{}), make(chan error, 1), make(chan error, 1)
	late := readerFunc(func(p []byte) (int, error) { <-goOn; return r.caller.Read(p) })
	go func() { requests <- r.awaitRequest(newTap(late, io.Discard), 1) }()
	eventually(t, "the wait for a request", is(func() bool { return r.asked == 1 }))
	must(io.WriteString(caller, get))
	eventually(t, "the request", func() bool { return hasUnread(socket(r.caller)) })
	_ = server.Close()
	go func() { answers <- r.awaitAnswer(newTap(r.backend, io.Discard), 1) }()
	eventually(t, "the close", is(func() bool { return r.decided != nil }))
	close(goOn)
	if a, b := <-requests, <-answers; !errors.Is(a, errStale) || !errors.Is(b, errStale) {
		t.Fatalf("the directions ended with %v and %v", a, b)
	}
	owner.expect(r.caller, get)
}
