package main

import (
	"context"
	"fmt"
	"log"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/ebbhttp"
	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/ops/admin"
	"github.com/lanternfeed/ebb/transport"
)

// size describes a cluster. Each plan has a sharded pool of its own, and each gate a shard of its own.
type size struct {
	name                                       string
	plans, endpoints, segments, gates, changes int
	callers, tokens, batch                     int
}

var (
	small = size{"small", 1, 1, 1, 1, 1, 16, 5, 1}
	large = size{"large", 16, 64, 128, 1024, 10_000, 256, 100_000, 10_000}
)

func (s size) config() string {
	var text strings.Builder
	section := func(name string, n int, entry string) {
		text.WriteString(name + ":\n")
		for i := range n {
			text.WriteString("  " + strings.ReplaceAll(entry, "#", fmt.Sprint(i)) + "\n")
		}
	}
	section("pools", s.plans, "pool#: {kind: reserved, sharded: true}")
	section("plans", s.plans, "plan#: {mode: live, uses: {pool#: 1ms}}")
	section("endpoints", s.endpoints, "endpoint#: {max_added_wait: 15ms}")
	section("segments", s.segments, "segment#: {max_coverage: 90%}")
	return text.String()
}

func (s *site) makeHistory() {
	cluster := must(admin.Dial(transport.Config{}, []string{s.Server}))
	defer cluster.Close()
	s.run("config show", 0, "")
	for range s.changes {
		must(cluster.Limit(context.Background(), admin.Author{}, 1))
	}
}

// load starts the gates and the traffic, and returns once each plan has had time to run.
func (s *site) load() (tokens []string, stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	quiet, relays := slog.New(slog.DiscardHandler), []string{s.Relay}
	var running sync.WaitGroup
	for i := range s.gates {
		g := must(gate.New(gate.Config{Pool: fmt.Sprint("pool", i%s.plans), Shard: fmt.Sprint(i / s.plans), Relays: relays, Logger: quiet}))
		ebbhttp.Register(g, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
		running.Go(func() { <-ctx.Done(); g.Close() })
	}
	client := must(ebb.New(ebb.Config{Relays: relays, Logger: quiet}))
	plans := ebb.Plans[bool]{}
	for i := range s.plans {
		stage := &http.Client{Transport: ebbhttp.Stage(fmt.Sprint("pool", i))}
		plans[fmt.Sprint("plan", i)] = func(ctx context.Context) (bool, error) {
			resp, err := stage.Do(must(http.NewRequestWithContext(ctx, http.MethodGet, "http://pool/", nil)))
			if err != nil {
				return false, err
			}
			return true, resp.Body.Close()
		}
	}
	issued := make(chan string, s.tokens)
	for range s.callers {
		running.Go(func() {
			for ctx.Err() == nil {
				res, _ := ebb.Do(ctx, client, s.request(), func(ctx context.Context) (bool, error) { return !wait.Sleep(ctx, 30*time.Millisecond), nil }, plans)
				if res.Token != "" && len(issued) < s.tokens {
					select {
					case issued <- res.Token:
					default:
					}
				}
			}
		})
	}
	time.Sleep(10 * time.Second)
	for tooLong := time.After(time.Minute); len(tokens) < s.tokens; {
		select {
		case token := <-issued:
			tokens = append(tokens, token)
		case <-tooLong:
			s.run("status", 0, "every token")
			log.Panicf("only %d tokens were issued", len(tokens))
		}
	}
	return tokens, func() { cancel(); running.Wait(); client.Close() }
}

func (s size) request() ebb.Request {
	return ebb.Request{
		Endpoint: fmt.Sprint("endpoint", rand.N(s.endpoints)), Segment: fmt.Sprint("segment", rand.N(s.segments)),
		Shard: fmt.Sprint(rand.N(s.gates / s.plans)), User: fmt.Sprint(rand.N(1_000_000)),
		Hints: []ebb.Hint{{Plan: fmt.Sprint("plan", rand.N(s.plans)), Value: 1 + rand.Float64()}},
	}
}
