// Bursts measures what extra work costs the baseline of a backend that it shares, behind the proxy.
//
//	go run -C bench ./bursts steady
//	go run -C bench ./bursts bursty
package main

import (
	"context"
	"fmt"
	"log"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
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
	workers, keepFree = 8, 4
	serviceTime       = 20 * time.Millisecond
	baselineRate      = 100 // a second, a quarter of what the backend can do
	callers           = 16
	warmUp, span      = 10 * time.Second, 30 * time.Second

	config = `
pools: {model: {kind: reserved}}
endpoints: {home: {cutoff: 100ms, allow_slower_p99: true}}
plans: {better: {uses: {model: 20ms}, mode: live, users: 100%}}
`
)

// arrivals say how many baseline calls come next, and after how long.
var arrivals = map[string]func(*rand.Rand) (int, time.Duration){
	"steady": func(r *rand.Rand) (int, time.Duration) {
		return 1, time.Duration(r.ExpFloat64() * float64(time.Second) / baselineRate)
	},
	"bursty": func(r *rand.Rand) (int, time.Duration) {
		return workers, time.Duration((0.5 + r.Float64()) * workers * float64(time.Second) / baselineRate)
	},
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() {
	if len(os.Args) != 2 || arrivals[os.Args[1]] == nil {
		log.Fatal("usage: bursts steady|bursty")
	}
	quiet, free := slog.New(slog.DiscardHandler), make(chan struct{}, workers)
	backend := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		free <- struct{}{}
		time.Sleep(serviceTime)
		<-free
	}))
	node := must(server.Start(server.Config{Controller: true, Relay: true, Bootstrap: true, FS: vfs.NewMem(), DataDir: "data", InitialConfig: []byte(config), Logger: quiet}))
	relays := []string{node.RelayAddr()}
	p := must(proxy.New(proxy.Config{
		Gate:    gate.Config{Pool: "model", Relays: relays, Slots: workers, KeepFree: keepFree, Logger: quiet},
		Backend: backend.URL, Baseline: "127.0.0.1:0", Timeout: time.Minute,
	}))
	go p.Run(context.Background())
	client := must(ebb.New(ebb.Config{Relays: relays, Logger: quiet}))
	var enhanced atomic.Int64
	for range callers {
		go demand(client, &enhanced)
	}

	run := func(d time.Duration) time.Duration {
		return baseline("http://"+p.BaselineAddr(), arrivals[os.Args[1]], d)
	}
	run(warmUp)
	enhanced.Store(0)
	with := run(span)
	rate := float64(enhanced.Load()) / span.Seconds()
	client.SetOff(true)
	without := run(span)
	fmt.Printf("baseline's p99: %v with extra work, %v without (%.2f); %.0f enhanced replies a second\n", with, without, float64(with)/float64(without), rate)
}

func demand(client *ebb.Client, enhanced *atomic.Int64) {
	model := &http.Client{Transport: ebbhttp.Stage("model")}
	for {
		res, _ := ebb.Do(context.Background(), client, ebb.Request{Endpoint: "home"},
			func(context.Context) (int64, error) { time.Sleep(2 * serviceTime); return 0, nil },
			ebb.Plans[int64]{"better": func(ctx context.Context) (int64, error) {
				resp, err := model.Do(must(http.NewRequestWithContext(ctx, http.MethodGet, "http://model/", nil)))
				if err != nil {
					return 0, err
				}
				return 1, resp.Body.Close()
			}})
		enhanced.Add(res.Value)
	}
}

// baseline sends the same open-loop traffic each time, and returns its p99.
func baseline(url string, next func(*rand.Rand) (int, time.Duration), d time.Duration) time.Duration {
	var (
		mu    sync.Mutex
		took  []time.Duration
		calls sync.WaitGroup
	)
	client, r := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}, rand.New(rand.NewPCG(1, 2))
	for at, end := time.Now(), time.Now().Add(d); at.Before(end); {
		n, gap := next(r)
		at = at.Add(gap)
		time.Sleep(time.Until(at))
		for range n {
			calls.Go(func() {
				began := time.Now()
				resp, err := client.Get(url)
				if err != nil {
					log.Fatal(err)
				}
				_ = resp.Body.Close()
				mu.Lock()
				defer mu.Unlock()
				took = append(took, time.Since(began))
			})
		}
	}
	calls.Wait()
	slices.Sort(took)
	return took[len(took)*99/100].Round(100 * time.Microsecond)
}
