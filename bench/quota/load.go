package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/http"
	"runtime"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/ebbhttp"
	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/ops/server"
)

// The cutoff is long, so that nothing but the gate and the controller holds extra work back.
const config = `
pools: {server: {kind: reserved}}
endpoints: {extra: {cutoff: 100ms, allow_slower_p99: true}}
plans: {more: {uses: {server: 10ms}, mode: live}}
`

// sliceTime is measured once, so that both arms do the same work.
var sliceTime = func() time.Duration {
	best := time.Hour
	for range 200 {
		start := time.Now()
		runtime.KeepAlive(compute())
		best = min(best, time.Since(start))
	}
	return best
}()

type run struct {
	took                   []time.Duration // sorted
	last                   serverStats
	extra                  time.Duration
	collections, throttled int64
}

func (r *run) quantile(q float64) time.Duration { return r.took[int(q*float64(len(r.took)))] }

// measure starts a new cluster and a new server, and loads them.
func (c *compareCmd) measure(extra bool, seed uint64) (r run, err error) {
	quiet := slog.New(slog.DiscardHandler)
	cluster, err := server.Start(server.Config{
		Controller: true, Relay: true, Bootstrap: true, FS: vfs.NewMem(), DataDir: "data", InitialConfig: []byte(config), Logger: quiet,
	})
	if err != nil {
		return r, err
	}
	defer cluster.Close()
	s, err := c.confine(cluster.RelayAddr())
	if err != nil {
		return r, err
	}
	defer s.end()
	client, err := ebb.New(ebb.Config{Relays: []string{cluster.RelayAddr()}, Off: !extra, Logger: quiet})
	if err != nil {
		return r, err
	}
	defer client.Close()

	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	go c.offerExtra(ctx, client)
	var all errgroup.Group
	all.Go(func() (err error) { r.took, err = c.sendBaseline(s.url, seed); return err })
	all.Go(func() error {
		time.Sleep(c.WarmUp)
		if err := r.count(s, -1); err != nil {
			return err
		}
		time.Sleep(c.For)
		return r.count(s, +1)
	})
	err = all.Wait()
	return r, err
}

// count adds the server's counters to the run's, or takes them away.
func (r *run) count(s *confined, sign int64) error {
	resp, err := http.Get(s.url + "/stats")
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if err := json.NewDecoder(resp.Body).Decode(&r.last); err != nil {
		return err
	}
	throttled, err := s.throttled()
	r.throttled += sign * throttled
	r.extra += time.Duration(sign) * (r.last.Gate.ExtraCPU - r.last.Gate.WastedCPU)
	r.collections += sign * r.last.Collections
	return err
}

// sendBaseline makes Poisson arrivals of log-normal size, and times each from when it was due.
func (c *compareCmd) sendBaseline(url string, seed uint64) ([]time.Duration, error) {
	const sigma = 0.5
	var (
		random = rand.New(rand.NewPCG(seed, 0))
		web    = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1024}, Timeout: 10 * time.Second}
		gap    = float64(c.Cost) / (c.Load * c.CPUs)
		due    []time.Duration
	)
	defer web.CloseIdleConnections()
	for at := time.Duration(0); at < c.WarmUp+c.For; at += time.Duration(random.ExpFloat64() * gap) {
		due = append(due, at)
	}
	var calls errgroup.Group
	start, took := time.Now(), make([]time.Duration, len(due))
	for i, at := range due {
		size := math.Exp(sigma*random.NormFloat64()-sigma*sigma/2) * float64(c.Cost) / float64(sliceTime)
		time.Sleep(time.Until(start.Add(at)))
		calls.Go(func() error {
			err := get(context.Background(), web, url, int(size))
			took[i] = time.Since(start) - at
			return err
		})
	}
	err := calls.Wait()
	warm, _ := slices.BinarySearch(due, c.WarmUp)
	return slices.Sorted(slices.Values(took[warm:])), err
}

// offerExtra offers twice the work that the whole quota could do, and at least 200 requests a second.
func (c *compareCmd) offerExtra(ctx context.Context, client *ebb.Client) {
	stage := &http.Client{Transport: ebbhttp.Stage("server")}
	plans := ebb.Plans[bool]{"more": func(ctx context.Context) (bool, error) {
		return true, get(ctx, stage, "http://server", int(extraCost/sliceTime))
	}}
	for wait.Sleep(ctx, time.Duration(rand.ExpFloat64()*float64(extraCost)/max(2*c.CPUs, 2))) {
		go func() {
			_, _ = ebb.Do(ctx, client, ebb.Request{Endpoint: "extra"}, func(context.Context) (bool, error) { return false, nil }, plans)
		}()
	}
}

func get(ctx context.Context, web *http.Client, url string, slices int) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("%s/work?%d", url, slices), nil)
	if err != nil {
		return err
	}
	resp, err := web.Do(req)
	if err != nil {
		return err
	}
	return resp.Body.Close()
}
