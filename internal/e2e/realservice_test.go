package e2e_test

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/internal/base/bubble"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/client/script"
)

// ranker is a model of bench/realservice, with sleeps in place of its hosts. Its times were measured there.
// Extra work is on in alternate seconds, and both halves have the same requests, a window apart.
type ranker struct {
	replicas     int
	sideCall     time.Duration
	deep, splits bool
	// From the middle of the measured time, baseline takes this share of its usual time, unless that is 0.
	fallsTo float64

	leastGain float64
}

const (
	rankerConfig = `
pools: {model: {kind: opportunistic}, retrieval: {kind: reserved}, ranking: {kind: reserved}}
plans:
  heavy: {uses: {model: 15ms}, mode: live}
  deep: {uses: {retrieval: 8ms, ranking: 8ms}, mode: live}`
	rankerRate, rankerWarm, rankerEnd, rankerWindow = 120, 20, 80, 5
)

// line is a fixed time and one for each unit of size, in milliseconds.
type line struct{ fixed, perUnit float64 }

var retrievalTakes, rankingTakes, heavyTakes = line{0.35, 0.8}, line{0.7, 1.5}, line{2.9, 8.4}

func (l line) of(size, luck float64) time.Duration { return ms((l.fixed + l.perUnit*size) * luck) }

func ms(n float64) time.Duration { return time.Duration(n * 1e6) }

// oneCore runs baseline's calls in turn, and extra work in the time between them.
type oneCore struct {
	mu     sync.Mutex
	freeAt time.Time
	given  time.Duration
}

func (c *oneCore) run(takes time.Duration) {
	c.mu.Lock()
	wait := max(time.Until(c.freeAt), 0) + takes
	c.freeAt, c.given = time.Now().Add(wait), c.given+takes
	c.mu.Unlock()
	time.Sleep(wait)
}

func (c *oneCore) runWhenIdle(takes time.Duration) {
	used := func() time.Duration {
		c.mu.Lock()
		defer c.mu.Unlock()
		return c.given - max(time.Until(c.freeAt), 0)
	}
	for takes > 100*time.Microsecond {
		before := used()
		time.Sleep(takes)
		takes = used() - before
	}
}

type feedRequest struct {
	second                   int
	size, luck, side, beyond float64
	// These are filled in.
	took   time.Duration
	gain   float64
	cutoff time.Duration
	ending string
}

// on says that extra work is on, as it is when a fall and its window begin.
func (r *feedRequest) on() bool { return r.second%2 == 0 }

type barredKey struct{}

func (m ranker) run(t *testing.T) (requests []*feedRequest) {
	s := startServer(t, rankerConfig)
	var retrieval, ranking oneCore
	startGate := func(pool string, run func(time.Duration)) {
		g, err := gate.New(gate.Config{Pool: pool, NoInterceptors: true, Slots: 1, Relays: []string{s.RelayAddr()}, Logger: silent})
		fatalOnError(t)(nil, err)
		t.Cleanup(func() { _ = g.Close() })
		g.HandleOpaque(func(_ context.Context, _ string, call []byte) ([]byte, error) {
			var r health.HealthCheckRequest
			fatalOnError(t)(nil, proto.Unmarshal(call, &r))
			takes, err := time.ParseDuration(r.Service)
			run(takes)
			return nil, err
		})
	}
	for range m.replicas {
		startGate("model", time.Sleep)
	}
	if m.deep {
		startGate("retrieval", retrieval.runWhenIdle)
		startGate("ranking", ranking.runWhenIdle)
	}
	barred := script.Script{Barred: func(ctx context.Context) bool { return ctx.Value(barredKey{}) == true }}
	client, err := ebb.New(ebb.Config{Relays: []string{s.RelayAddr()}, Logger: silent, Script: barred})
	fatalOnError(t)(nil, err)
	t.Cleanup(func() { _ = client.Close() })

	seed, _ := strconv.ParseUint(cmp.Or(os.Getenv("EBB_TEST_SEED"), "1"), 10, 64)
	var serving sync.WaitGroup
	start, noise := time.Now(), rand.New(rand.NewPCG(seed, 0))
	for second := range rankerEnd {
		random := rand.New(rand.NewPCG(seed, uint64(1+second/(2*rankerWindow)*rankerWindow+second%rankerWindow)))
		for into := random.ExpFloat64() / rankerRate; into < 1; into += random.ExpFloat64() / rankerRate {
			time.Sleep(time.Until(start.Add(ms(1e3 * (float64(second) + into)))))
			r := &feedRequest{
				second: second, size: min(max(math.Exp(0.65*random.NormFloat64()-0.2), 0.25), 4), side: math.Exp(random.NormFloat64() / 2),
				luck: math.Exp(0.08 * noise.NormFloat64()), beyond: 0.2 + noise.Float64() + 0.3*noise.ExpFloat64(),
			}
			outcome := 4 + 0.7*noise.NormFloat64()
			if second >= rankerWarm {
				requests = append(requests, r)
			}
			serving.Go(func() {
				if token := m.serve(t, client, r, &retrieval, &ranking); token != "" {
					_ = client.Record(t.Context(), token, outcome+r.gain)
				}
			})
		}
	}
	serving.Wait()
	return requests
}

func (m ranker) serve(t *testing.T, client *ebb.Client, r *feedRequest, retrieval, ranking *oneCore) (token string) {
	call := func(ctx context.Context, stage string, takes time.Duration) error {
		_, err := health.NewHealthClient(ebb.Stage(ctx, stage)).Check(ctx, &health.HealthCheckRequest{Service: takes.String()})
		return err
	}
	var candidates ebb.Shared[bool]
	plans := ebb.Plans[float64]{"heavy": func(ctx context.Context) (float64, error) {
		if _, err := candidates.Wait(ctx); err != nil {
			return 0, err
		}
		_, err := ebb.Split(ctx, map[bool]int{false: 1, true: 4}[m.splits], func(ctx context.Context, _, parts int) (any, error) {
			return nil, call(ctx, "model", heavyTakes.of(r.size/float64(parts), r.luck))
		})
		return 0.32, err
	}}
	if m.deep {
		plans["deep"] = func(ctx context.Context) (float64, error) {
			if err := call(ctx, "retrieval", retrievalTakes.of(3*r.size, r.luck)); err != nil {
				return 0, err
			}
			return 0.26, call(ctx, "ranking", rankingTakes.of(3*r.size, r.luck))
		}
	}
	start, pace := time.Now(), r.luck
	if m.fallsTo > 0 && r.second >= (rankerWarm+rankerEnd)/2 {
		pace *= m.fallsTo
	}
	res, err := ebb.Do(context.WithValue(t.Context(), barredKey{}, !r.on()), client, ebb.Request{Size: r.size},
		func(context.Context) (float64, error) {
			retrieval.run(retrievalTakes.of(r.size, pace))
			candidates.Publish(true)
			ranking.run(rankingTakes.of(r.size, pace))
			time.Sleep(time.Until(start.Add(time.Duration(float64(m.sideCall) * r.side))))
			return 0, nil
		}, plans)
	if err != nil {
		t.Error(err)
	}
	r.took, r.gain, r.cutoff, r.ending = time.Since(start)+ms(r.beyond), res.Value, res.Explanation.Cutoff, res.Plan+" "+string(res.Reason)
	return res.Token
}

// overLimit counts the requests with extra work, and those of them that took over 1.1 times the p99 of those without.
func overLimit(requests []*feedRequest) (all, over float64, p99 time.Duration) {
	var off []time.Duration
	for _, r := range requests {
		if !r.on() {
			off = append(off, r.took)
		}
	}
	slices.Sort(off)
	p99 = off[len(off)*99/100]
	for _, r := range requests {
		if !r.on() {
			continue
		}
		if all++; r.took > p99+p99/10 {
			over++
		}
	}
	return all, over, p99
}

func (m ranker) check(t *testing.T) {
	requests := m.run(t)
	all, over, p99 := overLimit(requests)
	var gain, cutoff, worst float64
	endings, windows := map[string]float64{}, map[int][]*feedRequest{}
	for _, r := range requests {
		window := r.second / (2 * rankerWindow)
		if windows[window] = append(windows[window], r); r.on() {
			gain, cutoff = gain+r.gain/all, cutoff+r.cutoff.Seconds()*1e3/all
			endings[r.ending] += 100 / all
		}
	}
	for window, own := range windows {
		n, over, _ := overLimit(own)
		if worst = max(worst, over/n); over > n/100+3*math.Sqrt(n/100) {
			t.Errorf("%v of %v requests were over the limit in window %d", over, n, window)
		}
	}
	var ended string
	for _, ending := range slices.Sorted(maps.Keys(endings)) {
		ended += fmt.Sprintf(", %s %.1f%%", ending, endings[ending])
	}
	t.Logf("gain %.4f; cutoff %.2f ms; p99 %.1f ms; %.2f%% over the limit, and %.1f%% at worst%s", gain, cutoff, p99.Seconds()*1e3, 100*over/all, 100*worst, ended)
	if gain < m.leastGain {
		t.Errorf("the gain is %.3f; want at least %.3f", gain, m.leastGain)
	}
}

func TestAModelOfTheRealService(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	for name, m := range map[string]ranker{
		"tight":   {replicas: 2, leastGain: 0.065},
		"split":   {replicas: 2, splits: true, leastGain: 0.115},
		"roomy":   {replicas: 1, sideCall: 20 * time.Millisecond, deep: true, leastGain: 0.22},
		"falling": {replicas: 2, fallsTo: 0.7, leastGain: 0.025},
		"halving": {replicas: 2, fallsTo: 0.5, leastGain: 0.02},
	} {
		bubble.Run(t, name, m.check)
	}
}
