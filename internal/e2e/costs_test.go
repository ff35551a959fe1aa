package e2e_test

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/internal/base/bubble"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
)

// costly is a service with a cutoff of 20 ms and replicas to spare, whose calls take the time that their kind says.
type costly struct {
	ms     func(size float64, r *rand.Rand) float64
	stated string
	// slowUntil is how long into the traffic every call takes ten times as long.
	slowUntil time.Duration
	// rate is 50 requests a second by default.
	rate float64
	// With heeds, a call stops when it is canceled. Otherwise it runs on, as behind a proxy.
	heeds, splits, sharded, noSize bool
	// mostLate bounds the share of requests whose plan is begun in vain.
	mostLate float64
}

// firstCutoff is how many requests it takes before any has a plan.
const firstCutoff = 220

// run returns the share of the requests that had time for their plans that got them, and the share of all that were late.
// It counts from 10 s after the first plan, or the end of a slow spell.
func (c costly) run(t *testing.T) (served, late float64) {
	s := startServer(t, fmt.Sprintf(`
pools: {model: {kind: opportunistic, sharded: %t}}
endpoints: {home: {cutoff: 20ms, allow_slower_p99: true}}
plans: {better: {uses: {model: %s}, mode: live}}`, c.sharded, c.stated))
	shard := map[bool]string{true: "a"}[c.sharded]
	for range 6 {
		g, err := gate.New(gate.Config{Pool: "model", Shard: shard, NoInterceptors: true, Slots: 1, Relays: []string{s.RelayAddr()}, Logger: silent})
		fatalOnError(t)(nil, err)
		t.Cleanup(func() { _ = g.Close() })
		g.HandleOpaque(c.handle)
	}
	client, err := ebb.New(ebb.Config{Relays: []string{s.RelayAddr()}, Logger: silent})
	fatalOnError(t)(nil, err)
	t.Cleanup(func() { _ = client.Close() })

	var mu sync.Mutex
	var requests sync.WaitGroup
	var all, hadTime float64
	random, start, rate := rand.New(rand.NewPCG(1, 2)), time.Now(), cmp.Or(c.rate, 50)
	from := max(time.Duration(firstCutoff/rate*1e9), c.slowUntil) + 10*time.Second
	for at := time.Duration(0); at < from+time.Duration(400/rate*1e9); at = time.Since(start) {
		size := min(math.Exp(0.65*random.NormFloat64()), 4)
		takes := time.Duration(c.ms(size, random) * 1e6)
		if at < c.slowUntil {
			takes *= 10
		}
		request := ebb.Request{Endpoint: "home", Size: size, Shard: shard}
		if c.noSize {
			request.Size = 0
		}
		requests.Go(func() {
			reason := c.request(t, client, request, takes)
			if mu.Lock(); at >= from && reason != "holdout" && reason != "throttled" { // Coins decide those, and no cost.
				if all++; reason == "late" {
					late++
				}
				if takes < 17*time.Millisecond || c.splits && takes < 40*time.Millisecond {
					if hadTime++; reason == "enhanced" {
						served++
					}
				}
			}
			mu.Unlock()
		})
		time.Sleep(time.Duration(random.ExpFloat64() / rate * 1e9))
	}
	if requests.Wait(); all < 100 {
		t.Errorf("coins left only %v of about 400 requests", all)
	}
	return served / hadTime, late / all
}

func (c costly) request(t *testing.T, client *ebb.Client, r ebb.Request, takes time.Duration) ebb.Reason {
	most := map[bool]int{false: 1, true: 4}[c.splits]
	res, err := ebb.Do(t.Context(), client, r,
		func(context.Context) (string, error) {
			time.Sleep(5 * time.Millisecond)
			return "base", nil
		},
		ebb.Plans[string]{"better": func(ctx context.Context) (string, error) {
			_, err := ebb.Split(ctx, most, func(ctx context.Context, _, parts int) (any, error) {
				return health.NewHealthClient(ebb.Stage(ctx, "model")).Check(ctx, &health.HealthCheckRequest{Service: (takes / time.Duration(parts)).String()})
			})
			return "more", err
		}})
	if err != nil {
		t.Error(err)
	}
	return res.Reason
}

func (c costly) handle(ctx context.Context, _ string, call []byte) ([]byte, error) {
	var r health.HealthCheckRequest
	if err := proto.Unmarshal(call, &r); err != nil {
		return nil, err
	}
	takes, err := time.ParseDuration(r.Service)
	if !c.heeds {
		ctx = context.WithoutCancel(ctx)
	}
	select {
	case <-time.After(takes):
		return nil, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestPlansThatHaveTimeAreServedWhateverTheirCost(t *testing.T) {
	t.Parallel()
	jittered := func(ms func(size float64) float64) func(float64, *rand.Rand) float64 {
		return func(size float64, r *rand.Rand) float64 { return ms(size) * math.Exp(0.1*r.NormFloat64()) }
	}
	line := jittered(func(size float64) float64 { return 6 + 6*size })
	flat := jittered(func(float64) float64 { return 13 })
	square := jittered(func(size float64) float64 { return 1 + 8*size*size })
	heavyTail := func(_ float64, r *rand.Rand) float64 { return 5 / math.Pow(r.Float64(), 1/1.3) }
	twoModes := func(_ float64, r *rand.Rand) float64 { return []float64{4, 4, 70}[r.IntN(3)] }
	for name, c := range map[string]costly{
		"a fixed part":                      {ms: line, stated: "12ms", mostLate: 0.1},
		"flat":                              {ms: flat, stated: "13ms", mostLate: 0.01},
		"a square":                          {ms: square, stated: "8ms", mostLate: 0.1},
		"a square, cut short":               {ms: square, stated: "8ms", heeds: true, mostLate: 0.17},
		"a heavy tail":                      {ms: heavyTail, stated: "10ms", mostLate: 0.25},
		"two modes":                         {ms: twoModes, stated: "26ms", mostLate: 0.4},
		"two modes, cut short":              {ms: twoModes, stated: "26ms", heeds: true, mostLate: 0.4},
		"no size":                           {ms: line, stated: "12ms", noSize: true, mostLate: 0.2},
		"thin traffic":                      {ms: line, stated: "120ms", rate: 5, mostLate: 0.15},
		"stated too high":                   {ms: flat, stated: "130ms", noSize: true, mostLate: 0.01},
		"stated too high, on a shard":       {ms: flat, stated: "130ms", noSize: true, sharded: true, mostLate: 0.01},
		"stated too low":                    {ms: square, stated: "800us", heeds: true, mostLate: 0.17},
		"stated too low for it to be split": {ms: jittered(func(float64) float64 { return 30 }), stated: "3ms", noSize: true, heeds: true, splits: true, rate: 25, mostLate: 0.1},
		"after a slow spell":                {ms: flat, stated: "13ms", slowUntil: 12 * time.Second, mostLate: 0.01},
	} {
		t.Run(name, func(t *testing.T) {
			if name != "a fixed part" && name != "stated too high" {
				slowtest.Sweep(t)
			}
			bubble.Test(t, func(t *testing.T) {
				if served, late := c.run(t); served < 0.9 || late > c.mostLate {
					t.Errorf("%.1f%% of those that had time were served, and %.1f%% of all were late", 100*served, 100*late)
				}
			})
		})
	}
}
