//go:build linux

package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/ops/trialca/catest"
	"github.com/lanternfeed/ebb/internal/value/token"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

const scorePath = "/test.Model/Score"

// scored is what a model client gets back.
type scored struct{ text, label, token string }

// modelWire is a protocol, as a model server and its client speak it.
type modelWire struct {
	serve func(t testing.TB, model func(string) string) (addr string)
	dial  func(t testing.TB, addr string) func(request, user string) (scored, error)
}

var modelWires = map[string]modelWire{
	"http": {
		serve: func(t testing.TB, model func(string) string) string {
			l, server := must(net.Listen("tcp", "127.0.0.1:0")), &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				request, _ := io.ReadAll(r.Body)
				fmt.Fprint(w, model(string(request)))
			})}
			go func() { _ = server.Serve(l) }()
			t.Cleanup(func() { server.Close() })
			return l.Addr().String()
		},
		dial: func(t testing.TB, addr string) func(string, string) (scored, error) {
			client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 100}, Timeout: patience}
			t.Cleanup(client.CloseIdleConnections)
			return func(request, user string) (scored, error) {
				r := must(http.NewRequest(http.MethodPost, "http://"+addr+scorePath, strings.NewReader(request)))
				r.Header.Set("Ebb-User", user)
				resp, err := client.Do(r)
				if err != nil {
					return scored{}, err
				}
				defer resp.Body.Close()
				text, err := io.ReadAll(resp.Body)
				return scored{string(text), resp.Header.Get("Ebb-Label"), resp.Header.Get("Ebb-Token")}, err
			}
		},
	},
	"grpc": {
		serve: func(t testing.TB, model func(string) string) string {
			l, server := must(net.Listen("tcp", "127.0.0.1:0")), grpc.NewServer()
			server.RegisterService(&grpc.ServiceDesc{ServiceName: "test.Model", Methods: []grpc.MethodDesc{{MethodName: "Score",
				Handler: func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
					var in wrapperspb.StringValue
					err := decode(&in)
					text := model(in.GetValue())
					_ = grpc.SetTrailer(ctx, metadata.Pairs("text-bin", text))
					return wrapperspb.String(text), err
				}}}}, nil)
			go func() { _ = server.Serve(l) }()
			t.Cleanup(server.Stop)
			return l.Addr().String()
		},
		dial: func(t testing.TB, addr string) func(string, string) (scored, error) {
			conn := must(grpc.NewClient("passthrough:///"+addr, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy()))
			t.Cleanup(func() { conn.Close() })
			return func(request, user string) (scored, error) {
				ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(context.Background(), "ebb-user", user), patience)
				defer cancel()
				var out wrapperspb.StringValue
				var header, trailer metadata.MD
				err := conn.Invoke(ctx, scorePath, wrapperspb.String(request), &out, grpc.Header(&header), grpc.Trailer(&trailer))
				if err == nil && strings.Join(trailer["text-bin"], ",") != out.GetValue() {
					err = fmt.Errorf("the trailer is another answer's: %v", trailer)
				}
				return scored{out.GetValue(), strings.Join(header["ebb-label"], ","), strings.Join(header["ebb-token"], ",")}, err
			}
		},
	},
}

func frontArgs(backend, relay string) []string {
	return []string{"front", "--json", "--backend", backend, "--relay", relay, "--listen", freeAddr(), "--http", freeAddr(),
		"--route", scorePath + " plan=better pool=model endpoint=home"}
}

func spawnFront(t testing.TB, backend, relay string, more ...string) (*process, frontAddrs) {
	var addrs frontAddrs
	p := spawnEbb(t, append(frontArgs(backend, relay), more...)...)
	p.firstJSON(&addrs)
	return p, addrs
}

func spawnReplicas(t testing.TB, n int, backend, relay string) (replicas []*process) {
	for range n {
		replicas = append(replicas, spawnPausable(t, "proxy", "--pool", "model", "--backend", backend, "--slots", "8", "--relay", relay, "--http", freeAddr()))
	}
	return replicas
}

func signalAll(signal syscall.Signal, processes ...*process) {
	for _, p := range processes {
		_ = p.cmd.Process.Signal(signal)
	}
}

// frontLoad is callers who check every reply against promises 2 and 3.
type frontLoad struct {
	replies, enhanced atomic.Int64
	stop              func()

	mu     sync.Mutex
	tokens []string
}

func startFrontLoad(t testing.TB, score func(request, user string) (scored, error)) *frontLoad {
	ctx, cancel := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	load := &frontLoad{stop: func() { cancel(); callers.Wait() }}
	t.Cleanup(load.stop)
	for range 6 {
		callers.Go(func() {
			for ctx.Err() == nil {
				request := fmt.Sprint(rand.Int())
				got, err := score(request, request)
				if err != nil || got.text != got.label+":"+request {
					t.Errorf("request %s got %+v: %v", request, got, err)
					return
				}
				if load.replies.Add(1); got.label == "enhanced" {
					load.enhanced.Add(1)
				}
				if got.token != "" {
					load.mu.Lock()
					load.tokens = append(load.tokens, got.token)
					load.mu.Unlock()
				}
			}
		})
	}
	return load
}

// outcomes is a batch with an outcome for up to 500 of the tokens so far.
func (l *frontLoad) outcomes() (batch []byte, n int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var outcomes []map[string]any
	for _, token := range l.tokens[:min(500, len(l.tokens))] {
		outcomes = append(outcomes, map[string]any{"token": token, "outcome": 1})
	}
	return must(json.Marshal(map[string]any{"outcomes": outcomes})), len(outcomes)
}

// Promise 1 is tested here only as far as no clock is needed: no reply waits on a stalled replica. BenchmarkFrontTail has the p99.
func TestThePromisesHoldThroughAFront(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	for scheme, wire := range modelWires {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			at := serverAddrs{Server: freeAddr(), Relay: freeAddr(), HTTP: freeAddr()}
			serve := []string{"server", "--json", "--data", t.TempDir(), "--listen", at.Server, "--relay-listen", at.Relay, "--http", at.HTTP}
			server := spawnPausable(t, append(serve, "--bootstrap", "--config", writeFile(t, "ebb.yaml", modelConfig))...)
			logStatusOnFailure(t, transport.Config{}, at.Server)
			var lastExtra atomic.Pointer[time.Time]
			light := wire.serve(t, func(request string) string { time.Sleep(20 * time.Millisecond); return "baseline:" + request })
			heavy := wire.serve(t, func(request string) string { lastExtra.Store(new(time.Now())); return "enhanced:" + request })
			replicas := spawnReplicas(t, 2, scheme+"://"+heavy, at.Relay)
			front, addrs := spawnFront(t, scheme+"://"+light, at.Relay)
			load := startFrontLoad(t, wire.dial(t, addrs.Listen))
			awaitMore(t, "enhanced replies", &load.enhanced, 50)

			t.Log("every replica stalls, wakes, dies and is replaced")
			signalAll(syscall.SIGSTOP, replicas...)
			awaitMore(t, "replies while the replicas stall", &load.replies, 100)
			signalAll(syscall.SIGCONT, replicas...)
			awaitMore(t, "enhanced replies after the stall", &load.enhanced, 20)
			signalAll(syscall.SIGKILL, replicas...)
			awaitMore(t, "replies with no replica", &load.replies, 100)
			spawnReplicas(t, 1, scheme+"://"+heavy, at.Relay)
			awaitMore(t, "enhanced replies from a new replica", &load.enhanced, 50)

			t.Log("outcomes are acknowledged, and the control plane is cut off and then killed")
			batch, n := load.outcomes()
			record := func() (int, string) {
				return fetch(http.DefaultClient, http.MethodPost, "http://"+at.HTTP+"/v1/outcomes", bytes.NewReader(batch))
			}
			if _, reply := record(); n == 0 || !strings.Contains(reply, fmt.Sprintf(`"recorded":%d,`, n)) {
				t.Fatalf("%d outcomes got %s", n, reply)
			}
			signalAll(syscall.SIGSTOP, server)
			limit := time.Now().Add(5 * time.Second)
			time.Sleep(time.Until(limit))
			if awaitMore(t, "replies with no lease", &load.replies, 100); lastExtra.Load().After(limit) {
				t.Errorf("extra work began %v past the limit", lastExtra.Load().Sub(limit))
			}
			server.end(syscall.SIGKILL)
			spawnEbb(t, serve...)
			eventually(t, "the ledger", func() bool {
				code, reply := record()
				if code == http.StatusOK && !strings.Contains(reply, fmt.Sprintf(`"duplicates":%d,`, n)) {
					t.Errorf("the ledger has lost some of %d outcomes: %s", n, reply)
				}
				return code == http.StatusOK
			})
			awaitMore(t, "enhanced replies after the restart", &load.enhanced, 20)

			t.Log("the front is told to leave while requests still come")
			signalAll(syscall.SIGTERM, front)
			eventually(t, "the front to be unready", func() bool {
				code, _ := fetch(http.DefaultClient, http.MethodGet, addrs.HTTP+"/readyz", nil)
				return code == http.StatusServiceUnavailable
			})
			awaitMore(t, "replies during the drain", &load.replies, 100)
			if load.stop(); front.wait() != 0 {
				t.Error("the front failed to drain")
			}
		})
	}
}

func TestAFrontWithCertificatesStillServesLoopbackInPlainText(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	issue, wire := catest.New(t), modelWires["http"]
	at := startPilot(t, writeFile(t, "ebb.yaml", modelConfig), issue(transport.Server))
	backend := "http://" + wire.serve(t, func(request string) string { return "baseline:" + request })
	client := issue(transport.Client)
	_, addrs := spawnFront(t, backend, at.Relay, "--certs", client.CertDir)
	awaitStatus(t, issue(transport.Viewer), []string{at.Server}, "the front's lease", func(s *pb.ClusterStatus) bool { return s.GetClients() == 1 })
	load := startFrontLoad(t, wire.dial(t, addrs.Listen))
	awaitMore(t, "replies", &load.replies, 10)
	for role, want := range map[transport.Role]int{transport.Viewer: http.StatusForbidden, transport.Operator: http.StatusNoContent} {
		if code, _ := fetch(webClient(client, issue(role)), http.MethodPost, addrs.HTTP+"/off", nil); code != want {
			t.Errorf("the local switch answers %s with %d", role, code)
		}
	}
	eventually(t, "requests that find the switch off", func() bool {
		_, page := fetch(webClient(client, issue(transport.Viewer)), http.MethodGet, addrs.HTTP+"/metrics", nil)
		return strings.Contains(page, `reason="off"`)
	})
}

func TestAFrontWhoseBackendIsDownRefusesAndRecovers(t *testing.T) {
	t.Parallel()
	backend := freeAddr()
	_, addrs := spawnFront(t, "http://"+backend, freeAddr())
	score := modelWires["http"].dial(t, addrs.Listen)
	if got, err := score("x", "u"); err == nil {
		t.Errorf("with no backend came %+v", got)
	}
	server := &http.Server{Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})}
	l := must(net.Listen("tcp", backend))
	go func() { _ = server.Serve(l) }()
	defer server.Close()
	if got, err := score("x", "u"); got.label != "baseline" {
		t.Errorf("with no Ebb came %+v: %v", got, err)
	}
}

func TestFrontRefusesBadFlags(t *testing.T) {
	t.Parallel()
	own := freeAddr()
	for words, flags := range map[string][]string{
		"want http://HOST:PORT":   {"--backend", "127.0.0.1:1"},
		"needs plan= and pool=":   {"--route", "/other"},
		"not a loopback address":  {"--listen", ":0"},
		"the front's own address": {"--listen", own, "--backend", "http://" + own},
	} {
		expect(t, exitBadInput, words, append([]string{"front", "--backend", "http://127.0.0.1:1", "--route", "/p plan=a pool=b"}, flags...)...)
	}
}

func TestSidecarsRefuseABackendOffLoopback(t *testing.T) {
	t.Parallel()
	const far = "http://192.0.2.1:1"
	for _, command := range [][]string{{"front", "--route", "/p plan=a pool=b"}, {"proxy", "--pool", "b", "--slots", "1", "--relay", freeAddr()}} {
		// With that --http neither could go on to dial it.
		expect(t, exitBadInput, far+": not a loopback address", append(command, "--backend", far, "--listen", freeAddr(), "--http", "no address")...)
	}
}

func TestUnderTLSAFrontTakesEitherVersionOfHTTP(t *testing.T) {
	certs := catest.New(t)(transport.Client)
	for _, scheme := range []string{"http", "grpc"} {
		c := frontCmd{Listen: "0.0.0.0:0", securityFlags: securityFlags{Certs: certs.CertDir}}
		l := must(c.listen(scheme))
		for _, protocol := range []string{"h2", "http/1.1"} {
			go func() { _ = transport.Check(must(l.Accept())) }()
			conn, err := tls.Dial("tcp", fmt.Sprint("127.0.0.1:", l.Addr().(*net.TCPAddr).Port), &tls.Config{NextProtos: []string{protocol}, InsecureSkipVerify: true}) //nolint:gosec // Only the protocol matters.
			if err != nil {
				t.Fatalf("%s to a backend of %s: %v", protocol, scheme, err)
			}
			if got := conn.ConnectionState().NegotiatedProtocol; got != protocol {
				t.Errorf("%s to a backend of %s became %q", protocol, scheme, got)
			}
			conn.Close()
		}
		l.Close()
	}
}

func TestLongNamesTakeNoHeadPastNginxsLimit(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	const nginxLimit = 4 << 10
	long := strings.Repeat("n", token.MaxName)
	backend := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { w.Header()["Why"] = r.Header["Why"] }))
	t.Cleanup(backend.Close)
	pilot := startPilot(t, writeFile(t, "ebb.yaml", strings.NewReplacer("better", long, "v1", long).Replace(modelConfig)), transport.Config{})
	spawnReplicas(t, 1, backend.URL, pilot.Relay)
	_, addrs := spawnFront(t, backend.URL, pilot.Relay, "--route", "/long plan="+long+" pool=model endpoint=home")
	ask := func(own int) (head string) {
		conn := must(net.Dial("tcp", addrs.Listen))
		defer conn.Close()
		fmt.Fprintf(conn, "POST /long HTTP/1.0\r\nEbb-User: %d\r\nEbb-Segment: %s\r\nWhy: %s\r\n\r\n", rand.Int(), long, strings.Repeat("a", own))
		return string(must(io.ReadAll(conn)))
	}
	eventually(t, "a long token", func() bool { return len(ask(0)) > 700 })
	for own := 3000; own < 3950; own += 10 {
		if head := ask(own); len(head) > nginxLimit || !strings.Contains(head, "Ebb-Label: ") {
			t.Errorf("a header of %d bytes gives a head of %d: %s", own, len(head), strings.Replace(head, strings.Repeat("a", own), "", 1))
		}
	}
}
