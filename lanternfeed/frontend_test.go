package lanternfeed

import (
	"fmt"
	"math"
	"strings"
	"sync"
	"testing"

	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

func TestBaseline(t *testing.T) {
	for name, tc := range map[string]struct {
		host  HostConfig
		front FrontendConfig
	}{
		"lanes":        {},
		"grpc":         {front: FrontendConfig{Wire: Wire{GRPC: true}}},
		"timed":        {host: HostConfig{Timed: true, Cores: 2}},
		"least loaded": {front: FrontendConfig{LeastLoaded: true}},
		"no client":    {front: FrontendConfig{Strategy: WithEbb(nil)}},
	} {
		t.Run(name, func(t *testing.T) {
			tc.front.Costs = cheapCosts()
			f := startFleet(t, tc.host, tc.front)
			var requests sync.WaitGroup
			for id := range uint64(20) {
				requests.Go(func() { f.mustRank(t, id, ranking.Baseline) })
			}
			requests.Wait()
			if len(f.extra) > 0 {
				t.Errorf("baseline was reported as extra work: %+v", f.extra)
			}
		})
	}
}

func TestPlansAreExactHoweverSplit(t *testing.T) {
	everyStage := cheapCosts()
	for plan := ranking.Heavy; plan < ranking.NumPlans; plan++ {
		everyStage[plan] = everyStage[ranking.Baseline]
		everyStage[plan][Heavy] = everyStage[plan][Light]
	}
	for name, costs := range map[string]Costs{"usual": cheapCosts(), "every stage": everyStage} {
		strategy := new(direct)
		f := startFleet(t, HostConfig{}, FrontendConfig{Costs: costs, Strategy: strategy})
		for plan := ranking.Heavy; plan < ranking.NumPlans; plan++ {
			for asked := 1; asked <= 5; asked++ {
				t.Run(fmt.Sprint(name, " ", plan, " ", asked), func(t *testing.T) {
					strategy.plan, strategy.parts, f.extra = plan, asked, nil
					reply, parts := f.mustRank(t, uint64(asked), plan), min(asked, 4)
					if reply.Parts != parts || reply.LastPart.IsZero() || len(f.extra) != parts*len(costs.Stages(plan)) {
						t.Errorf("%d parts arrived from %d calls, want %d parts", reply.Parts, len(f.extra), parts)
					}
					generated := 0
					for _, w := range f.extra {
						generated += w.Candidates
					}
					if want := reply.Ranking.Scored / 4 * 3; plan.IsDeep() && generated != want {
						t.Errorf("workers saw %d extra candidates, want %d", generated, want)
					}
				})
			}
		}
	}
}

func TestAMisreplyingPartFailsThePlan(t *testing.T) {
	strategy := &direct{parts: 3}
	f := startFleet(t, HostConfig{}, FrontendConfig{Costs: cheapCosts(), Strategy: strategy})
	for strategy.plan = ranking.Heavy; strategy.plan < ranking.NumPlans; strategy.plan++ {
		for _, how := range []Misreply{InstantError, Truncated} {
			f.spare.SetMisreply(how, 1)
			f.mustRank(t, 1, ranking.Baseline)
		}
		f.spare.SetMisreply(NoMisreply, 0)
		f.mustRank(t, 1, strategy.plan)
	}
}

func TestBaselineRoutesRoundBadHosts(t *testing.T) {
	for name, harm := range map[string]func(*fleet, *Host){
		"draining":  func(_ *fleet, h *Host) { must(t, h.Drain(t.Context())) },
		"dead":      func(_ *fleet, h *Host) { h.Close() },
		"erring":    func(_ *fleet, h *Host) { h.SetMisreply(InstantError, 1) },
		"truncated": func(_ *fleet, h *Host) { h.SetMisreply(Truncated, 1) },
		"down": func(f *fleet, h *Host) {
			h.SetSpeed(1e-9) // a call that reached it would never end
			f.SetDown(h.Addr(), true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, HostConfig{}, FrontendConfig{Costs: cheapCosts()})
			harm(f, f.serving[0])
			harm(f, f.serving[2])
			harm(f, f.features[1])
			for id := range uint64(20) {
				f.mustRank(t, id, ranking.Baseline)
			}
			harm(f, f.features[0])
			_, err := f.Rank(t.Context(), Request{Request: ranking.Request{Size: 1}})
			if err == nil || !strings.HasPrefix(err.Error(), "feature: ") {
				t.Errorf("with no shard left, got error %v", err)
			}
		})
	}
}

func TestRestartUnderLoadFailsNoRequest(t *testing.T) {
	f := startFleet(t, HostConfig{}, FrontendConfig{Costs: cheapCosts()})
	var callers sync.WaitGroup
	for caller := range uint64(4) {
		callers.Go(func() {
			for i := range uint64(50) {
				if caller == 0 && i == 10 {
					if err := f.serving[0].Drain(t.Context()); err != nil {
						t.Error(err)
					}
					f.serving[0].Close()
					f.features[0].Close()
				}
				f.mustRank(t, caller*50+i, ranking.Baseline)
			}
		})
	}
	callers.Wait()
}

func TestRoutingIsEvenAndReachesEveryHost(t *testing.T) {
	const requests, n = 20000, 4
	f := &Frontend{serving: make(pool, n)}
	var tries [n][n]float64 // by first host, then second
	for id := range uint64(requests) {
		first := f.pickServing(t.Context(), &Request{Request: ranking.Request{ID: id}}, Light)
		tries[first][NthHost(id, first, 1, n)] += 1.0 / requests
		var tried [n]bool
		for try := range n {
			tried[NthHost(id, first, try, n)] = true
		}
		if tried != [n]bool{true, true, true, true} {
			t.Fatalf("request %d tries only %v", id, tried)
		}
	}
	for first := range n {
		for second, share := range tries[first] {
			if first != second && math.Abs(share-1.0/(n*(n-1))) > 0.01 {
				t.Errorf("%.3f of requests try host %d and then %d", share, first, second)
			}
		}
	}
	if got := f.pickServing(t.Context(), &Request{FirstHost: func(s Stage, _ int) int { return int(s) }}, Light); got != int(Light) {
		t.Errorf("FirstHost was ignored: got host %d", got)
	}
}

// BenchmarkRequest is the cost of a baseline request's three calls, both ends, with no burn.
func BenchmarkRequest(b *testing.B) {
	for name, wire := range map[string]Wire{"lanes": {}, "grpc": {GRPC: true}} {
		b.Run(name, func(b *testing.B) {
			f := startFleet(b, HostConfig{}, FrontendConfig{Wire: wire})
			b.ReportAllocs()
			for id := uint64(0); b.Loop(); id++ {
				_, err := f.Rank(b.Context(), Request{Request: ranking.Request{ID: id, Size: 1}})
				must(b, err)
			}
		})
	}
}
