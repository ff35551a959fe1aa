package e2e_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	health "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/internal/base/bubble"
	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/ops/admin"
	"github.com/lanternfeed/ebb/internal/ops/server"
	"github.com/lanternfeed/ebb/transport"
)

// manyServices is a controller with n services, and in a bubble one core to price them on. Only team-0, which is always quick to price, has a client.
type manyServices struct {
	*testing.T
	config string
	op     *admin.Client
	gate   *gate.Gate
	client *ebb.Client
	// Each turn of team-1 to team-SLOW takes delay, and first computes that many hashes.
	slow, delay, hashes atomic.Int64
	enhanced, stopped   atomic.Int64
}

func startManyServices(t *testing.T, n int) *manyServices {
	slowtest.Sweep(t)
	c, check := &manyServices{T: t, config: "pools: {model: {kind: opportunistic}}\nendpoints: {e: {cutoff: 50ms, allow_slower_p99: true}}\nplans:\n"}, fatalOnError(t)
	for i := range n {
		c.config += fmt.Sprintf("  plan-%d: {service: team-%d, uses: {model: 1ms}, mode: live}\n", i, i)
	}
	s, err := server.Start(server.Config{
		Controller: true, Relay: true, Bootstrap: true, DataDir: t.TempDir(), InitialConfig: []byte(c.config), Logger: silent,
		BeforeTurn: func(service string) {
			if i, _ := strconv.ParseInt(strings.TrimPrefix(service, "team-"), 10, 64); i >= 1 && i <= c.slow.Load() {
				for n := c.hashes.Load(); n > 0 && t.Context().Err() == nil; n-- {
					hash()
				}
				select {
				case <-time.After(time.Duration(c.delay.Load())):
				case <-t.Context().Done():
				}
			}
		},
	})
	check(nil, err)
	t.Cleanup(func() { _ = s.Close() })
	c.gate, err = gate.New(gate.Config{Pool: "model", Slots: 32, NoInterceptors: true, Relays: []string{s.RelayAddr()}, Logger: silent})
	check(nil, err)
	t.Cleanup(func() { _ = c.gate.Close() })
	c.gate.HandleOpaque(func(context.Context, string, []byte) ([]byte, error) { return nil, nil })
	c.op, err = admin.Dial(transport.Config{}, []string{s.Addr()})
	check(nil, err)
	t.Cleanup(func() { _ = c.op.Close() })
	c.client, err = ebb.New(ebb.Config{Relays: []string{s.RelayAddr()}, Service: "team-0", Logger: silent, Script: overloading})
	check(nil, err)
	t.Cleanup(func() { _ = c.client.Close() })
	var load sync.WaitGroup
	t.Cleanup(load.Wait)
	load.Go(func() {
		for t.Context().Err() == nil {
			res, _ := ebb.Do(t.Context(), c.client, ebb.Request{Endpoint: "e"},
				func(context.Context) (bool, error) { time.Sleep(10 * time.Millisecond); return false, nil },
				ebb.Plans[bool]{"plan-0": func(ctx context.Context) (bool, error) {
					_, err := health.NewHealthClient(ebb.Stage(ctx, "model")).Check(ctx, &health.HealthCheckRequest{})
					return true, err
				}})
			if res.Value {
				c.enhanced.Add(1)
			} else if res.Reason == "stopped" {
				c.stopped.Add(1)
			}
		}
	})
	awaitRise(t, "enhanced replies", &c.enhanced, 200)
	return c
}

func (c *manyServices) slowDown(services int, by time.Duration) {
	c.delay.Store(int64(by))
	c.slow.Store(int64(services))
}

func hash() { sha256.Sum256(make([]byte, 32<<10)) }

// watch fails if the quick service goes without a lease, or without extra work for over a second.
func (c *manyServices) watch(d time.Duration) {
	c.Helper()
	if c.suffers(d) {
		c.Fail()
	}
}

func (c *manyServices) suffers(d time.Duration) bool {
	c.Helper()
	const step = 100 * time.Millisecond
	var lapsed, idle time.Duration
	for end := time.Now().Add(d); time.Now().Before(end); {
		before := c.enhanced.Load()
		if time.Sleep(step); c.client.Stats().LeaseLeft == 0 {
			lapsed += step
		}
		if c.enhanced.Load() == before {
			idle += step
		}
	}
	c.Logf("in %v the quick service had no lease for %v, and no enhanced reply for %v", d, lapsed, idle)
	return lapsed > 0 || idle > time.Second
}

// The first case of each test is its control.

func TestAQuickServiceKeepsItsLeaseBesideManyDearOnes(t *testing.T) {
	for _, v := range []struct {
		slow int
		by   time.Duration
	}{{149, 30 * time.Millisecond}, {149, 90 * time.Millisecond}, {100, 300 * time.Millisecond}, {75, time.Hour}} {
		bubble.Run(t, fmt.Sprint(v.slow, "x", v.by), func(t *testing.T) {
			c := startManyServices(t, 150)
			c.slowDown(v.slow, v.by)
			c.watch(12 * time.Second)
			c.watch(12 * time.Second)
		})
	}
}

// Virtual time cannot show this, since computing takes none there.
func TestAQuickServiceIsUnharmedWhenAllOthersFillTheCoresAtOnce(t *testing.T) {
	slowtest.RealTime(t)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	var hashes int64
	for began := time.Now(); time.Since(began) < 90*time.Millisecond; hashes++ {
		hash()
	}
	c := startManyServices(t, 150)
	c.hashes.Store(hashes)
	c.slowDown(149, 0)
	atFirst, later := c.suffers(12*time.Second), c.suffers(12*time.Second)
	knownbug.MayShow(t, atFirst || later, "the quick service lost its lease or its extra work")
}

func TestAQuickServiceKeepsItsLeaseWhenHungOnesAreStartedAfresh(t *testing.T) {
	for _, apply := range []bool{false, true} {
		bubble.Run(t, fmt.Sprint("apply=", apply), func(t *testing.T) {
			c := startManyServices(t, 150)
			c.slowDown(100, time.Hour)
			time.Sleep(12 * time.Second)
			if apply {
				fatalOnError(t)(c.op.Apply(t.Context(), admin.Author{}, []byte(c.config+"# again\n")))
			}
			c.watch(10 * time.Second)
		})
	}
}

// Each change concerns only plan-149, and all but the first raise its limit.
func TestOnePlansLimitStopsNoOtherService(t *testing.T) {
	for _, turn := range []time.Duration{0, 10 * time.Millisecond, 15 * time.Millisecond, 30 * time.Millisecond} {
		bubble.Run(t, turn.String(), func(t *testing.T) {
			c := startManyServices(t, 150)
			c.slowDown(149, turn)
			c.watch(6 * time.Second)
			for _, share := range []float64{0.2, 0.5, 0.8, 0.9, 0.95} {
				fatalOnError(t)(c.op.LimitIn(t.Context(), admin.Author{}, admin.Scope{Plan: "plan-149"}, share))
				time.Sleep(2900 * time.Millisecond)
				if n := c.stopped.Swap(0); n > 0 {
					t.Errorf("after a limit of %v on another service's plan, replies were \"stopped\" for %v", share, time.Duration(n)*10*time.Millisecond)
				}
			}
		})
	}
}

// This one uses pricing_test.go's cluster. A plan's stop in the same state takes under 0.6 s.
func TestANewConfigurationDoesNotWaitForPricing(t *testing.T) {
	for _, turn := range []time.Duration{0, time.Hour} {
		bubble.Run(t, turn.String(), func(t *testing.T) {
			c := startSlowPricing(t)
			c.slowDown(turn, "team-0")
			time.Sleep(100 * time.Millisecond)
			fatalOnError(t)(c.op.Apply(t.Context(), admin.Author{}, []byte(strings.Replace(c.config, "mode: live", "mode: off", 1))))
			time.Sleep(1500 * time.Millisecond)
			served := c.slow.enhanced.Load()
			if time.Sleep(4 * time.Second); c.slow.enhanced.Load() != served {
				t.Errorf("from 1.5 s after it was turned off, the plan was served %d times", c.slow.enhanced.Load()-served)
			}
		})
	}
}

func TestAServiceThatIsRemovedEndsAtOnce(t *testing.T) {
	slowtest.Sweep(t)
	for _, turn := range []time.Duration{0, time.Hour} {
		bubble.Run(t, turn.String(), func(t *testing.T) {
			c := startSlowPricing(t)
			c.slowDown(turn, "team-0")
			time.Sleep(100 * time.Millisecond)
			without := strings.Replace(c.config, "  plan-0: {service: team-0, uses: {model: 1ms}, mode: live}\n", "", 1)
			fatalOnError(t)(c.op.Apply(t.Context(), admin.Author{}, []byte(without)))
			time.Sleep(1500 * time.Millisecond)
			runs := c.slow.runs.Load()
			if c.watch(4 * time.Second); c.slow.runs.Load() != runs {
				t.Errorf("from 1.5 s after it was removed, the plan ran %d times", c.slow.runs.Load()-runs)
			}
		})
	}
}

func TestOnePlansConfigurationStopsNoOtherService(t *testing.T) {
	slowtest.Sweep(t)
	bubble.Test(t, func(t *testing.T) {
		c := startSlowPricing(t)
		c.slowDown(time.Hour, "team-0")
		time.Sleep(100 * time.Millisecond)
		changed := strings.Replace(c.config, "team-5, uses: {model: 1ms}, mode: live", "team-5, uses: {model: 1ms}, mode: off", 1)
		fatalOnError(t)(c.op.Apply(t.Context(), admin.Author{}, []byte(changed)))
		time.Sleep(1500 * time.Millisecond)
		served := c.slow.enhanced.Load()
		if time.Sleep(1500 * time.Millisecond); c.slow.enhanced.Load() == served { // The trial's coin can stop it for a shorter time.
			t.Error("a slow service was stopped for a change to another's plan")
		}
	})
}

func TestAServiceThatHangsDuringAStopHoldsNoGateBack(t *testing.T) {
	for _, turn := range []time.Duration{0, time.Hour} {
		bubble.Run(t, turn.String(), func(t *testing.T) {
			c, check := startManyServices(t, 2), fatalOnError(t)
			time.Sleep(30 * time.Second)
			before := c.gate.Stats().Share
			check(c.op.Stop(t.Context(), admin.Author{}))
			time.Sleep(2 * time.Second)
			c.slowDown(1, turn)
			time.Sleep(time.Second)
			check(c.op.Resume(t.Context(), admin.Author{}))
			time.Sleep(60 * time.Second)
			if share := c.gate.Stats().Share; share < 0.9*before {
				t.Errorf("a minute after the resume the gate's share is %.2f, and it was %.2f", share, before)
			}
		})
	}
}
