//go:build linux

// Command twoservices runs a real server and two services that share nothing else, on the public SDK and gate.
// "home", in cell a, has a plan and replicas. "reports", in cell b, has no plan, and has trouble for 8 s.
// It exits 1 if home's coverage in the 30 s from then is under 0.9 of what it was, and 2 if the run shows nothing.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	wp "google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/gate"
)

var (
	bin     = flag.String("ebb", "ebb", "the program to test")
	port    = flag.Int("port", 25200, "the first of five ports")
	trouble = flag.String("trouble", "none", "none, slow, fails or squeezed")
	core    = flag.String("core", "0", "the core of cell b's reserved host and its neighbor")
	part    = flag.String("part", "", "set only for child processes")
)

const config = `
pools: {ranker: {kind: opportunistic}, reporting: {kind: reserved}}
plans: {heavy: {mode: live, uses: {ranker: 13ms}}}
`

func must[T any](v T, err error) T {
	if err != nil {
		fmt.Println(err)
		os.Exit(2)
	}
	return v
}

func at(i int) string { return fmt.Sprint("127.0.0.1:", *port+i) }

func start(args ...string) (stop func()) {
	c := exec.Command(args[0], args[1:]...)
	c.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(0, c.Start())
	return func() { _, _ = c.Process.Kill(), c.Wait() }
}

func pace(rate float64, do func()) {
	for next := time.Now(); ; {
		go do()
		next = next.Add(time.Duration(1e9 / rate))
		time.Sleep(time.Until(next))
	}
}

func burn(d time.Duration) {
	cpu := func() int64 {
		var r syscall.Rusage
		must(0, syscall.Getrusage(0, &r))
		return r.Utime.Nano() + r.Stime.Nano()
	}
	for end := cpu() + int64(d); cpu() < end; {
	}
}

func wait(ms, sigma float64) {
	time.Sleep(time.Duration(ms * 1e6 * math.Exp(sigma*rand.NormFloat64())))
}

func main() { flag.Parse(); slog.SetDefault(slog.New(slog.DiscardHandler)); os.Exit(run()) }

func run() int {
	relays := []string{at(1)}
	switch *part {
	case "host": // 75% busy with baseline.
		g, calls := must(gate.New(gate.Config{Pool: "reporting", NoInterceptors: true, Cell: "b", Relays: relays, Listen: at(4)})), make(chan gate.Call, 1e4)
		go pace(250, func() { calls <- g.Baseline() })
		for c := range calls {
			burn(3 * time.Millisecond)
			c.End()
		}
	case "neighbor": // 20% of the core.
		pace(100, func() { burn(2 * time.Millisecond) })
	}
	dir := must(os.MkdirTemp("", "twoservices"))
	defer os.RemoveAll(dir)
	must(0, os.WriteFile(dir+"/c.yaml", []byte(config), 0o600))
	defer start(*bin, "server", "--bootstrap", "--config="+dir+"/c.yaml", "--data="+dir+"/d", "--listen="+at(0), "--relay-listen="+at(1), "--http="+at(2))()
	child := func(part string) func() {
		return start("taskset", "-c", *core, os.Args[0], "-part", part, "-port", strconv.Itoa(*port))
	}
	if *trouble == "squeezed" {
		defer child("host")()
	}
	must(gate.New(gate.Config{Pool: "ranker", NoInterceptors: true, Cell: "a", Relays: relays, Listen: at(3), Slots: 8})).HandleOpaque(func(_ context.Context, _ string, in []byte) ([]byte, error) {
		time.Sleep(13 * time.Millisecond)
		return in, nil
	})
	var all, enhanced atomic.Int64
	var spell atomic.Bool
	home, reports := must(ebb.New(ebb.Config{Relays: relays, Cell: "a"})), must(ebb.New(ebb.Config{Relays: relays, Cell: "b"}))
	go pace(1000, func() {
		res, _ := ebb.Do(context.Background(), home, ebb.Request{Endpoint: "home", User: strconv.Itoa(rand.Int())},
			func(context.Context) (int, error) { wait(22, 0.45); return 0, nil },
			ebb.Plans[int]{"heavy": func(ctx context.Context) (int, error) {
				return 1, ebb.Stage(ctx, "ranker").Invoke(ctx, "/rank/Rank", wp.String("x"), &wp.StringValue{})
			}})
		if all.Add(1); res.Label == ebb.Enhanced {
			enhanced.Add(1)
		}
	})
	go pace(30, func() {
		_, _ = ebb.Do(context.Background(), reports, ebb.Request{Endpoint: "reports"}, func(context.Context) (int, error) {
			if wait(30, 0.3); spell.Load() && *trouble == "slow" {
				wait(120, 0.3)
			} else if spell.Load() && *trouble == "fails" {
				return 0, errors.New("its own database is down")
			}
			return 0, nil
		}, nil)
	})
	watch := func(seconds int) (mean float64) {
		for range seconds / 2 {
			time.Sleep(2 * time.Second)
			share := float64(enhanced.Swap(0)) / float64(all.Swap(0))
			mean += share * 2 / float64(seconds)
			fmt.Printf("%.2f ", share)
		}
		return mean
	}
	fmt.Print(*trouble, ": home's coverage each 2 s: ")
	for i := 0; i < 45 && watch(2) < 0.5; i++ { // The safe start.
	}
	watch(20) // Its trial ends.
	before, stop := watch(6), func() {}
	if spell.Store(true); *trouble == "squeezed" {
		stop = child("neighbor")
	}
	fmt.Print("[ ")
	during := watch(8)
	spell.Store(false)
	stop()
	fmt.Print("] ")
	why, _ := exec.Command(*bin, "explain", "--plan=heavy", "--server="+at(0)).CombinedOutput()
	after := (8*during + 22*watch(22)) / 30
	fmt.Printf("\nbefore %.3f, in the next 30 s %.3f\n%s", before, after, why)
	switch {
	case before < 0.45:
		return 2
	case after < 0.9*before:
		return 1
	}
	return 0
}
