package ebbhttp

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/gate"
)

func TestAnOpenWebSocketIsNoRequestInProgress(t *testing.T) {
	g, err := gate.New(gate.Config{Pool: "web", Cores: 1})
	if err != nil {
		t.Fatal(err)
	}
	defer g.Close()
	server := httptest.NewServer(Middleware(g, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		conn, _, err := w.(http.Hijacker).Hijack()
		if err != nil {
			t.Error(err)
			return
		}
		defer conn.Close()
		_, _ = io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n")
		_, _ = io.Copy(io.Discard, conn)
	})))
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	r, _ := http.NewRequestWithContext(ctx, http.MethodGet, server.URL, nil)
	r.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {"websocket"}}
	resp, err := server.Client().Do(r)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	const idle = 200 * time.Millisecond
	before := g.Stats().BaselineBusy
	time.Sleep(idle)
	if busy := g.Stats().BaselineBusy - before; busy > idle/2 {
		t.Errorf("baseline is said to have worked for %v more", busy)
	}
}

func TestMiddlewareHidesNothingOfAWriterAndCountsARequestThatOnlyOffersAnUpgrade(t *testing.T) {
	g, err := gate.New(gate.Config{Pool: "web", Cores: 1})
	if err != nil {
		t.Fatal(err)
	}
	defer g.Close()
	for protocol, want := range map[string]bool{"": true, "h2c": true, "TLS/1.2": true, "websocket": false} {
		own, r := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)
		r.Header.Set("Upgrade", protocol)
		before := g.Stats().BaselineBusy
		Middleware(g, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if time.Sleep(time.Millisecond); w != own {
				t.Errorf("with Upgrade: %s, the handler got a %T", protocol, w)
			}
		})).ServeHTTP(own, r)
		if counted := g.Stats().BaselineBusy > before; counted != want {
			t.Errorf("with Upgrade: %s, counted is %t", protocol, counted)
		}
	}
}
