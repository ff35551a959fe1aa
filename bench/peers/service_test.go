package peers

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/lanternfeed/ebb/lab/node"
	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lanternfeed"
	"github.com/lanternfeed/ebb/lanternfeed/ranking"
	"github.com/lanternfeed/ebb/transport"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func standardFleet() *scenario.Fleet {
	return must(must(scenario.Load("steady")).Size(scenario.Shape{Hosts: 25}, 1))
}

// service is one host of each pool and a front end, running one entry. Its calls cost nothing.
type service struct {
	*testing.T
	front   *lanternfeed.Frontend
	replica *lanternfeed.Host
	random  *rand.Rand
	// reservedCalls counts baseline's calls to reserved hosts, and lightOnReplica the extra ones that a replica ran.
	reservedCalls, lightOnReplica atomic.Int64
}

func startService(t *testing.T, name string) *service {
	s, setting := &service{T: t, random: rand.New(rand.NewPCG(1, 1))}, Settings[name]
	setting.Wait, setting.Serving = 1e5, 0.1 // Nothing is late, however loaded the machine.
	t.Cleanup(func() { known.Delete(setting) })
	env := node.Env{Slots: 1, Strategy: setting.String(), Fleet: standardFleet()}
	start := func(cfg lanternfeed.HostConfig, calls *atomic.Int64) *lanternfeed.Host {
		limit := must(Rival.Host(env))
		cfg.Intercept = func(ctx context.Context, in any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
			if _, extra := sheddableOf(ctx); !extra {
				calls.Add(1)
			}
			if limit == nil {
				return handle(ctx, in)
			}
			return limit(ctx, in, info, handle)
		}
		h := must(lanternfeed.StartHost(cfg))
		t.Cleanup(h.Close)
		return h
	}
	s.replica = start(lanternfeed.HostConfig{OnExtra: func(w lanternfeed.ExtraWork) {
		if w.Stage == lanternfeed.Light {
			s.lightOnReplica.Add(1)
		}
	}}, new(atomic.Int64))
	env.Replicas = []string{s.replica.Addr()}
	env.Serving = []string{start(lanternfeed.HostConfig{}, &s.reservedCalls).Addr()}
	env.Features = [][]string{{start(lanternfeed.HostConfig{}, &s.reservedCalls).Addr()}}
	listener := must(transport.Config{}.Listen("127.0.0.1:0"))
	t.Cleanup(func() { _ = listener.Close() })
	if err := Rival.Gateway(env, listener); err != nil {
		t.Fatal(err)
	}
	env.Gateways = []string{listener.Addr().String()}
	s.front = must(lanternfeed.NewFrontend(lanternfeed.FrontendConfig{
		Serving: env.Serving, Features: env.Features, Timeout: time.Minute, Strategy: must(Rival.Client(env)),
	}))
	t.Cleanup(s.front.Close)
	return s
}

// serve checks each ranking, and returns the replies of each plan and baseline's calls to reserved hosts for each request.
func (s *service) serve() (served [ranking.NumPlans]int, calls float64) {
	const requests = 1000
	for id := range uint64(requests) {
		r := lanternfeed.Request{Request: ranking.Request{ID: id, User: id, Size: 1}}
		favourite := ranking.Heavy + ranking.Plan(id%3)
		r.Segment, r.Hints = favourite.String(), [ranking.NumPlans]float64{0, 0.1, 0.1, 0.1}
		r.Hints[favourite] = s.random.ExpFloat64() * [...]float64{0, 1, 3, 6}[favourite]
		reply, err := s.front.Rank(s.Context(), r)
		if err != nil || reply.Ranking.Digest() != ranking.Rank(r.Request, reply.Served).Digest() {
			s.Fatalf("request %d: a wrong ranking, or %v", id, err)
		}
		served[reply.Served]++
	}
	return served, float64(s.reservedCalls.Swap(0)) / requests
}

func TestPeersServeEveryPlanAndDoNotStampedeWhenReplicasGo(t *testing.T) {
	for _, e := range Entries {
		if e.Kind != Peer {
			continue
		}
		t.Run(e.Name, func(t *testing.T) {
			t.Parallel()
			s := startService(t, e.Name)
			served, up := s.serve()
			if served[ranking.Heavy] == 0 || served[ranking.Deep] == 0 || served[ranking.DeepHeavy] == 0 || s.lightOnReplica.Load() == 0 {
				t.Errorf("served %v, with %d light parts on the replica", served, s.lightOnReplica.Load())
			}
			s.replica.Close()
			if served, gone := s.serve(); up != 3 || gone != 3 || served[ranking.Heavy] > 0 {
				t.Errorf("%.2f calls a request, and then %.2f, serving %v; want baseline's 3", up, gone, served)
			}
		})
	}
}

func TestTheUsualDesignStampedesWhenReplicasGo(t *testing.T) {
	s := startService(t, "replace-and-retry")
	_, up := s.serve()
	s.replica.Close()
	if _, gone := s.serve(); gone < 1.2*up {
		t.Errorf("%.2f calls a request, and then %.2f; the stampede is missing", up, gone)
	}
}
