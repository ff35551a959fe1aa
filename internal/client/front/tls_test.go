package front

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/host/busy"
	"github.com/lanternfeed/ebb/internal/host/conduit"
	"github.com/lanternfeed/ebb/internal/ops/trialca"
	"github.com/lanternfeed/ebb/internal/ops/trialca/catest"
	"github.com/lanternfeed/ebb/transport"
)

// presenting is for an end that shows the certificate in dir, and takes any.
func presenting(dir string) *tls.Config {
	own := must(tls.LoadX509KeyPair(dir+"/"+transport.CertFile, dir+"/"+transport.KeyFile))
	return &tls.Config{InsecureSkipVerify: true, ClientAuth: tls.RequireAnyClientCert, Certificates: []tls.Certificate{own}}
}

// httpx reads a record at a time, stops at its answer's end, and fails its next call if that finds a GOAWAY.
func TestUnderTLSAGoAwayIsInTheRecordThatEndsTheAnswer(t *testing.T) {
	t.Parallel()
	const record, frameHeader, goAwaySize = 16 << 10, 9, 17
	secure := presenting(catest.New(t)(transport.Client).CertDir)
	secure.DynamicRecordSizingDisabled = true // as after a connection's first 128 KiB
	backend, l := listen(), tls.NewListener(listen(), secure)
	defer backend.Close()
	f, _ := startFront(t, backend.Addr().String(), nil, func(f *Front) { f.silentFor = time.Hour; f.lull.Store(int64(time.Hour)) })
	go f.Serve(l)
	var answers []func()
	for size := record - frameHeader - goAwaySize; size <= record; size++ {
		w := wire{caller: must(tls.Dial("tcp", l.Addr().String(), secure))}.send(http2.ClientPreface)
		w.server = must(backend.Accept())
		t.Cleanup(func() { w.caller.Close(); w.server.Close() })
		_ = w.caller.SetDeadline(time.Now().Add(patience))
		caller, server := w.greet(t)
		answers = append(answers, func() {
			caller.until("PING 0")
			caller.ask(server, 1, "/other")
			server.headers(1, false, ":status", "200")
			caller.until("HEADERS 1")
			_ = server.WriteData(1, true, make([]byte, size))
			server.flush()
			var got bytes.Buffer
			for one := make([]byte, record); got.Len() < frameHeader+size; {
				got.Write(one[:must(w.caller.Read(one))])
			}
			got.Next(frameHeader + size)
			if frame, err := http2.NewFramer(nil, &got).ReadFrame(); err != nil || frame.Header().Type != http2.FrameGoAway {
				t.Errorf("behind an answer of %d bytes came %v: %v", size, frame, err)
			}
		})
	}
	f.drain()
	for _, answer := range answers {
		answer()
	}
}

func TestACallInProgressOutlastsItsCallersCertificate(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	const recheck = 5 * time.Second // how often connections look at their peers' certificates
	for name, sidecar := range map[string]func(t *testing.T, backend string, as transport.Config) func(net.Listener){
		"front": func(t *testing.T, backend string, as transport.Config) func(net.Listener) {
			f, _ := startFront(t, backend, holding(t, time.Hour, heavy), func(f *Front) { f.Transport = as })
			return f.Serve
		},
		"proxy": func(t *testing.T, backend string, as transport.Config) func(net.Listener) {
			c := conduit.New(backend, busy.NewCounter(func() busy.Slot { return noSlot{} }, time.Hour), func() {})
			c.Transport = as
			t.Cleanup(c.Close)
			return c.Serve
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ca := must(trialca.Open(t.TempDir()))
			issue := func(name string, life time.Duration) string {
				return must(ca.Issue(trialca.Holder{Name: name, Roles: []transport.Role{transport.Client}, Life: life}))
			}
			own := transport.Config{CertDir: issue("sidecar", time.Hour)}
			l := must(own.ListenRaw("127.0.0.1:0", "h2", "http/1.1"))
			var arrived sync.Map
			go sidecar(t, serveHTTP(t, func(w http.ResponseWriter, r *http.Request) {
				arrived.Store(r.ProtoMajor, nil)
				time.Sleep(recheck + time.Second) // The connection must not end, so there is no event to wait for.
				light(w, r)
			}), own)(l)
			var calls sync.WaitGroup
			for _, version := range []int{1, 2} {
				calls.Go(func() {
					for range 10 { // On a busy machine, the certificate may expire before the handshake.
						body, err := postUnder(presenting(issue(fmt.Sprint("http", version), 2*time.Second)), version, l.Addr().String())
						if _, ok := arrived.Load(version); ok {
							if err != nil || body != "light:" && body != "heavy:" {
								t.Errorf("over HTTP/%d came %q: %v", version, body, err)
							}
							return
						}
					}
					t.Errorf("no call over HTTP/%d reached the backend", version)
				})
			}
			calls.Wait()
		})
	}
}

func postUnder(secure *tls.Config, version int, addr string) (string, error) {
	via := &http.Transport{TLSClientConfig: secure, Protocols: new(http.Protocols)}
	via.Protocols.SetHTTP1(version == 1)
	via.Protocols.SetHTTP2(version == 2)
	defer via.CloseIdleConnections()
	resp, err := (&http.Client{Transport: via}).Post("https://"+addr+"/predict", "", nil)
	if err != nil {
		return "", err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	return string(body), err
}
