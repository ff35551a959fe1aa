//go:build linux

package main

import (
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/ebbhttp"
	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/value/token"
)

const suiteCutoff = 300 * time.Millisecond

// scripts has the ending that each script must come to, and its value if it is enhanced. U stands for the user.
var scripts = map[string]struct{ reason, value string }{
	"grpc": {"enhanced", "model:U"}, "http": {"enhanced", "/a%2Fb?c=d:U"}, "deep": {"enhanced", "model:U"},
	"split": {"enhanced", "0wide:U+1wide:U"}, "shards": {"enhanced", "aindexa:U+bindexb:U"}, "first,second": {"enhanced", "after model:U"},
	"late": {"late", ""}, "halfway": {"late", ""}, "failed": {"failed", ""}, "partial": {"failed", ""}, "unawaited": {"failed", ""}, "impatient": {"failed", ""},
	"refused": {"refused", "narrow:U"}, "broken": {"error", ""}, "feed": {"enhanced", "patchy:U"},
}

func suiteConfig() string {
	config := "pools:\n  features: {kind: store, max_delay: 50ms}\n  here: {kind: local}\n"
	for _, pool := range []string{"model", "web", "wide", "slow", "flaky", "patchy", "narrow", "index", "booked"} {
		config += fmt.Sprintf("  %s: {kind: opportunistic, sharded: %v}\n", pool, pool == "index" || pool == "booked")
	}
	config += "plans:\n  shards: {mode: live, stages: [{name: index, pool: index, cost: 1ms, fan_out: all}]}\n"
	for plan, uses := range map[string]string{
		"grpc": "model: 1ms", "broken": "model: 1ms", "failed": "model: 1ms", "second": "model: 1ms", "http": "web: 1ms", "feed": "patchy: 24ms", "split": "wide: 20ms",
		"deep": "features: 1ms, here: 1ms, model: 1ms", "late": "slow: 1ms", "halfway": "model: 1ms, slow: 1ms", "unawaited": "slow: 1ms", "impatient": "wide: 10ms", "partial": "flaky: 1ms", "refused": "narrow: 120ms", "first": "booked: 120ms",
	} {
		config += fmt.Sprintf("  %s: {mode: live, uses: {%s}}\n", plan, uses)
	}
	config += "endpoints:\n"
	for script := range scripts {
		config += fmt.Sprintf("  %q: {cutoff: %v, allow_slower_p99: true}\n", script, suiteCutoff)
	}
	return config
}

// suite is a cluster, and the clients that are tested on it at the same time.
type suite struct {
	*testing.T
	grace         time.Duration // how long after suiteCutoff a reply may leave
	at            serverAddrs
	drivers       map[string]driver
	users, tokens atomic.Int64
	onCall        atomic.Pointer[func()] // runs before a gate answers
}

// ask makes a request, and checks what must hold for every one.
func (s *suite) ask(client, script, kind string) driven {
	user := fmt.Sprintf("%s%d:5000:0", kind, s.users.Add(1))
	got := s.drivers[client](script, user)
	got.value = strings.ReplaceAll(got.value, user, "U")
	right := []string{"base:U"}
	switch {
	case script == "broken":
		right = []string{""}
	case got.label == "enhanced" && got.plan == "first":
		right = []string{"bookedc:U"}
	case got.label == "enhanced" && got.plan == "second":
		right = []string{"model:U", "after model:U"}
	case got.label == "enhanced" && got.plan == script:
		right = []string{scripts[script].value}
	}
	if !slices.Contains(right, got.value) || (got.label == "enhanced") != (got.reason == "enhanced") || got.took > suiteCutoff+s.grace {
		s.Errorf("%s, %s: %+v", client, script, got)
	}
	if e := got.why; got.label == "enhanced" && (got.version != "v7" || !strings.HasPrefix(e.Hosts, "127.0.0.1:") || script == "shards" && strings.Count(e.Hosts, ",") != 1 ||
		e.Chance <= 0 || e.Chance > 1 || e.Cutoff <= e.Queued || e.Cutoff > suiteCutoff || e.Baseline < 5*time.Millisecond || e.Baseline+e.Held > got.took) {
		s.Errorf("%s, %s is wrongly explained: %+v", client, script, got)
	}
	if got.token != "" {
		s.tokens.Add(1)
	}
	return got
}

// await makes bursts of requests until one is as wanted.
func (s *suite) await(client, script string, wanted func(driven) bool) {
	seen, bursts := map[string]int{}, 0
	for deadline, found := time.Now().Add(patience), false; !found && !s.Failed(); time.Sleep(50 * time.Millisecond) {
		// Prices keep most requests from a full gate. A rare burst that is worth far more passes them, and is refused.
		kind := "plain"
		if bursts++; bursts%20 == 0 {
			kind = "prized"
		}
		replies := make(chan driven, 4)
		for range cap(replies) {
			go func() { replies <- s.ask(client, script, kind) }()
		}
		for range cap(replies) {
			got := <-replies
			seen[got.reason]++
			found = found || wanted(got)
		}
		if time.Now().After(deadline) {
			s.Errorf("%s, %s: gave up after %v", client, script, seen)
		}
	}
	s.Log(client, script, seen)
}

func because(reasons ...string) func(driven) bool {
	return func(got driven) bool { return slices.Contains(reasons, got.reason) }
}

// each runs a step for every client at once.
func (s *suite) each(what string, step func(client string)) {
	began := time.Now()
	var clients sync.WaitGroup
	for client := range s.drivers {
		clients.Go(func() { step(client) })
	}
	if clients.Wait(); s.Failed() {
		s.Fatal("failed at: ", what)
	}
	s.Logf("%s: %v", what, time.Since(began).Round(time.Millisecond))
}

func (s *suite) allCome(what, reason string) {
	s.each(what, func(client string) { s.await(client, "grpc", because(reason)) })
}

func (s *suite) noneEnhanced(what string) {
	s.each(what, func(client string) {
		for range 20 {
			if got := s.ask(client, "grpc", "plain"); got.plan != "" {
				s.Errorf("%s: %+v", client, got)
			}
		}
	})
}

// startGate starts one that answers with its name and the request, after some time. With none, its handler fails.
func (s *suite) startGate(pool, shard string, takes time.Duration) *gate.Gate {
	slots := cmp.Or(map[string]int{"narrow": 1, "booked": 1}[pool], 64)
	g := must(gate.New(gate.Config{Pool: pool, NoInterceptors: true, Shard: shard, Slots: slots, Version: "v7", Relays: []string{s.at.Relay}, Logger: quiet}))
	s.Cleanup(func() { g.Close() })
	if pool == "web" {
		ebbhttp.Register(g, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			fmt.Fprintf(w, "%s:%s", r.URL.RequestURI(), must(io.ReadAll(r.Body)))
		}))
		return g
	}
	var calls atomic.Int64
	g.HandleOpaque(func(ctx context.Context, _ string, request []byte) ([]byte, error) {
		if hook := s.onCall.Load(); hook != nil {
			(*hook)()
		}
		if giveUp, impatient := giveUps.LoadAndDelete(string(request)); impatient {
			giveUp.(context.CancelFunc)()
			ctx = context.WithoutCancel(ctx)
		}
		if takes == 0 || pool == "patchy" && calls.Add(1)%50 == 1 || !wait.Sleep(ctx, takes) {
			return nil, errors.New("no answer")
		}
		return fmt.Appendf(nil, "%s%s:%s", pool, shard, request), nil
	})
	return g
}

// awaitRecords waits until the ledger has an outcome for every token, which says whether its reply was enhanced.
func (s *suite) awaitRecords() {
	eventually(s, "every outcome", func() bool {
		rows := must(csv.NewReader(strings.NewReader(expect(s, 0, "", "ledger", "export", "-", "--server", s.at.Server))).ReadAll())
		outcome, delivered := slices.Index(rows[0], "outcome"), slices.Index(rows[0], "delivered")
		rows = slices.DeleteFunc(rows[1:], func(row []string) bool { return row[outcome] == "" })
		for _, row := range rows {
			if strings.HasPrefix(row[outcome], "1") != (row[delivered] == "true") {
				s.Fatalf("a token does not say what was served: %v", row)
			}
		}
		return int64(len(rows)) == s.tokens.Load()
	})
}

// TestEveryClientConforms is the conformance suite. A new client needs only a driver: see programDriver.
func TestEveryClientConforms(t *testing.T) {
	slowtest.Alone(t)
	// A client that waited for a frozen agent, or for a plan that never ends, would take for ever.
	conform(t, 10*time.Second)
}

func TestEveryClientKeepsItsCutoff(t *testing.T) {
	slowtest.RealTime(t)
	conform(t, 300*time.Millisecond)
}

func conform(t *testing.T, grace time.Duration) {
	s, agentAddr := &suite{T: t, grace: grace, at: serverAddrs{Server: freeAddr(), Relay: freeAddr()}}, freeAddr()
	serverArgs := []string{"server", "--role", "controller,ledger", "--bootstrap", "--config", writeFile(t, "ebb.yaml", suiteConfig()), "--data", t.TempDir(),
		"--listen", s.at.Server, "--http", freeAddr()}
	server := spawnEbb(t, serverArgs...)
	spawnEbb(t, "server", "--role", "relay", "--controllers", s.at.Server, "--ledgers", s.at.Server, "--listen", freeAddr(), "--relay-listen", s.at.Relay, "--http", freeAddr())
	agentArgs := []string{"agent", "--max-held", "4096", "--relay", s.at.Relay, "--listen", agentAddr, "--http", freeAddr()}
	agent := spawnPausable(t, agentArgs...)
	s.drivers = startDrivers(t, s.at.Relay, func() string { return agentAddr })
	for client := range s.drivers { // A cold first request is checked as any other, and waits for its driver's start.
		s.ask(client, "grpc", "cold")
	}
	const ms = time.Millisecond
	model := s.startGate("model", "", ms)
	s.startGate("web", "", ms)
	s.startGate("wide", "", 10*ms)
	s.startGate("slow", "", time.Hour)
	s.startGate("patchy", "", ms)
	s.startGate("flaky", "", 0)
	s.startGate("narrow", "", 120*ms)
	s.startGate("booked", "c", 120*ms)
	s.startGate("index", "a", ms)
	s.startGate("index", "b", ms)

	s.each("each kind of plan", func(client string) {
		var all sync.WaitGroup
		for script, want := range scripts {
			all.Go(func() {
				s.await(client, script, func(got driven) bool {
					return got.reason == want.reason && (got.label != "enhanced" || got.value == want.value) && (script != "halfway" || got.why.Hosts != "")
				})
			})
		}
		all.Wait()
	})

	model.Close()
	s.allCome("a reclaim", "no_capacity")
	s.startGate("model", "", ms)
	s.allCome("a new replica", "enhanced")

	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		s.onCall.Store(new(sync.OnceFunc(func() { time.Sleep(20 * ms); signalAll(signal, agent) }))) // It finds replies that are held.
		s.each("an agent that is "+signal.String(), func(client string) {
			if client != "go" {
				s.await(client, "grpc", func(got driven) bool { return got.reason == "no_agent" && got.took < suiteCutoff/2 })
			}
		})
		if s.onCall.Store(nil); signal == syscall.SIGSTOP {
			signalAll(syscall.SIGCONT, agent)
		} else {
			agent.wait()
			spawnEbb(t, agentArgs...)
		}
		s.allCome("the agent's return", "enhanced")
	}

	expect(t, 0, "", "stop", "--wait", "--reason", "test", "--server", s.at.Server)
	s.allCome("a stop", "stopped")
	s.noneEnhanced("after the stop")
	expect(t, 0, "", "resume", "--server", s.at.Server)
	s.allCome("its end", "enhanced")

	server.end(syscall.SIGKILL)
	decayed := time.Now().Add(5 * time.Second)
	s.each("a lost controller", func(client string) { s.await(client, "deep", func(driven) bool { return time.Now().After(decayed) }) })
	s.noneEnhanced("after the lease")
	spawnEbb(t, serverArgs...)
	s.allCome("the controller's return", "enhanced")
	s.awaitRecords()
	s.postForeignToken(agentAddr)
}

// postForeignToken checks that the agent passes the ledger's refusal on, and does not hold the batch until its timeout of 10 s.
func (s *suite) postForeignToken(agent string) {
	foreign := token.NewSigner([]byte("the key of some other cluster...")).Issue(token.Assignment{Issued: time.Now().Unix(), SampleRate: 1}, "u")
	batch := fmt.Sprintf(`{"outcomes": [{"token": %q, "outcome": 1}]}`, foreign)
	reply, err := (&http.Client{Timeout: 8 * time.Second}).Post("http://"+agent+"/v1/outcomes", "application/json", strings.NewReader(batch))
	if err != nil {
		s.Fatal(err)
	}
	defer reply.Body.Close()
	if body := string(must(io.ReadAll(reply.Body))); !strings.Contains(body, token.ErrForeign.Error()) {
		s.Errorf("a foreign token gets %s", body)
	}
}
