package swarm

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/control/meter"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// The swarm's imagined service has the shape of Lanternfeed's, so that terms and
// reports are of a real size. No request is served: each is decided and metered.
const (
	servingPool = "serving"
	featurePool = "features"
	replicaPool = "ranker"
	capName     = "candidates"

	requestsPerGate = 60 // a second
	shards          = 16
)

var segments = []string{"core", "regular", "occasional", "background"}

// service is one of the swarm's. They share the replicas, the feature hosts and one cap.
// Each also has a pool and a cap of its own, both named serving.
type service struct {
	name, serving string
	plans         []string
}

// services returns n services. A single one is the default service, which has no name.
func services(n int) (all []service) {
	if n <= 1 {
		return []service{{serving: servingPool, plans: []string{"heavy", "deep", "deep_heavy"}}}
	}
	for i := range n {
		suffix := fmt.Sprint("-", i)
		all = append(all, service{"service" + suffix, servingPool + suffix, []string{"heavy" + suffix, "deep" + suffix}})
	}
	return all
}

func capFor(gates int) float64 { return float64(gates * requestsPerGate / 2) }

func configuration(o Options) string {
	var pools, caps, plans strings.Builder
	for _, s := range services(o.Services) {
		fmt.Fprintf(&pools, "  %s: {kind: reserved}\n", s.serving)
		fmt.Fprintf(&caps, "  %s: %.0f/s\n", s.serving, capFor(o.Gates))
		uses := []string{
			"{ranker: 13ms}",
			"{" + s.serving + ": 12ms, features: 5ms}, draws: {candidates: 1, " + s.serving + ": 1}",
			"{" + s.serving + ": 6ms, features: 5ms, ranker: 30ms}, draws: {candidates: 1}",
		}
		for i, plan := range s.plans {
			if s.name != "" {
				uses[i] += ", service: " + s.name
			}
			fmt.Fprintf(&plans, "  %s: {mode: live, uses: %s}\n", plan, uses[i])
		}
	}
	return fmt.Sprintf("pools:\n  features: {kind: reserved, sharded: true}\n  ranker: {kind: opportunistic}\n%scaps:\n  candidates: %.0f/s\n%splans:\n%s", &pools, capFor(o.Gates), &caps, &plans)
}

func shardName(i int) string { return strconv.Itoa(i) }

// request draws a request, and the time that its baseline takes.
func (s *service) request(rnd *rand.Rand, shards int, hints *[3]choose.Hint) (choose.Input, time.Duration) {
	spread := func(sigma float64) float64 { return math.Exp(sigma * rnd.NormFloat64()) }
	user := spread(0.8)
	values := [3]float64{user, user * spread(0.3), 2 * user}
	for i, plan := range s.plans {
		hints[i] = choose.Hint{Plan: plan, Value: values[i]}
	}
	return choose.Input{
		Endpoint: "home", Segment: segments[rnd.IntN(len(segments))], Shard: shardName(rnd.IntN(shards)),
		User: strconv.Itoa(rnd.IntN(40_000_000)), Size: spread(0.3), Hints: hints[:len(s.plans)],
	}, time.Duration(float64(22*time.Millisecond) * spread(0.45))
}

// gateReport is that of a one-core host at peak.
func gateReport(pool string, span time.Duration) *ebbv1.GateReport {
	const baselineCallsPerSecond, baselineCall = 225, 2700 * time.Microsecond
	m, busy := meter.NewGate(), time.Duration(0)
	if pool != replicaPool {
		for i := range int(min(span.Seconds(), 1) * baselineCallsPerSecond) {
			m.Baseline(baselineCall*time.Duration(10+i%23)/10, i%10 == 0)
		}
		busy = time.Duration(span.Seconds() * baselineCallsPerSecond * float64(baselineCall))
	}
	return m.Drain(span, busy, span-busy, 1)
}
