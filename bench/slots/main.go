// Slots compares two proxies in front of a model server that ignores cancellation: Ebb's, which
// holds a slot until the backend answers, and the usual one, which frees it when the caller gives up.
//
//	go run -C bench ./slots hold
//	go run -C bench ./slots release
package main

import (
	"context"
	"fmt"
	"log"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/ebbhttp"
	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/internal/host/proxy"
	"github.com/lanternfeed/ebb/internal/ops/server"
)

const (
	workers     = 4
	serviceTime = 15 * time.Millisecond
	callers     = 24
	warmUp      = 10 * time.Second
	// Each round is a pause of the backend, as for garbage collection, and the time after it.
	pause, round, rounds = time.Second, 5 * time.Second, 4

	config = `
pools: {model: {kind: opportunistic}}
plans: {better: {version: v1, uses: {model: 15ms}, mode: live, users: 100%}}
`
)

// backend serves its queue in order, whoever is still waiting.
type backend struct {
	free    chan struct{}
	running sync.RWMutex // locked during a pause

	mu              sync.Mutex
	queued, deepest int
}

func (b *backend) ServeHTTP(http.ResponseWriter, *http.Request) {
	b.count(+1)
	defer b.count(-1)
	b.free <- struct{}{}
	defer func() { <-b.free }()
	b.running.RLock()
	defer b.running.RUnlock()
	time.Sleep(serviceTime)
}

func (b *backend) count(change int) (deepest int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.queued += change
	b.deepest = max(b.deepest, b.queued)
	return b.deepest
}

func main() {
	if len(os.Args) != 2 || os.Args[1] != "hold" && os.Args[1] != "release" {
		log.Fatal("usage: slots hold|release")
	}
	quiet := slog.New(slog.DiscardHandler)
	node := must(server.Start(server.Config{
		Controller: true, Relay: true, Bootstrap: true, FS: vfs.NewMem(), DataDir: "data", InitialConfig: []byte(config), Logger: quiet,
	}))
	model := &backend{free: make(chan struct{}, workers)}
	modelURL := httptest.NewServer(model).URL
	cfg := gate.Config{Pool: "model", Slots: workers, Relays: []string{node.RelayAddr()}, Logger: quiet}
	if os.Args[1] == "hold" {
		go must(proxy.New(proxy.Config{Gate: cfg, Backend: modelURL, Timeout: time.Minute})).Run(context.Background())
	} else {
		cancelling := httputil.NewSingleHostReverseProxy(must(url.Parse(modelURL)))
		cancelling.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
		ebbhttp.Register(must(gate.New(cfg)), cancelling)
	}

	client := must(ebb.New(ebb.Config{Relays: cfg.Relays, Logger: quiet}))
	var enhanced atomic.Int64
	for range callers {
		go func() {
			for {
				req := ebb.Request{Endpoint: "home", User: fmt.Sprint(rand.Int())}
				if res, _ := ebb.Do(context.Background(), client, req, baseline, ebb.Plans[bool]{"better": better}); res.Value {
					enhanced.Add(1)
				}
			}
		}()
	}
	time.Sleep(warmUp)
	enhanced.Store(0)
	for range rounds {
		model.running.Lock()
		time.Sleep(pause)
		model.running.Unlock()
		time.Sleep(round - pause)
	}
	fmt.Printf("%s: %.0f enhanced/s, and at most %d calls in a backend of %d workers\n",
		os.Args[1], float64(enhanced.Load())/(rounds*round).Seconds(), model.count(0), workers)
}

func baseline(context.Context) (bool, error) {
	time.Sleep(40*time.Millisecond + rand.N(20*time.Millisecond))
	return false, nil
}

func better(ctx context.Context) (bool, error) {
	resp, err := ebbhttp.Stage("model").RoundTrip(must(http.NewRequestWithContext(ctx, http.MethodPost, "http://model/", nil)))
	if err != nil {
		return false, err
	}
	return true, resp.Body.Close()
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}
