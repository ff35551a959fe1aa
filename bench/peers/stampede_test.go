package peers

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/lab/node"
	"github.com/lanternfeed/ebb/lanternfeed"
	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

// reservedCalls returns the calls that reach reserved hosts for each request, with the replica up and then gone.
func reservedCalls(t *testing.T, name string) (up, gone float64) {
	costs := lanternfeed.DefaultCosts()
	for plan := range costs {
		for stage := range costs[plan] {
			costs[plan][stage] /= 100
		}
	}
	var hosts [3]*lanternfeed.Host
	for i := range hosts {
		// A gate with no relay admits nothing. It is here to count calls.
		h, err := lanternfeed.StartHost(lanternfeed.HostConfig{Costs: costs, Gate: &gate.Config{Pool: "counted"}})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(h.Close)
		hosts[i] = h
	}
	serving, features, replica := hosts[0], hosts[1], hosts[2]
	env := node.Env{
		Strategy: Setting{Name: name, Heavy: 0.3, TimeoutMs: 60e3, Parts: 1}.String(),
		Serving:  []string{serving.Addr()}, Features: []string{features.Addr()}, Replicas: []string{replica.Addr()},
	}
	strategy, err := Strategy(env)
	if err != nil {
		t.Fatal(err)
	}
	front, err := lanternfeed.NewFrontend(lanternfeed.FrontendConfig{Serving: env.Serving, Features: env.Features, Costs: costs, Timeout: time.Minute, Strategy: strategy})
	if err != nil {
		t.Fatal(err)
	}
	defer front.Close()

	random, counted := rand.New(rand.NewPCG(1, 1)), int64(0)
	measure := func(wantEnhanced bool) float64 {
		const requests = 400
		enhanced := false
		for id := range uint64(requests) {
			r := lanternfeed.Request{Request: ranking.Request{ID: id, User: id, Size: 1}}
			r.Hints[ranking.Heavy] = random.Float64()
			reply, err := front.Rank(t.Context(), r)
			if err != nil || reply.Ranking.Digest() != ranking.Rank(r.Request, reply.Served).Digest() {
				t.Fatalf("%s, request %d: a wrong ranking, or %v", name, id, err)
			}
			enhanced = enhanced || reply.Served != ranking.Baseline
		}
		if enhanced != wantEnhanced {
			t.Errorf("%s: enhanced replies: %v", name, enhanced)
		}
		before := counted
		counted = serving.Gate().Stats().BaselineCalls + features.Gate().Stats().BaselineCalls
		return float64(counted-before) / requests
	}
	up = measure(true)
	replica.Close()
	return up, measure(false)
}

func TestOnlyTheUsualDesignStampedesWhenReplicasGo(t *testing.T) {
	for _, e := range Entries {
		switch e.Kind {
		case Usual:
			if up, gone := reservedCalls(t, e.Name); gone < 1.2*up {
				t.Errorf("%s: %.2f calls a request, and then %.2f; the stampede is missing", e.Name, up, gone)
			}
		case Peer:
			if up, gone := reservedCalls(t, e.Name); up != 3 || gone != 3 {
				t.Errorf("%s: %.2f calls a request, and then %.2f; want baseline's 3", e.Name, up, gone)
			}
		}
	}
}
