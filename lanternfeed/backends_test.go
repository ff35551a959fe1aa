package lanternfeed

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pb "github.com/lanternfeed/ebb/lanternfeed/proto/lanternfeed/v1"
	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

const ms = time.Millisecond

func TestPlansAreExactOnEveryBackend(t *testing.T) {
	for backends, featureCalls := range map[Backends]int{
		{FanOut: true}: 4, {FeatureHosts: HiddenStore}: 2, {FeatureHosts: HiddenStore, FanOut: true}: 4,
		{FeatureHosts: Store}: 4, {FeatureHosts: Store, FanOut: true}: 8,
	} {
		strategy, sizes := &direct{parts: 2}, []int{0, 64}
		if backends.FeatureHosts == Gated {
			sizes = append(sizes, 4096) // That takes a deep part two calls.
		}
		f := startShardedFleet(t, HostConfig{}, FrontendConfig{Costs: cheapCosts(), Backends: backends, Strategy: strategy}, 2)
		for strategy.plan = ranking.Heavy; strategy.plan < ranking.NumPlans; strategy.plan++ {
			for _, bytes := range sizes {
				f.extra = nil
				r := ranking.Request{ID: 5, User: 9, Size: 1.4, CandidateBytes: bytes}
				reply, err := f.Rank(t.Context(), Request{Request: r})
				if err != nil || reply.Ranking != ranking.Rank(r, strategy.plan) {
					t.Errorf("%+v, %v, %d bytes: got %+v, %v", backends, strategy.plan, bytes, reply, err)
				}
				calls := slices.DeleteFunc(f.extra, func(w ExtraWork) bool { return w.Stage != Feature })
				if strategy.plan.IsDeep() && len(calls) != featureCalls {
					t.Errorf("%+v, %v: %d feature calls, want %d", backends, strategy.plan, len(calls), featureCalls)
				}
			}
		}
	}
}

func TestCallsCarryTheirCandidatesBytes(t *testing.T) {
	f := startFleet(t, HostConfig{}, FrontendConfig{Costs: cheapCosts(), Strategy: &direct{plan: ranking.Heavy, parts: 1}})
	r := ranking.Request{ID: 1, Size: 1, CandidateBytes: 256}
	_, err := f.Rank(t.Context(), Request{Request: r})
	if must(t, err); f.extra[0].Bytes < 500*256 || f.extra[0].Bytes > 500*257 {
		t.Errorf("a call of 500 candidates took %d bytes", f.extra[0].Bytes)
	}
	candidates := ranking.AppendCandidates(nil, r.ID, r.Base())
	for _, spoiled := range []int{0, 1234, 500*248 - 1} {
		features, embeddings := ranking.AppendFeatures(nil, r.User, candidates), ranking.AppendEmbeddings(nil, candidates, 256)
		embeddings[spoiled]++
		features.Blend(embeddings)
		var got ranking.Ranking
		if got.Score(ranking.LightModel, r.User, candidates, features); got.Digest() == ranking.Rank(r, ranking.Baseline).Digest() {
			t.Errorf("the ranking does not depend on byte %d", spoiled)
		}
	}
}

func TestAShardsOtherHostIsTriedFirst(t *testing.T) {
	f := startShardedFleet(t, HostConfig{}, FrontendConfig{Costs: cheapCosts()}, 2)
	f.features[2].SetMisreply(InstantError, 1)
	for id := range uint64(10) {
		var tried []string
		r := Request{Request: ranking.Request{ID: id, Size: 1}, Shard: 1, FirstHost: func(Stage, int) int { return 0 }, OnCall: func(c Call) { tried = append(tried, c.Addr) }}
		if must(t, f.ReadFeatures(t.Context(), r, time.Microsecond)); !slices.Equal(tried, []string{f.features[2].Addr(), f.features[3].Addr()}) {
			t.Errorf("request %d tried %v", id, tried)
		}
	}
}

// timedCalls sends a timed host a call of 2 ms at each time, and gives each up at once. It returns when each started and ended, and its CPU.
func timedCalls(t *testing.T, cfg HostConfig, neighbor Neighbor, arrivals ...time.Duration) (log []string) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		log = make([]string, len(arrivals))
		cfg.Timed, cfg.Costs[ranking.Heavy][Heavy] = true, 2*ms
		cfg.OnExtra = func(w ExtraWork) {
			log[w.Request] = fmt.Sprint(w.Start.Sub(start), "-", time.Since(start), " ", w.CPU.Round(time.Microsecond))
		}
		h := &Host{Faults: newFaults(0), cores: newCores(cfg.Cores), cfg: cfg}
		if h.SetNeighbor(neighbor); cfg.Batch.Max > 0 {
			h.startBatcher(t.Context())
		}
		abandoned, cancel := context.WithCancel(t.Context())
		cancel()
		var calls sync.WaitGroup
		for id, at := range arrivals {
			time.Sleep(at - time.Since(start))
			calls.Go(func() {
				_, _ = service{host: h}.Score(abandoned, &pb.ScoreRequest{Job: &pb.Job{Request: uint64(id), Plan: uint32(ranking.Heavy), Size: 1}, Heavy: true})
			})
			synctest.Wait()
		}
		calls.Wait()
	})
	return log
}

func TestServersWithoutGates(t *testing.T) {
	everyOther := func(_ int, at time.Time) (bool, time.Duration) {
		return at.UnixMilli()%2 == 0, ms - time.Duration(at.Nanosecond())%ms
	}
	batch := Batch{Max: 2, Fixed: 6 * ms, Wait: 3 * ms}
	for _, c := range []struct {
		name     string
		cfg      HostConfig
		neighbor Neighbor
		want     []string
	}{
		{"store", HostConfig{Cores: 1, Store: true}, noNeighbor, []string{"0s-2ms 2ms", "2ms-4ms 2ms", "4ms-6ms 2ms", "30ms-32ms 2ms"}},
		{"store with a neighbor", HostConfig{Cores: 1, Store: true}, everyOther, []string{"0s-4ms 2ms", "4ms-8ms 2ms", "8ms-12ms 2ms", "30ms-34ms 2ms"}},
		{"batches", HostConfig{Cores: 1, Batch: batch}, noNeighbor, []string{"1ms-11ms 5ms", "1ms-11ms 5ms", "11ms-19ms 8ms", "33ms-41ms 8ms"}},
		{"batches on two cores", HostConfig{Cores: 2, Batch: batch}, noNeighbor, []string{"1ms-11ms 5ms", "1ms-11ms 5ms", "5ms-13ms 8ms", "33ms-41ms 8ms"}},
	} {
		if got := timedCalls(t, c.cfg, c.neighbor, 0, ms, 2*ms, 30*ms); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %q, want %q", c.name, got, c.want)
		}
	}
}

func TestAStorePollsWhileItBurns(t *testing.T) {
	polls := 0
	h := &Host{Faults: newFaults(0), cores: newCores(1), cfg: HostConfig{Store: true, Poll: func() { polls++ }}}
	_, err := service{host: h}.Features(t.Context(), &pb.FeaturesRequest{Job: &pb.Job{Size: 1, CostNs: uint64(20 * slice)}})
	if must(t, err); polls < 18 || polls > 20 { // A slice overruns by less than gap.
		t.Errorf("a call of 20 slices polled %d times", polls)
	}
}
