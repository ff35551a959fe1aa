package main

import (
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"runtime/debug"
	"strconv"
	"time"

	"github.com/lanternfeed/ebb/ebbhttp"
	"github.com/lanternfeed/ebb/gate"
)

const (
	extraCost = 10 * time.Millisecond
	// A slice is a fixed amount of work, of about 50 µs, so that time lost to others shows as latency.
	sliceSteps, sliceNodes = 20_000, 1_000
)

type serveCmd struct {
	Relay    string `arg:""`
	Workload string `arg:"" help:"As JSON."`
}

type serverStats struct {
	Gate        gate.Stats
	Collections int64
}

type node struct {
	next *node
	_    [7]uint64
}

const nodeBytes = 64

//go:noinline
func list(nodes int) (head *node) {
	for range nodes {
		head = &node{next: head}
	}
	return head
}

//go:noinline
func compute() (x uint64) {
	for range sliceSteps {
		x = x*6364136223846793005 + 1442695040888963407
		x ^= x >> 29
	}
	return x
}

// Run serves until standard input closes, after printing its URL.
func (c *serveCmd) Run() error {
	var w workload
	if err := json.Unmarshal([]byte(c.Workload), &w); err != nil {
		return err
	}
	live := make([]*node, w.LiveMB<<10)
	for i := range live {
		live[i] = list(1 << 10 / nodeBytes)
	}
	defer runtime.KeepAlive(live)
	g, err := gate.New(gate.Config{Pool: "server", NoInterceptors: true, Relays: []string{c.Relay}, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		return err
	}
	defer g.Close()

	work := http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		slices, _ := strconv.Atoi(r.URL.RawQuery)
		allocating := gate.IsExtra(r.Context()) && !w.Computing
		if !gate.IsExtra(r.Context()) {
			list(w.LitterKB << 10 / nodeBytes)
		}
		for i := 0; i < slices && gate.Yield(r.Context()) == nil; i++ {
			if allocating {
				list(sliceNodes)
			} else {
				runtime.KeepAlive(compute())
			}
		}
	})
	ebbhttp.Register(g, work)
	routes := http.NewServeMux()
	routes.Handle("/work", ebbhttp.Middleware(g, work))
	routes.HandleFunc("/stats", func(w http.ResponseWriter, _ *http.Request) {
		var gc debug.GCStats
		debug.ReadGCStats(&gc)
		_ = json.NewEncoder(w).Encode(serverStats{g.Stats(), gc.NumGC})
	})
	fmt.Println(httptest.NewServer(routes).URL)
	_, err = io.Copy(io.Discard, os.Stdin)
	return err
}
