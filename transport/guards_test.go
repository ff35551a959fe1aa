package transport_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/connectivity"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/ops/trialca"
	"github.com/lanternfeed/ebb/internal/ops/trialca/catest"
	"github.com/lanternfeed/ebb/transport"
)

// patience only ends a test that has failed.
const patience = 20 * time.Second

var answerOK = http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})

func serveHTTP(t *testing.T, cfg transport.Config, handler http.Handler) string {
	server, l, err := cfg.HTTPServer("", handler)
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = server.Serve(l) }()
	t.Cleanup(func() { server.Close() })
	return l.Addr().String()
}

func serveGRPC(t *testing.T, cfg transport.Config) string {
	server, l, err := cfg.GRPCServer("")
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = server.Serve(l) }()
	t.Cleanup(server.Stop)
	return l.Addr().String()
}

// greetHTTP2 opens a connection that checks nothing of its peer, and waits for the peer's greeting.
func greetHTTP2(t *testing.T, as transport.Config, addr string) net.Conn {
	conn := must(net.Dial("tcp", addr))
	if as.CertDir != "" {
		cert := must(tls.LoadX509KeyPair(filepath.Join(as.CertDir, transport.CertFile), filepath.Join(as.CertDir, transport.KeyFile)))
		conn = tls.Client(conn, &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{cert}, NextProtos: []string{"h2"}})
	}
	t.Cleanup(func() { conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(patience))
	must(io.WriteString(conn, http2.ClientPreface))
	frames := http2.NewFramer(conn, conn)
	_ = frames.WriteSettings()
	must(frames.ReadFrame())
	return conn
}

func ends(conn net.Conn) bool {
	_ = conn.SetReadDeadline(time.Now().Add(patience))
	_, err := io.Copy(io.Discard, conn)
	return !errors.Is(err, os.ErrDeadlineExceeded)
}

func answersPing(conn net.Conn) bool {
	frames := http2.NewFramer(conn, conn)
	_ = frames.WritePing(false, [8]byte{})
	for {
		frame, err := frames.ReadFrame()
		if _, pong := frame.(*http2.PingFrame); pong || err != nil {
			return pong
		}
	}
}

// getRoot is the header block of "GET http://localhost/".
var getRoot = []byte("\x82\x86\x84\x01\x09localhost")

func TestHTTP2HeadersHaveATimeLimit(t *testing.T) {
	const limit = 100 * time.Millisecond
	for _, cfg := range []transport.Config{{}, catest.New(t)(transport.Server)} {
		for _, addr := range []string{serveHTTP(t, cfg.Hasty(limit), answerOK), serveGRPC(t, cfg.Hasty(limit))} {
			stalled, prompt := greetHTTP2(t, cfg, addr), greetHTTP2(t, cfg, addr)
			var whole bytes.Buffer
			frames := http2.NewFramer(&whole, nil)
			_ = frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: getRoot[:2], EndStream: true})
			start := whole.Len()
			_ = frames.WriteContinuation(1, true, getRoot[2:])
			must(prompt.Write(whole.Bytes()))
			must(stalled.Write(whole.Bytes()[:start]))
			if !ends(stalled) || !answersPing(prompt) {
				t.Errorf("with certificates %q, want only the stalled connection closed", cfg.CertDir)
			}
		}
	}
}

func TestOverTLSARequestThatClaimsPlainHTTPStillNeedsItsRole(t *testing.T) {
	issue, reached := catest.New(t), make(chan bool, 1)
	addr := serveHTTP(t, issue(transport.Server), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var admitted bool
		transport.Require(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { admitted = true }), transport.Viewer).ServeHTTP(w, r)
		reached <- admitted
	}))
	_ = http2.NewFramer(greetHTTP2(t, issue(transport.Gate), addr), nil).WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: getRoot, EndStream: true, EndHeaders: true})
	if <-reached {
		t.Error("a gate passed for a viewer")
	}
}

func TestHTTPPortsRefuseAReboundHostAndLongHeaders(t *testing.T) {
	local, open := serveHTTP(t, transport.Config{}, answerOK), serveHTTP(t, transport.Config{Insecure: true}, answerOK)
	for _, c := range []struct {
		addr, host string
		padding    int
		want       int
	}{
		{local, "localhost:1", 32_000, http.StatusOK},
		{local, "LocalHost.", 0, http.StatusOK},
		{local, "[::1]:1", 0, http.StatusOK},
		{local, "page.example:1", 0, http.StatusForbidden},
		{local, "localhost.example", 0, http.StatusForbidden},
		{open, "page.example", 0, http.StatusOK},
		{local, "localhost", 34_000, http.StatusRequestHeaderFieldsTooLarge},
	} {
		r := must(http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+c.addr, nil))
		r.Host, r.Close = c.host, true
		r.Header.Set("Padding", strings.Repeat("x", c.padding))
		resp, err := new(http.Transport).RoundTrip(r)
		if err != nil || resp.StatusCode != c.want {
			t.Fatalf("%+v: %v, %v", c, resp, err)
		}
		resp.Body.Close()
	}
}

func TestAConnectionEndsWithItsPeersCertificateUnlessItCarriesBaseline(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	ca := must(trialca.Open(t.TempDir()))
	issue := func(name string, life time.Duration) transport.Config {
		return transport.Config{CertDir: must(ca.Issue(trialca.Holder{Name: name, Life: life}))}
	}
	careful := issue("careful", time.Hour).Hasty(20 * time.Millisecond)
	// join returns the dialer's end and the listener's.
	join := func(dial func(context.Context, string, ...transport.Role) (net.Conn, error), to transport.Config) (net.Conn, net.Conn) {
		l := must(to.Listen(""))
		defer l.Close()
		accepted := make(chan net.Conn)
		go func() { accepted <- must(l.Accept()) }()
		near, far := must(dial(t.Context(), l.Addr().String())), <-accepted
		t.Cleanup(func() { near.Close(); far.Close() })
		if err := transport.Check(far); err != nil {
			t.Fatal(err)
		}
		return near, far
	}
	// These never look at their own peers, so only the careful end can close.
	brief := issue("brief", 3*time.Second).Hasty(time.Hour)
	_, dialed := join(careful.Dial, brief)
	accepted, _ := join(brief.Dial, careful)
	patient, patientPeer := join(careful.DialPatiently, brief)
	sparedPeer, spared := join(brief.Dial, careful)
	transport.CarriesBaseline(spared)
	sound, soundPeer := join(careful.Dial, careful)
	rpc := must(careful.GRPCClient(serveGRPC(t, brief)))
	defer rpc.Close()
	for rpc.Connect(); rpc.GetState() != connectivity.Ready; {
		time.Sleep(time.Millisecond)
	}

	for name, conn := range map[string]net.Conn{
		"Dial": dialed, "Listen": accepted,
		"HTTPServer": greetHTTP2(t, brief, serveHTTP(t, careful, answerOK)), "GRPCServer": greetHTTP2(t, brief, serveGRPC(t, careful)),
	} {
		if !ends(conn) {
			t.Errorf("%s kept an expired peer", name)
		}
	}
	limit, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	if !rpc.WaitForStateChange(limit, connectivity.Ready) {
		t.Error("GRPCClient kept an expired peer")
	}
	for from, to := range map[net.Conn]net.Conn{patient: patientPeer, spared: sparedPeer, sound: soundPeer} {
		_, _ = io.WriteString(from, "x")
		if _, err := to.Read(make([]byte, 1)); err != nil {
			t.Errorf("a connection that should have stayed: %v", err)
		}
	}
}

func TestAConnectionEndsWhenItsPeersCAIsTakenOut(t *testing.T) {
	t.Parallel()
	own, old := catest.New(t)(transport.Server), catest.New(t)(transport.Gate)
	path := filepath.Join(own.CertDir, transport.CAFile)
	ownCA := must(os.ReadFile(path))
	if err := os.WriteFile(path, append(must(os.ReadFile(filepath.Join(old.CertDir, transport.CAFile))), ownCA...), 0o600); err != nil {
		t.Fatal(err)
	}
	conn := greetHTTP2(t, old, serveGRPC(t, own.Hasty(20*time.Millisecond)))
	raw, lapsed := must(own.ListenRaw("")), make(chan struct{})
	defer raw.Close()
	cert := must(tls.LoadX509KeyPair(filepath.Join(old.CertDir, transport.CertFile), filepath.Join(old.CertDir, transport.KeyFile)))
	caller := tls.Client(must(net.Dial("tcp", raw.Addr().String())), &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{cert}})
	defer caller.Close()
	go func() { _ = caller.Handshake() }()
	baseline := must(raw.Accept())
	defer baseline.Close()
	if err := transport.Check(baseline); err != nil {
		t.Fatal(err)
	}
	defer own.Hasty(20*time.Millisecond).OnLapse(baseline, func() { close(lapsed) })()

	if err := os.WriteFile(path, ownCA, 0o600); err != nil || !ends(conn) {
		t.Errorf("the connection stayed (%v)", err)
	}
	select {
	case <-lapsed:
		must(io.WriteString(baseline, "still open"))
	case <-time.After(patience):
		t.Error("a baseline port was not told")
	}
}

func TestABackendIsOnThisMachineUnlessAllowedElsewhere(t *testing.T) {
	const far = "192.0.2.1" // reserved for documents, and never dialed here
	var plain transport.Config
	if err := plain.CheckBackend(far); !errors.Is(err, transport.ErrOffLoopback) {
		t.Errorf("by default: %v", err)
	}
	for _, cfg := range []transport.Config{{Insecure: true}, {CertDir: "any"}} {
		if err := cfg.CheckBackend(far); err != nil {
			t.Errorf("%+v: %v", cfg, err)
		}
	}
	_, port, _ := net.SplitHostPort(greeter(t, plain, transport.Gate))
	for _, host := range []string{"127.0.0.1", "0.0.0.0", ""} {
		conn, err := plain.DialBackend(t.Context(), "tcp", host+":"+port)
		if err = errors.Join(err, plain.CheckBackend(host)); err != nil {
			t.Fatalf("%s: %v", host, err)
		}
		conn.Close()
	}
}
