package ebbhttp_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/ebbhttp"
	"github.com/lanternfeed/ebb/ebbtest"
	"github.com/lanternfeed/ebb/gate"
)

// startStore returns a read of a store that answers with the caller's address. It drops every error.
// A plan reads through the plans' transport, unless the path is /shared.
func startStore(t *testing.T, first http.HandlerFunc) func(ctx context.Context, path string) (string, error) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		first(w, r)
		_, _ = io.WriteString(w, r.RemoteAddr)
	}))
	store := ebbhttp.Store("features", &http.Transport{MaxConnsPerHost: 1})
	t.Cleanup(server.Close)
	t.Cleanup(store.CloseIdleConnections)
	return func(ctx context.Context, path string) (string, error) {
		var body []byte
		client := ownClient(ctx, store)
		if path == "/shared" {
			client.Transport = store
		}
		r, _ := http.NewRequestWithContext(ctx, http.MethodGet, server.URL+path, nil)
		if resp, err := client.Do(r); err == nil {
			body, _ = io.ReadAll(resp.Body)
			_ = resp.Body.Close()
		}
		return string(body), nil
	}
}

func ownClient(ctx context.Context, store *ebbhttp.StoreTransport) *http.Client {
	if gate.IsExtra(ctx) {
		return &http.Client{Transport: store.ForPlans()}
	}
	return &http.Client{Transport: store}
}

func TestNoPlanStartsUntilAnEarlierOneHasReadItsAnswerOnBaselinesTransport(t *testing.T) {
	sent, finish, got := make(chan struct{}), make(chan struct{}), make(chan string, 1)
	read := startStore(t, func(w http.ResponseWriter, _ *http.Request) {
		_ = http.NewResponseController(w).Flush()
		close(sent)
		<-finish
	})
	client := ebbtest.Enhanced(t, "deep", nil)
	offer := func(plan func(context.Context)) string {
		res, _ := ebb.Do(t.Context(), client, ebb.Request{}, func(context.Context) (string, error) { return "base", nil },
			ebb.Plans[string]{"deep": func(ctx context.Context) (string, error) { plan(ctx); return "deep", nil }})
		return res.Value
	}
	replied := make(chan string, 1)
	go func() {
		replied <- offer(func(ctx context.Context) {
			body, _ := read(ctx, "/shared")
			got <- body
		})
	}()
	<-sent
	during := offer(func(context.Context) {})
	close(finish)
	if body, first, after := <-got, <-replied, offer(func(context.Context) {}); body == "" || first+during+after != "basebasedeep" {
		t.Errorf("the plan read %q, and the replies are %s, %s and %s", body, first, during, after)
	}
}

func TestABodyThatIsNeverClosedStopsPlansOnlyWhileItHasItsConnection(t *testing.T) {
	for _, detached := range []bool{false, true} {
		closed := make(chan struct{})
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			_ = http.NewResponseController(w).Flush()
			<-r.Context().Done()
			close(closed)
		}))
		store, client := ebbhttp.Store("features", &http.Transport{}), ebbtest.Enhanced(t, "deep", nil)
		offer := func(plan func(context.Context)) string {
			res, _ := ebb.Do(t.Context(), client, ebb.Request{}, func(context.Context) (string, error) { return "base", nil },
				ebb.Plans[string]{"deep": func(ctx context.Context) (string, error) { plan(ctx); return "deep", nil }})
			return res.Value
		}
		var kept io.Reader
		timeOut := func() {}
		offer(func(ctx context.Context) {
			if ctx = context.WithoutCancel(ctx); !detached {
				ctx, timeOut = context.WithCancel(ctx)
			}
			r, _ := http.NewRequestWithContext(ctx, http.MethodGet, server.URL, nil)
			resp, err := store.RoundTrip(r) //nolint:bodyclose // That is the mistake.
			if err != nil {
				t.Error(err)
			} else if !detached {
				kept = resp.Body
			}
		})
		timeOut()
		for giveUp := time.Now().Add(30 * time.Second); offer(func(context.Context) {}) != "deep"; runtime.GC() {
			if time.Now().After(giveUp) {
				t.Fatalf("detached=%v: no plan runs again", detached)
			}
		}
		<-closed
		runtime.KeepAlive(kept)
		server.Close()
	}
}

func TestARequestThatHasLostItsPlansContextIsNotSentAndFailsThePlan(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("it was sent") }))
	defer server.Close()
	forPlans := &http.Client{Transport: ebbhttp.Store("features", &http.Transport{}).ForPlans()}
	res, _ := ebb.Do(t.Context(), ebbtest.Enhanced(t, "deep", nil), ebb.Request{}, func(context.Context) (string, error) { return "base", nil },
		ebb.Plans[string]{"deep": func(context.Context) (string, error) {
			r, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil)
			if resp, err := forPlans.Do(r); err == nil {
				_ = resp.Body.Close()
			}
			return "deep", nil
		}})
	if res.Value != "base" {
		t.Errorf("got %+v", res)
	}
}

func TestAStoresErrorsAndCutAnswersFailThePlan(t *testing.T) {
	read := startStore(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/cut" {
			w.Header().Set("Content-Length", "1000")
		}
		w.WriteHeader(map[string]int{"/ok": 200, "/cut": 200, "/missing": 404, "/quota": 429, "/down": 503}[r.URL.Path])
	})
	for path, want := range map[string]ebb.Reason{"/ok": "enhanced", "/missing": "enhanced", "/cut": "failed", "/quota": "failed", "/down": "failed"} {
		get := func(ctx context.Context) (string, error) { return read(ctx, path) }
		if res, _ := ebb.Do(t.Context(), ebbtest.Enhanced(t, "deep", nil), ebb.Request{}, get, ebb.Plans[string]{"deep": get}); res.Reason != want || res.Value == "" {
			t.Errorf("%s: got %+v, want %s", path, res, want)
		}
	}
}

func TestAnAbandonedReadKeepsItsOwnConnection(t *testing.T) {
	var slowFrom string
	arrived, answer, abandoned := make(chan struct{}), make(chan struct{}), make(chan string, 1)
	read := startStore(t, func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/slow" {
			slowFrom = r.RemoteAddr
			close(arrived)
			<-answer
		}
	})
	client := ebbtest.Enhanced(t, "deep", nil)
	ctx, abandon := context.WithCancel(t.Context())
	first, _ := ebb.Do(ctx, client, ebb.Request{}, func(ctx context.Context) (string, error) {
		defer abandon()
		<-arrived
		return read(ctx, "/")
	}, ebb.Plans[string]{"deep": func(ctx context.Context) (string, error) {
		addr, err := read(ctx, "/slow")
		abandoned <- addr
		return addr, err
	}})
	close(answer)
	<-abandoned
	get := func(ctx context.Context) (string, error) { return read(ctx, "/") }
	second, _ := ebb.Do(t.Context(), client, ebb.Request{}, get, ebb.Plans[string]{"deep": get})
	if first.Label != ebb.Baseline || first.Value == slowFrom || second.Value != slowFrom {
		t.Errorf("baseline came from %s, the abandoned read from %s, and the next plan's from %s", first.Value, slowFrom, second.Value)
	}
}

func TestAStoresAnswerMustStateItsEnd(t *testing.T) {
	for encoding, want := range map[string]ebb.Reason{"chunked": "enhanced", "identity": "failed"} {
		read := startStore(t, func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Transfer-Encoding", encoding) })
		get := func(ctx context.Context) (string, error) { return read(ctx, "/") }
		if res, _ := ebb.Do(t.Context(), ebbtest.Enhanced(t, "deep", nil), ebb.Request{}, get, ebb.Plans[string]{"deep": get}); res.Reason != want || res.Value == "" {
			t.Errorf("%s: got %+v, want %s", encoding, res, want)
		}
	}
}

func TestAnAbandonedReadThatWaitsForAConnectionIsNeverSent(t *testing.T) {
	var reads atomic.Int32
	arrived, answer, returned := make(chan struct{}), make(chan struct{}), make(chan struct{})
	read := startStore(t, func(http.ResponseWriter, *http.Request) {
		if reads.Add(1) == 1 {
			close(arrived)
			<-answer
		}
	})
	ctx, abandon := context.WithCancel(t.Context())
	defer abandon()
	_, _ = ebb.Do(ctx, ebbtest.Enhanced(t, "deep", nil), ebb.Request{}, func(ctx context.Context) (string, error) {
		<-ctx.Done()
		return "", nil
	}, ebb.Plans[string]{"deep": func(ctx context.Context) (string, error) {
		defer close(returned)
		go func() { _, _ = read(ctx, "/") }()
		<-arrived
		return read(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GetConn: func(string) { abandon() }}), "/")
	}})
	select {
	case <-returned:
	case <-time.After(800 * time.Millisecond): // A read that was sent gets a second.
	}
	close(answer)
	if <-returned; reads.Load() != 1 {
		t.Error("the read was sent after its plan had ended")
	}
}

func TestDetachedWorkGetsAnAnswerThatFailsItsPlan(t *testing.T) {
	for name, c := range map[string]struct {
		answer http.HandlerFunc
		over   int
	}{
		"large":       {func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(make([]byte, 2*ebbhttp.MaxBody)) }, 2 * ebbhttp.MaxBody},
		"unavailable": {func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }, 0},
		"with no end": {func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Transfer-Encoding", "identity") }, 0},
	} {
		read, sizes := startStore(t, c.answer), make(chan int, 2)
		res, _ := ebb.Do(t.Context(), ebbtest.Enhanced(t, "deep", nil), ebb.Request{}, func(context.Context) (string, error) { return "base", nil },
			ebb.Plans[string]{"deep": func(ctx context.Context) (string, error) {
				for range cap(sizes) {
					body, _ := read(context.WithoutCancel(ctx), "/shared")
					sizes <- len(body)
				}
				return "deep", nil
			}})
		if during, after := <-sizes, <-sizes; res.Value != "base" || min(during, after) <= c.over {
			t.Errorf("%s: got %+v, with %d bytes during the plan and %d after it", name, res, during, after)
		}
	}
}

func TestADetachedReadEndsWithItsOwnContext(t *testing.T) {
	for name, limit := range map[string]func(context.Context) (context.Context, context.CancelFunc){
		"a cancellation": context.WithCancel,
		"a timeout": func(ctx context.Context) (context.Context, context.CancelFunc) {
			return context.WithTimeout(ctx, 50*time.Millisecond)
		},
	} {
		ends, got := make(chan context.CancelFunc, 1), make(chan time.Duration, 1)
		read := startStore(t, func(_ http.ResponseWriter, r *http.Request) {
			(<-ends)()
			<-r.Context().Done()
		})
		_, _ = ebb.Do(t.Context(), ebbtest.Enhanced(t, "deep", nil), ebb.Request{}, func(context.Context) (string, error) { return "base", nil },
			ebb.Plans[string]{"deep": func(ctx context.Context) (string, error) {
				own, end := limit(context.WithoutCancel(ctx))
				ends <- end
				defer func(began time.Time) { got <- time.Since(began) }(time.Now())
				return read(own, "/shared")
			}})
		if took := <-got; took >= time.Second {
			t.Errorf("%s ended the read after %v", name, took)
		}
	}
}

func TestPlansReadAnHTTP2StoreOnConnectionsOfTheirOwn(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { _, _ = io.WriteString(w, r.Proto+" "+r.RemoteAddr) }))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	for name, configure := range map[string]func(*http.Transport){
		"by default":  (*http.Transport).CloseIdleConnections,                        // Any use makes a plain transport choose its protocols.
		"by its user": func(tr *http.Transport) { _ = http2.ConfigureTransport(tr) }, //nolint:staticcheck // Users still call it.
	} {
		baseline := &http.Transport{}
		configure(baseline)
		baseline.TLSClientConfig.RootCAs = server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
		store := ebbhttp.Store("features", baseline)
		get := func(ctx context.Context) (string, error) {
			r, _ := http.NewRequestWithContext(ctx, http.MethodGet, server.URL, nil)
			resp, err := ownClient(ctx, store).Do(r)
			if err != nil {
				return "", err
			}
			defer resp.Body.Close()
			body, err := io.ReadAll(resp.Body)
			return string(body), err
		}
		from, _ := get(t.Context())
		res, err := ebb.Do(t.Context(), ebbtest.Enhanced(t, "deep", nil), ebb.Request{}, get, ebb.Plans[string]{"deep": get})
		if err != nil || res.Label != ebb.Enhanced || !strings.HasPrefix(res.Value, "HTTP/2") || res.Value == from {
			t.Errorf("configured %s: got %+v and %v, and baseline read from %s", name, res, err, from)
		}
		store.CloseIdleConnections()
	}
}
