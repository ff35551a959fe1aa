//go:build linux

package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/ebbhttp"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
)

// A driver makes one request with a client. The script names the endpoint and the plans, which are those
// of goDriver. It records an outcome of 1 for an enhanced reply, and 0 for any other.
type driver func(script, user string) driven

// load is how long a request's baseline takes, and what its plan sends. Its user is "NAME:MICROSECONDS:PADDING".
type load struct {
	takes   time.Duration
	message []byte
}

func loadOf(user string) load {
	f := strings.Split(user, ":")
	return load{must(time.ParseDuration(f[1] + "us")), []byte(user + strings.Repeat(" ", must(strconv.Atoi(f[2]))))}
}

// driven is a reply. Its reason is "error" if baseline failed.
type driven struct {
	took                                       time.Duration
	label, reason, plan, token, value, version string
	why                                        ebb.Explanation
}

// startDrivers asks for an agent's address for each driver that needs one.
func startDrivers(t testing.TB, relay string, agent func() string) map[string]driver {
	drivers := map[string]driver{"go": goDriver(t, relay)}
	for _, style := range []string{"threads", "asyncio"} {
		drivers[style] = programDriver(t, clientEnv(t, agent()), needProgram(t, "python3"), "-B", "../../clients/python/tests/conformance.py", style)
	}
	java := javaProgram(t, "Conformance")
	drivers["java"] = programDriver(t, clientEnv(t, agent()), java[0], java[1:]...)
	return drivers
}

func clientEnv(t testing.TB, agent string) []string {
	return []string{"EBB_AGENT=" + agent, "EBB_SPOOL=" + t.TempDir(), "XDG_STATE_HOME=" + t.TempDir(), "PYTHONPATH=../../clients/python/src"}
}

// javaProgram compiles the Java client, and returns the command that runs one of its test classes.
func javaProgram(t testing.TB, class string) []string {
	classes := t.TempDir()
	sources := must(filepath.Glob("../../clients/java/src/*/java/io/github/lanternfeed/ebb/*.java"))
	if said, err := exec.Command(needProgram(t, "javac"), append(sources, "-d", classes)...).CombinedOutput(); err != nil {
		t.Fatalf("javac: %v: %s", err, said)
	}
	return []string{needProgram(t, "java"), "-cp", classes, "io.github.lanternfeed.ebb." + class}
}

func goDriver(t testing.TB, relay string) driver {
	client := must(ebb.New(ebb.Config{Relays: []string{relay}, Logger: quiet}))
	t.Cleanup(func() { client.Close() })
	return func(script, user string) driven {
		request, offered, all := ebb.Request{Endpoint: script, User: user, Shard: "c", Shards: []string{"a", "b"}}, ebb.Plans[string]{}, goPlans(user)
		for name := range strings.SplitSeq(script, ",") {
			offered[name] = all[name]
		}
		if strings.HasPrefix(user, "prized") {
			request.Hints = []ebb.Hint{{Plan: "first", Value: 500}, {Plan: "second", Value: 400}, {Plan: "refused", Value: 500}, {Plan: "deep", Value: 500}}
		}
		began := time.Now()
		res, err := ebb.Do(context.Background(), client, request, func(context.Context) (string, error) {
			if time.Sleep(loadOf(user).takes); script == "broken" {
				return "", errors.New("broken")
			}
			return "base:" + user, nil
		}, offered)
		if err != nil {
			return driven{took: time.Since(began), reason: "error"}
		}
		go func() { _ = client.Record(t.Context(), res.Token, map[ebb.Label]float64{ebb.Enhanced: 1}[res.Label]) }() // The ledger is checked.
		return driven{time.Since(began), string(res.Label), string(res.Reason), res.Plan, res.Token, res.Value, res.Version, res.Explanation}
	}
}

// giveUps has, by user, how a Go plan stops waiting for its call. The gate does that for it, and then answers with success.
var giveUps sync.Map

func goPlans(user string) ebb.Plans[string] {
	call := func(ctx context.Context, prefix any, stage string) (string, error) {
		var reply []byte
		err := ebb.Stage(ctx, stage).Invoke(ctx, scorePath, new(loadOf(user).message), &reply, grpc.ForceCodec(lanewire.RawCodec("proto")))
		return fmt.Sprint(prefix, string(reply)), err
	}
	calling := func(stage string) func(context.Context) (string, error) {
		return func(ctx context.Context) (string, error) { return call(ctx, "", stage) }
	}
	joined := func(parts []string, err error) (string, error) { return strings.Join(parts, "+"), err }
	var began atomic.Int32
	return ebb.Plans[string]{
		"grpc": calling("model"), "broken": calling("model"), "late": calling("slow"), "refused": calling("narrow"),
		"http": func(ctx context.Context) (string, error) {
			resp, err := ebbhttp.Stage("web").RoundTrip(must(http.NewRequestWithContext(ctx, http.MethodPost, "http://web/a%2Fb?c=d", strings.NewReader(user))))
			if err != nil {
				return "", err
			}
			defer resp.Body.Close()
			return string(must(io.ReadAll(resp.Body))), nil
		},
		"split": func(ctx context.Context) (string, error) {
			return joined(ebb.Split(ctx, 2, func(ctx context.Context, part, _ int) (string, error) { return call(ctx, part, "wide") }))
		},
		"shards": func(ctx context.Context) (string, error) {
			return joined(ebb.FanOut(ctx, func(ctx context.Context, shard string) (string, error) { return call(ctx, shard, "index") }))
		},
		"deep": func(ctx context.Context) (string, error) {
			_, _ = ebb.Read(ctx, "features", func(context.Context) (int, error) { time.Sleep(time.Millisecond); return 0, nil })
			_, _ = ebb.Local(ctx, "here", func(ctx context.Context) (int, error) { return 0, ebb.Yield(ctx) })
			return call(ctx, "", "model")
		},
		"feed": func(ctx context.Context) (string, error) {
			scores := make([]string, 24)
			var calls sync.WaitGroup
			for i := range scores {
				calls.Go(func() { scores[i], _ = call(ctx, "", "patchy") })
			}
			calls.Wait()
			return strings.Join(slices.Compact(scores), "+"), nil
		},
		"failed":  func(context.Context) (string, error) { return "", errors.New("failed") },
		"partial": func(ctx context.Context) (string, error) { _, _ = call(ctx, "", "flaky"); return "partial", nil },
		"unawaited": func(ctx context.Context) (string, error) {
			go func() { _, _ = call(ctx, "", "slow") }()
			time.Sleep(50 * time.Millisecond)
			return "partial", nil
		},
		"impatient": func(ctx context.Context) (string, error) {
			brief, stop := context.WithCancel(ctx)
			giveUps.Store(user, stop)
			_, _ = call(brief, "", "wide")
			time.Sleep(100 * time.Millisecond)
			return "partial", nil
		},
		"halfway": func(ctx context.Context) (string, error) {
			answer, _ := call(ctx, "", "model")
			return call(ctx, answer, "slow")
		},
		"first": func(ctx context.Context) (string, error) { began.Add(1); return call(ctx, "", "booked") },
		"second": func(ctx context.Context) (string, error) {
			answer, err := call(ctx, "", "model")
			return strings.Repeat("after ", int(began.Load())) + answer, err
		},
	}
}

// programDriver runs a driver in another language. That reads lines of "SCRIPT USER", and serves them all at once.
// For each it writes a line with the user, the fields of driven and the token's key, separated by tabs, with times in nanoseconds.
func programDriver(t testing.TB, env []string, program string, args ...string) driver {
	cmd := exec.Command(program, args...)
	requests := must(cmd.StdinPipe())
	replies, written := io.Pipe()
	t.Cleanup(func() { replies.Close() })
	cmd.Stdout = written
	p := spawnCmd(t, env, cmd)
	var waiting sync.Map
	go func() {
		for lines := bufio.NewReader(replies); ; {
			line, err := lines.ReadString('\n')
			if err != nil { // The test's end can cut a line short.
				return
			}
			f := strings.Split(strings.TrimSuffix(line, "\n"), "\t")
			reply, _ := waiting.LoadAndDelete(f[0])
			if key, err := ebb.TokenKey(f[5]); key != f[14] || err != nil {
				t.Errorf("%s gives a token the key %q, want %q: %v", program, f[14], key, err)
			}
			ns := func(i int) time.Duration { return must(time.ParseDuration(f[i] + "ns")) }
			why := ebb.Explanation{Cutoff: ns(8), Baseline: ns(9), Held: ns(10), Queued: ns(11), Hosts: f[12], Chance: must(strconv.ParseFloat(f[13], 64))}
			reply.(chan driven) <- driven{ns(1), f[2], f[3], f[4], f[5], f[6], f[7], why}
		}
	}()
	return func(script, user string) driven {
		reply := make(chan driven, 1)
		waiting.Store(user, reply)
		fmt.Fprintln(requests, script, user)
		select {
		case got := <-reply:
			return got
		case <-p.ended:
			return driven{value: "the driver has ended"}
		case <-time.After(patience):
			return driven{took: patience}
		}
	}
}
