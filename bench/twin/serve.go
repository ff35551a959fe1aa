//go:build linux

package main

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"runtime"
	"strconv"
	"time"

	"github.com/lanternfeed/ebb/ebbhttp"
	"github.com/lanternfeed/ebb/gate"
)

// plainPath is served as if the server had no gate.
const plainPath = "/plain"

type serveCmd struct {
	Addr  string `arg:""`
	Work  string `default:"burn"`
	Queue bool   `help:"Make baseline's calls wait their turn in order of arrival."`
	Gate  bool   `help:"Link a gate. Without this, the server knows nothing of Ebb."`
}

func (c *serveCmd) Run() error {
	step, err := stepper(c.Work)
	if err != nil {
		return err
	}
	split := func(steps int, do func(int)) { do(steps) }
	if spin, pooled := map[string]time.Duration{"pool": 0, "spin": 20 * time.Millisecond}[c.Work]; pooled {
		split = newPool(runtime.GOMAXPROCS(0), spin).split
	}
	turns := make(chan struct{}, runtime.GOMAXPROCS(0))
	handler := func(yield func(context.Context) error) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			if c.Queue && !gate.IsExtra(r.Context()) {
				turns <- struct{}{}
				defer func() { <-turns }()
			}
			began := time.Now()
			steps, _ := strconv.Atoi(r.FormValue("steps"))
			split(steps, func(left int) {
				for ; left > 0 && yield(r.Context()) == nil; left -= sliceSteps {
					step(min(left, sliceSteps))
				}
			})
			fmt.Fprint(w, steps, began.UnixNano(), time.Now().UnixNano())
		}
	}
	mux, plain := http.NewServeMux(), handler(func(context.Context) error { return nil })
	mux.Handle(plainPath, plain)
	if !c.Gate {
		mux.Handle("/", plain)
		return http.ListenAndServe(c.Addr, mux)
	}
	g, err := gate.New(gate.Config{Pool: "model", Relays: []string{os.Getenv("EBB_RELAYS")}})
	if err != nil {
		return err
	}
	ebbhttp.Register(g, handler(gate.Yield))
	mux.Handle("/", ebbhttp.Middleware(g, handler(gate.Yield)))
	return http.ListenAndServe(c.Addr, mux)
}
