package e2e_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/internal/base/bubble"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/ops/admin"
	"github.com/lanternfeed/ebb/internal/ops/server"
	"github.com/lanternfeed/ebb/transport"
)

// slowPricing is a cluster of many services, whose turns a test can slow down. Two of them have clients.
type slowPricing struct {
	*testing.T
	config     string
	op         *admin.Client
	gate       *gate.Gate
	slow, well *tenant
	// delay is how long each turn of a service waits before it begins.
	delay atomic.Pointer[func(service string) time.Duration]
}

func startSlowPricing(t *testing.T) *slowPricing {
	c := &slowPricing{T: t, config: "pools: {model: {kind: opportunistic}}\nplans:\n"}
	for i := range 12 {
		c.config += fmt.Sprintf("  plan-%d: {service: team-%d, uses: {model: 1ms}, mode: live}\n", i, i)
	}
	c.slowDown(0)
	s, err := server.Start(server.Config{
		Controller: true, Relay: true, Bootstrap: true, DataDir: t.TempDir(), InitialConfig: []byte(c.config), Logger: silent,
		BeforeTurn: func(service string) {
			select {
			case <-time.After((*c.delay.Load())(service)):
			case <-t.Context().Done():
			}
		},
	})
	check := fatalOnError(t)
	check(nil, err)
	t.Cleanup(func() { _ = s.Close() })
	c.gate, err = gate.New(gate.Config{Pool: "model", Slots: 32, NoInterceptors: true, Relays: []string{s.RelayAddr()}, Logger: silent})
	check(nil, err)
	t.Cleanup(func() { _ = c.gate.Close() })
	c.gate.HandleOpaque(func(context.Context, string, []byte) ([]byte, error) { return nil, nil })
	c.op, err = admin.Dial(transport.Config{}, []string{s.Addr()})
	check(nil, err)
	t.Cleanup(func() { _ = c.op.Close() })
	c.slow, c.well = startTenant(t, s, "team-0", "", "plan-0"), startTenant(t, s, "team-1", "", "plan-1")
	awaitRise(t, "enhanced replies", &c.slow.enhanced, 5)
	awaitRise(t, "enhanced replies", &c.well.enhanced, 5)
	return c
}

func (c *slowPricing) slowDown(by time.Duration, services ...string) {
	c.delay.Store(new(func(service string) time.Duration {
		if slices.Contains(services, service) {
			return by
		}
		return 0
	}))
}

// watch lets time pass, in which the gate and the other service must keep long leases, and extra work.
func (c *slowPricing) watch(d time.Duration) {
	c.Helper()
	enhanced := c.well.enhanced.Load()
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		if left := min(c.well.client.Stats().LeaseLeft, c.gate.Stats().LeaseLeft); left < 2500*time.Millisecond {
			c.Fatalf("a lease that has nothing to do with the slow service has %v left", left)
		}
	}
	if c.well.enhanced.Load() == enhanced {
		c.Fatal("the other service has had no enhanced reply")
	}
}

func TestAServiceWhosePricingHangsLosesOnlyItsOwnTerms(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startSlowPricing(t)
		c.slowDown(time.Hour, "team-0", "")
		c.watch(4700 * time.Millisecond)
		runs := c.slow.runs.Load()
		if c.watch(2 * time.Second); c.slow.client.Stats().LeaseLeft > 0 || c.slow.runs.Load() != runs {
			t.Errorf("under stale terms, its plan has run %d times, and its lease has %v left", c.slow.runs.Load()-runs, c.slow.client.Stats().LeaseLeft)
		}

		status, err := c.op.Status(t.Context())
		if notes := strings.Join(status.GetPolicy().GetNotes(), "\n"); err != nil || !strings.Contains(notes, "team-0: The leader is still working") || strings.Contains(notes, "team-1") {
			t.Errorf("status has the notes %q, and the error %v", notes, err)
		}
		if _, err := c.op.Explain(t.Context(), "plan-0"); err == nil || !strings.Contains(err.Error(), "still working") {
			t.Errorf("explain gives %v", err)
		}

		t.Log("a new configuration starts it afresh")
		c.slowDown(0)
		fatalOnError(t)(c.op.Apply(t.Context(), admin.Author{}, []byte(c.config+"# again\n")))
		c.watch(time.Second)
		awaitRise(t, "enhanced replies", &c.slow.enhanced, 5)
	})
}

// A controller that was short of CPU used to end every lease, once one round of all its pricing took over two seconds.
func TestLeasesHoldHoweverLongAllPricingTakesTogether(t *testing.T) {
	slowtest.Sweep(t)
	bubble.Test(t, func(t *testing.T) {
		c := startSlowPricing(t)
		var others []string
		for i := 2; i < 12; i++ {
			others = append(others, fmt.Sprint("team-", i))
		}
		c.slowDown(3*time.Second, others...)
		time.Sleep(5 * time.Second) // The leader has to find out which are slow.
		c.watch(8 * time.Second)
	})
}

func TestStopsAndLimitsDoNotWaitForPricing(t *testing.T) {
	for _, scope := range []admin.Scope{{}, {Plan: "plan-0"}} {
		bubble.Run(t, fmt.Sprint(scope), func(t *testing.T) {
			c, check := startSlowPricing(t), fatalOnError(t)
			c.slowDown(time.Hour, "team-0")
			time.Sleep(100 * time.Millisecond)
			check(c.op.LimitIn(t.Context(), admin.Author{}, scope, 0.5))
			time.Sleep(800 * time.Millisecond)
			if share := c.gate.Stats().Share; scope.Plan == "" && share > 0.5 {
				t.Errorf("the gate's share is %v", share)
			}
			runs := c.slow.runs.Load()
			if c.watch(time.Second); c.slow.runs.Load() != runs {
				t.Errorf("the plan has run %d times at prices that know nothing of the limit", c.slow.runs.Load()-runs)
			}
			check(c.op.StopIn(t.Context(), admin.Author{}, scope))
			check(c.op.AwaitStopIn(t.Context(), scope, nil))
		})
	}
}
