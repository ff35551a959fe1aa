//go:build linux

package main

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/transport"
)

// BenchmarkTakeoverUnderATightCap kills and pauses each of two relays in turn, and reports the longest time with no
// extra work. It fails if any second has more than the cap. EBB_BENCH_SERVER may name another build for the servers.
func BenchmarkTakeoverUnderATightCap(b *testing.B) {
	for _, perSecond := range []int{4, 20} {
		b.Run(fmt.Sprint(perSecond), func(b *testing.B) {
			start := func(args ...string) *process { return spawnEbb(b, args...) }
			if program := os.Getenv("EBB_BENCH_SERVER"); program != "" {
				start = func(args ...string) *process { return spawn(b, nil, program, args...) }
			}
			config := strings.NewReplacer("100000/s", fmt.Sprint(perSecond, "/s"), "500ms", "100ms").Replace(modelConfig)
			controller, addrs := freeAddr(), []string{freeAddr(), freeAddr()}
			start("server", "--role", "controller", "--bootstrap", "--listen", controller, "--controllers", controller, "--data", b.TempDir(), "--http", freeAddr(), "--config", writeFile(b, "ebb.yaml", config))
			relay := func(addr string) *process {
				return start("server", "--role", "relay", "--controllers", controller, "--relay-listen", addr, "--http", freeAddr())
			}
			relays := []*process{relay(addrs[0]), relay(addrs[1])}
			startReplica(b, transport.Config{}, addrs...)
			var mu sync.Mutex
			var began, ended []time.Time
			note := func(times *[]time.Time) { mu.Lock(); *times = append(*times, time.Now()); mu.Unlock() }
			front := startService(b, transport.Config{}, func(ctx context.Context) (err error) {
				note(&began)
				if err = callOverHTTP(ctx); err == nil {
					note(&ended)
				}
				return err
			}, addrs...)
			awaitMore(b, "enhanced replies", &front.enhanced, 8*int64(perSecond))
			from := time.Now()
			var faults []time.Time
			for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
				for i, addr := range addrs {
					must(0, relays[i].cmd.Process.Signal(signal))
					faults = append(faults, time.Now())
					time.Sleep(8 * time.Second)
					relays[i].end(syscall.SIGKILL)
					relays[i] = relay(addr)
					time.Sleep(8 * time.Second)
				}
			}
			mu.Lock()
			defer mu.Unlock()
			for i := range began[perSecond:] {
				if span := began[i+perSecond].Sub(began[i]); span < time.Second {
					b.Errorf("%d plans began within %v", perSecond+1, span)
				}
			}
			ended = slices.DeleteFunc(ended, from.After)
			// Prices thin the attempts at random, so a tiny cap has long gaps with no fault too.
			longest := map[bool]time.Duration{}
			for i, at := range ended[1:] {
				since, faulty := ended[i], false
				for _, fault := range faults {
					if at.After(fault) && since.Sub(fault) < 8*time.Second {
						since, faulty = slices.MaxFunc([]time.Time{since, fault}, time.Time.Compare), true
					}
				}
				longest[faulty] = max(longest[faulty], at.Sub(since))
			}
			b.ReportMetric(longest[true].Seconds(), "gap-after-fault-s")
			b.ReportMetric(longest[false].Seconds(), "gap-otherwise-s")
			b.ReportMetric(float64(len(ended))/time.Since(from).Seconds()/float64(perSecond), "cap-used")
		})
	}
}

func TestInARollingUpgradeOldGatesAndClientsRunCappedPlansThroughEitherRelay(t *testing.T) {
	previous := previousVersion(t)
	for name, programs := range map[string][2]string{"an old relay": {"", previous}, "an old leader": {previous, ""}, "new servers": {}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			all := newMachines(t, 2)
			leader, relay := all[:1], all[1:]
			all[0].program, all[1].program = programs[0], programs[1]
			leader.start("--bootstrap", "--config", writeFile(t, "ebb.yaml", modelConfig))
			relay.start("--role", "relay", "--controllers", leader.list())
			var calls, requests atomic.Int64
			backend := func(n *atomic.Int64) string {
				s := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
					if r.URL.Path == "/predict" {
						n.Add(1)
					}
				}))
				t.Cleanup(s.Close)
				return s.URL
			}
			front := freeAddr()
			spawn(t, nil, previous, "proxy", "--pool", "model", "--backend", backend(&calls), "--slots", "4", "--relay", relay[0].relay, "--listen", freeAddr(), "--http", freeAddr())
			spawn(t, nil, previous, "front", "--listen", front, "--backend", backend(&requests), "--route", "GET /predict plan=better pool=model endpoint=home", "--relay", relay[0].relay, "--http", freeAddr())
			go func() {
				for ; t.Context().Err() == nil; time.Sleep(5 * time.Millisecond) {
					fetch(http.DefaultClient, http.MethodGet, "http://"+front+"/predict", nil)
				}
			}()
			awaitMore(t, "extra work", &calls, 20)
			awaitMore(t, "requests, for longer than a record lasts unrepeated", &requests, 1400)
			awaitMore(t, "more extra work", &calls, 20)
			leader.operate("Confirmed at every gate (1)", "stop", "--wait")
			before := calls.Load()
			if awaitMore(t, "requests", &requests, 200); calls.Load() != before {
				t.Errorf("%d calls ran after a confirmed stop", calls.Load()-before)
			}
		})
	}
}
