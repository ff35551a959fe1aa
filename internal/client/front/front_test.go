package front

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/lanternfeed/ebb/ebbtest"
	"github.com/lanternfeed/ebb/internal/host/busy"
	"github.com/lanternfeed/ebb/internal/host/conduit"
	"github.com/lanternfeed/ebb/internal/ops/trialca"
	"github.com/lanternfeed/ebb/internal/ops/trialca/catest"
	"github.com/lanternfeed/ebb/transport"
)

func TestUnderTLSACallerNeedsACertificateAndAClientIsTrustedFromAnywhere(t *testing.T) {
	issue := catest.New(t)
	own := issue(transport.Client)
	f, _ := startFront(t, serveHTTP(t, light), ebbtest.Enhanced(t, "heavy", heavy))
	l := must(own.ListenRaw("", "http/1.1"))
	go f.Serve(l)
	for role, trusted := range map[transport.Role]bool{transport.Client: true, transport.Viewer: false} {
		as := issue(role)
		secure := &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{must(tls.LoadX509KeyPair(as.CertDir+"/"+transport.CertFile, as.CertDir+"/"+transport.KeyFile))}}
		conn := must(tls.Dial("tcp", l.Addr().String(), secure))
		_, _ = io.WriteString(conn, "POST /predict HTTP/1.0\r\nContent-Length: 1\r\n\r\nx")
		if got, err := io.ReadAll(conn); !bytes.HasSuffix(got, []byte("heavy:x")) || err != nil {
			t.Errorf("%s got %q: %v", role, got, err)
		}
		conn.Close()

		// The same handshake, on a pipe that claims another address.
		near, far := net.Pipe()
		server := secure.Clone()
		server.ClientAuth, server.SessionTicketsDisabled = tls.RequireAnyClientCert, true
		go func() { _ = tls.Client(far, secure).Handshake() }()
		if isTrusted(tls.Server(from{near, "192.0.2.1"}, server)) != trusted {
			t.Errorf("%s is trusted: %v", role, !trusted)
		}
		near.Close()
	}
	nobody := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	if resp, err := nobody.Post("https://"+l.Addr().String()+"/predict", "", nil); err == nil {
		resp.Body.Close()
		t.Error("a caller with no certificate was served")
	}
}

func TestCloseDoesNotPassForTheEndOfAnAnswer(t *testing.T) {
	f, addr := startFront(t, serveHTTP(t, func(w http.ResponseWriter, r *http.Request) {
		_ = http.NewResponseController(w).Flush()
		<-r.Context().Done()
	}), nil)
	conn := must(net.Dial("tcp", addr))
	defer conn.Close()
	_, _ = io.WriteString(conn, "GET / HTTP/1.0\r\n\r\n")
	must(conn.Read(make([]byte, 1)))
	f.Close()
	if _, err := io.ReadAll(conn); err == nil {
		t.Error("the answer seemed whole")
	}
}

// A panic or a hang in the front would be baseline's.
func FuzzAnyBytesEndCleanly(f *testing.F) {
	frames := func(write func(*frameWriter)) []byte {
		w := newFrameWriter(nil, new(sync.Mutex))
		_ = w.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 3})
		_ = w.WriteSettingsAck()
		write(w)
		return w.pending.Bytes()
	}
	f.Add([]byte("POST /predict HTTP/1.1\r\nHost: a\r\nEbb-Hints: heavy=1\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nx\r\n0\r\n\r\nGET / HTTP/1.1\r\nHost: a\r\n\r\n"),
		[]byte("HTTP/1.1 100 Go\r\n\r\nHTTP/1.1 200 OK\r\nEbb-A: 1\r\n b\r\nContent-Length: 1\r\n\r\nyHTTP/1.1 200 OK\r\n\r\n"), true)
	f.Add(append([]byte(http2.ClientPreface), frames(func(w *frameWriter) {
		w.writeHeaders(http2.HeadersFrameParam{StreamID: 1}, appendFields(nil, http.Header{":method": {"POST"}, ":path": {predict}, "Content-Type": {"application/grpc"}, "Grpc-Timeout": {"1S"}}))
		_ = w.WriteData(1, true, make([]byte, grpcPrefix))
		_ = w.WriteWindowUpdate(1, 2)
	})...), frames(func(w *frameWriter) {
		w.writeHeaders(http2.HeadersFrameParam{StreamID: 1}, appendFields(nil, http.Header{":status": {"200"}, "Content-Type": {"application/grpc"}}))
		_ = w.WriteDataPadded(1, true, make([]byte, grpcPrefix), make([]byte, 3))
		_ = w.WriteRSTStream(1, http2.ErrCodeNo)
		_ = w.WriteGoAway(1, http2.ErrCodeNo, nil)
	}), false)
	var script atomic.Pointer[[]byte]
	backend := serveTCP(f, func(server *net.TCPConn) {
		time.Sleep(time.Millisecond) // Usually the requests are in by then. Either order is fair.
		_, _ = server.Write(*script.Load())
		time.Sleep(time.Millisecond)
		_ = server.CloseWrite()
		_, _ = io.ReadAll(server)
	})
	enhancing, enhanced := startFront(f, backend, ebbtest.Enhanced(f, "heavy", heavy))
	discarding, dark := startFront(f, backend, ebbtest.Dark(f, "heavy", heavy))
	f.Fuzz(func(t *testing.T, requests, answers []byte, enhance bool) {
		if len(requests) < len("PRI ") {
			return
		}
		front, addr := discarding, dark
		if enhance {
			front, addr = enhancing, enhanced
		}
		script.Store(new(bytes.Clone(answers)))
		caller := must(net.Dial("tcp", addr))
		defer caller.Close()
		_, _ = caller.Write(requests)
		time.Sleep(2 * time.Millisecond)
		_ = caller.(*net.TCPConn).CloseWrite()
		if heard, _ := io.ReadAll(caller); !enhance && strings.Contains(string(heard), "heavy:") && !bytes.Contains(answers, []byte("heavy:")) {
			t.Errorf("a dark plan was served: %q", heard)
		}
		front.load.AwaitQuiet(t.Context(), 0)
	})
}

func TestACallerWhoseCertificateHasExpiredGetsBaselineAndIsSentAway(t *testing.T) {
	dir := must(must(trialca.Open(t.TempDir())).Issue(trialca.Holder{Name: "caller", Roles: []transport.Role{transport.Client}, Life: -time.Second}))
	// This handshake takes it, as one did before it expired.
	lax := presenting(dir)
	f, _ := startFront(t, serveHTTP(t, light), ebbtest.Enhanced(t, "heavy", heavy))
	l := tls.NewListener(listen(), lax)
	go f.Serve(l)
	w := wire{caller: must(tls.Dial("tcp", l.Addr().String(), lax))}
	defer w.caller.Close()
	_, _ = io.WriteString(w.caller, emptyPost)
	if closing, h, body := w.answer(t); body != "light:" || !closing || !strings.Contains(h.Get(errorHeader), "expired") {
		t.Errorf("%v %q, and it says close: %v", h, body, closing)
	}
}

func TestAKilledFrontDoesNotPassForTheEndOfAnAnswer(t *testing.T) {
	const request = "GET / HTTP/1.0\r\n\r\n"
	w := connect(t, nil, request)
	w.request(t)
	_, _ = io.WriteString(w.server, "HTTP/1.0 200 OK\r\n\r\nhalf")
	must(w.caller.Read(make([]byte, 1)))
	for key := range w.front.visitors.Range {
		key.(*visitor).caller.Close() // as the kernel does
	}
	if _, err := io.ReadAll(w.caller); err == nil {
		t.Error("the answer seemed whole")
	}
}

func TestBehindEitherSidecarsTLSTheSchemeIsThatOfTheBackendsConnection(t *testing.T) {
	certs := catest.New(t)(transport.Client)
	secure := presenting(certs.CertDir)
	backend := listen()
	defer backend.Close()
	f, _ := startFront(t, backend.Addr().String(), nil)
	proxy := conduit.New(backend.Addr().String(), busy.NewCounter(func() busy.Slot { return noSlot{} }, time.Hour), func() {})
	defer proxy.Close()
	for name, serve := range map[string]func(net.Listener){"front": f.Serve, "proxy": proxy.Serve} {
		l := must(certs.ListenRaw("", "h2"))
		go serve(l)
		w := wire{caller: must(tls.Dial("tcp", l.Addr().String(), secure))}.send(http2.ClientPreface)
		w.server = must(backend.Accept())
		caller, server := w.greet(t)
		caller.headers(1, true, ":method", http.MethodGet, ":scheme", "https", ":path", "/")
		if scheme := field(must(server.in.next()).(*headerBlock).fields, ":scheme"); scheme != "http" {
			t.Errorf("through the %s it is %q", name, scheme)
		}
		w.caller.Close()
		w.server.Close()
	}
}

type noSlot struct{}

func (noSlot) End()     {}
func (noSlot) Discard() {}
