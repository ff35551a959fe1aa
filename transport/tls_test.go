package transport_test

import (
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

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/ops/trialca"
	"github.com/lanternfeed/ebb/internal/ops/trialca/catest"
	"github.com/lanternfeed/ebb/transport"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// greeter says "hi" to each peer that has the role, and never reads.
func greeter(t *testing.T, cfg transport.Config, role transport.Role) string {
	l := must(cfg.Listen(""))
	t.Cleanup(func() { l.Close() })
	go func() {
		for {
			conn, err := l.Accept()
			if err != nil {
				return
			}
			go func() {
				defer conn.Close()
				if transport.Check(conn, role) == nil {
					_, _ = io.WriteString(conn, "hi")
					<-t.Context().Done()
				}
			}()
		}
	}()
	return l.Addr().String()
}

func greeted(ctx context.Context, cfg transport.Config, addr string, want ...transport.Role) error {
	conn, err := cfg.Dial(ctx, addr, want...)
	if err != nil {
		return err
	}
	defer conn.Close()
	if cfg.CertDir == "" {
		_, _ = io.WriteString(conn, "plain text")
	}
	_, err = io.ReadFull(conn, make([]byte, 2))
	return err
}

func TestOnlyTheRightRolesFromTheRightCAMeet(t *testing.T) {
	issue, foreign := catest.New(t), catest.New(t)
	addr := greeter(t, issue(transport.Server), transport.Gate)

	// This one trusts the server, so it is the server that must refuse.
	intruder := foreign(transport.Gate, transport.Server)
	ourCA := must(os.ReadFile(filepath.Join(issue().CertDir, transport.CAFile)))
	if err := os.WriteFile(filepath.Join(intruder.CertDir, transport.CAFile), ourCA, 0o600); err != nil {
		t.Fatal(err)
	}

	for name, c := range map[string]struct {
		caller transport.Config
		want   transport.Role
		ok     bool
	}{
		"right role":               {issue(transport.Gate), transport.Server, true},
		"one of several roles":     {issue(transport.Client, transport.Gate), transport.Server, true},
		"wrong role":               {issue(transport.Operator), transport.Server, false},
		"no role":                  {issue(), transport.Server, false},
		"plain text":               {transport.Config{}, transport.Server, false},
		"caller from another CA":   {intruder, transport.Server, false},
		"listener from another CA": {foreign(transport.Gate), transport.Server, false},
		"listener with wrong role": {issue(transport.Gate), transport.Gate, false},
	} {
		if err := greeted(t.Context(), c.caller, addr, c.want); (err == nil) != c.ok {
			t.Errorf("%s: error %v, want success %v", name, err, c.ok)
		}
	}
}

func TestExpiredCertificateIsRefused(t *testing.T) {
	ca := must(trialca.Open(t.TempDir()))
	server := must(ca.Issue(trialca.Holder{Name: "server", Life: time.Hour}))
	expired := must(ca.Issue(trialca.Holder{Name: "gate", Roles: []transport.Role{transport.Gate}, Life: -time.Minute}))
	addr := greeter(t, transport.Config{CertDir: server}, transport.Gate)
	if err := greeted(t.Context(), transport.Config{CertDir: expired}, addr); err == nil {
		t.Fatal("an expired certificate was accepted")
	}
}

func TestCertificatesReloadAndABadOneChangesNothing(t *testing.T) {
	t.Parallel()
	ca := must(trialca.Open(t.TempDir()))
	issue := func(name string, role transport.Role) transport.Config {
		return transport.Config{CertDir: must(ca.Issue(trialca.Holder{Name: name, Roles: []transport.Role{role}, Life: time.Hour}))}
	}
	listener, caller := issue("listener", transport.Viewer), issue("caller", transport.Gate)
	addr := greeter(t, listener, transport.Gate)
	if greeted(t.Context(), caller, addr, transport.Server) == nil {
		t.Fatal("a viewer passed for a server")
	}

	issue("listener", transport.Server)
	time.Sleep(1100 * time.Millisecond)
	if err := greeted(t.Context(), caller, addr, transport.Server); err != nil {
		t.Fatalf("after a rotation: %v", err)
	}

	if err := os.WriteFile(filepath.Join(listener.CertDir, transport.KeyFile), []byte("half written"), 0o600); err != nil {
		t.Fatal(err)
	}
	time.Sleep(1100 * time.Millisecond)
	if err := greeted(t.Context(), caller, addr, transport.Server); err != nil {
		t.Fatalf("after a bad rotation: %v", err)
	}
}

func TestMissingCertificatesAreNamed(t *testing.T) {
	err := transport.Config{CertDir: t.TempDir()}.Validate()
	if err == nil || !strings.Contains(err.Error(), transport.CertFile) {
		t.Fatalf("error %v does not name %s", err, transport.CertFile)
	}
}

func TestWriteToAPeerThatNeverReadsFailsRatherThanBlocks(t *testing.T) {
	issue := catest.New(t)
	for name, cfg := range map[string]transport.Config{"plain": {}, "TLS": issue(transport.Gate)} {
		conn := must(cfg.Dial(t.Context(), greeter(t, cfg, transport.Gate)))
		chunk := make([]byte, 64<<10)
		var err error
		for sent := 0; err == nil && sent < 16*transport.MaxBacklog; sent += len(chunk) {
			_, err = conn.Write(chunk)
		}
		if !errors.Is(err, transport.ErrBacklog) {
			t.Errorf("%s: error %v, want ErrBacklog", name, err)
		}
		conn.Close()
	}
}

func TestPlainTextStaysOnLoopback(t *testing.T) {
	var plain transport.Config
	for _, addr := range []string{":0", "0.0.0.0:0", "[::]:0"} {
		_, err := plain.Listen(addr)
		_, _, grpcErr := plain.GRPCServer(addr)
		_, _, httpErr := plain.HTTPServer(addr, http.NotFoundHandler())
		for _, err := range []error{err, grpcErr, httpErr} {
			if !errors.Is(err, transport.ErrOffLoopback) {
				t.Errorf("listening on %q: %v", addr, err)
			}
		}
	}

	// The unspecified address is not loopback, yet leads only to this test's own listener.
	_, port, _ := net.SplitHostPort(greeter(t, plain, transport.Gate))
	if err := greeted(t.Context(), plain, "0.0.0.0:"+port); !errors.Is(err, transport.ErrOffLoopback) {
		t.Errorf("dialing off loopback: %v", err)
	}
	if err := greeted(t.Context(), transport.Config{Insecure: true}, "0.0.0.0:"+port); err != nil {
		t.Errorf("dialing with Insecure: %v", err)
	}
}

func TestGRPCCallersAreKnownByRoleAndName(t *testing.T) {
	issue := catest.New(t)
	names := make(chan string, 1)
	server, l, err := issue(transport.Server).GRPCServer("", grpc.UnaryInterceptor(
		func(ctx context.Context, req any, _ *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
			if err := transport.CheckContext(ctx, transport.Operator); err != nil {
				return nil, err
			}
			names <- transport.Name(ctx)
			return next(ctx, req)
		}))
	if err != nil {
		t.Fatal(err)
	}
	healthpb.RegisterHealthServer(server, health.NewServer())
	go func() { _ = server.Serve(l) }()
	defer server.Stop()

	for want, caller := range map[codes.Code]transport.Config{
		codes.OK:               issue(transport.Operator),
		codes.PermissionDenied: issue(transport.Viewer),
		codes.Unavailable:      {},
	} {
		conn := must(caller.GRPCClient(l.Addr().String(), transport.Server))
		_, err := healthpb.NewHealthClient(conn).Check(t.Context(), &healthpb.HealthCheckRequest{})
		if status.Code(err) != want {
			t.Errorf("error %v, want %v", err, want)
		}
		conn.Close()
	}
	if name := <-names; name != "[operator]" {
		t.Errorf("caller's name = %q", name)
	}
}

func TestHTTPProbesNeedNoCertificateAndAllElseDoes(t *testing.T) {
	issue, foreign := catest.New(t), catest.New(t)
	ok := http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})
	mux := http.NewServeMux()
	mux.Handle("/healthz", ok)
	mux.Handle("/metrics", transport.Require(ok, transport.Viewer))
	server, l, err := issue(transport.Server).HTTPServer("", mux)
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = server.Serve(l) }()
	defer server.Close()

	const noAnswer = 0
	for _, c := range []struct {
		certs, path string
		want        int
	}{
		{"", "/healthz", http.StatusOK},
		{"", "/metrics", http.StatusForbidden},
		{issue(transport.Gate).CertDir, "/metrics", http.StatusForbidden},
		{issue(transport.Viewer).CertDir, "/metrics", http.StatusOK},
		{foreign(transport.Viewer).CertDir, "/metrics", noAnswer},
	} {
		secure := &tls.Config{InsecureSkipVerify: true}
		if c.certs != "" {
			secure.Certificates = []tls.Certificate{must(tls.LoadX509KeyPair(filepath.Join(c.certs, transport.CertFile), filepath.Join(c.certs, transport.KeyFile)))}
		}
		client := http.Client{Transport: &http.Transport{TLSClientConfig: secure, DisableKeepAlives: true}}
		got := noAnswer
		if resp, err := client.Get("https://" + l.Addr().String() + c.path); err == nil {
			got = resp.StatusCode
			resp.Body.Close()
		}
		if got != c.want {
			t.Errorf("%s with certificates %q: status %d, want %d", c.path, c.certs, got, c.want)
		}
	}
}

// BenchmarkConnection times a new connection, and an echo of 2 KiB on an open one.
func BenchmarkConnection(b *testing.B) {
	for name, cfg := range map[string]transport.Config{"plain": {}, "TLS": catest.New(b)(transport.Gate)} {
		l := must(cfg.Listen(""))
		b.Cleanup(func() { l.Close() })
		go func() {
			for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
				go func() { _, _ = io.Copy(conn, conn); conn.Close() }()
			}
		}()
		message := make([]byte, 2048)
		echo := func(conn net.Conn) {
			must(conn.Write(message))
			must(io.ReadFull(conn, message))
		}
		b.Run(name+"/connect", func(b *testing.B) {
			for b.Loop() {
				conn := must(cfg.Dial(b.Context(), l.Addr().String()))
				echo(conn)
				conn.Close()
			}
		})
		b.Run(name+"/echo", func(b *testing.B) {
			conn := must(cfg.Dial(b.Context(), l.Addr().String()))
			defer conn.Close()
			for b.Loop() {
				echo(conn)
			}
		})
	}
}
