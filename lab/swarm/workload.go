package swarm

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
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

// Shape is that of a swarm's services.
type Shape struct {
	// Services is how many share the fleet. Zero means one.
	Services int
	// Plans and Segments are each service's. Zero means two plans, or three for a lone service, and four segments.
	Plans, Segments int
}

// service is one of the swarm's. They share the replicas, the feature hosts and one cap.
// Each also has a pool and a cap of its own, both named serving. Names are short, so that the largest configuration fits its limit.
type service struct {
	name, serving   string
	plans, segments []string
}

// services lists them. A single one is the default service, which has no name.
func (s Shape) services() (all []service) {
	segments := make([]string, cmp.Or(s.Segments, 4))
	for i := range segments {
		segments[i] = fmt.Sprint("segment-", i)
	}
	for i := range max(s.Services, 1) {
		each, plans := service{fmt.Sprint("s", i), fmt.Sprint("h", i), nil, segments}, cmp.Or(s.Plans, 2)
		if s.Services <= 1 {
			each.name, each.serving, plans = "", servingPool, cmp.Or(s.Plans, 3)
		}
		for p := range plans {
			each.plans = append(each.plans, fmt.Sprint(each.name, "p", p))
		}
		slices.Sort(each.plans) // as terms list them
		all = append(all, each)
	}
	return all
}

func capFor(gates int) float64 { return float64(gates * requestsPerGate / 2) }

// Plans are of three kinds in turn: heavy, deep, and both. Each round of them costs a tenth more than the last, and gains a little less than that.
const kinds = 3

func dearer(plan int) float64 { return 1 + float64(plan/kinds)/10 }

func configuration(o Options) string {
	var pools, caps, plans strings.Builder
	for _, s := range o.services() {
		fmt.Fprintf(&pools, "  %s: {kind: reserved}\n", s.serving)
		fmt.Fprintf(&caps, "  %s: %.0f/s\n", s.serving, capFor(o.Gates))
		for i, plan := range s.plans {
			ms := func(cost float64) string { return fmt.Sprintf("%.0fms", cost*dearer(i)) }
			uses := [kinds]string{
				"{ranker: " + ms(13) + "}",
				"{" + s.serving + ": " + ms(12) + ",features: 5ms},draws: {candidates: 1," + s.serving + ": 1}",
				"{features: 5ms,ranker: " + ms(30) + "},draws: {candidates: 1}",
			}[i%kinds]
			if s.name != "" {
				uses += ",service: " + s.name
			}
			fmt.Fprintf(&plans, " %s: {mode: live,uses: %s}\n", plan, uses)
		}
	}
	if o.Served > 0 {
		pools.WriteString("  " + servedName + ": {kind: opportunistic}\n")
		for _, plan := range servedPlans(o.Shape) {
			fmt.Fprintf(&plans, " %s: {mode: live,uses: {%s: %v},service: %s}\n", plan, servedName, servedCost, servedName)
		}
	}
	return fmt.Sprintf("pools:\n  features: {kind: reserved, sharded: true}\n  ranker: {kind: opportunistic}\n%scaps:\n  candidates: %.0f/s\n%splans:\n%s", &pools, capFor(o.Gates), &caps, &plans)
}

func shardName(i int) string { return strconv.Itoa(i) }

// spreads has lognormal draws with a sigma of 0.3, which cost less to look up than to make.
var spreads = sync.OnceValue(func() (all *[1 << 12]float64) {
	all, rnd := new([1 << 12]float64), rand.New(rand.NewPCG(1, 1))
	for i := range all {
		all[i] = math.Exp(0.3 * rnd.NormFloat64())
	}
	return all
})

// hints has room for those of one request.
type hints [choose.MaxPlans]choose.Hint

// request draws a request, and the time that its baseline takes. The first of 128 segments has 9% of them, and the last 0.4%.
func (s *service) request(rnd *rand.Rand, shards int, hints *hints) (choose.Input, time.Duration) {
	spread, at := spreads(), rnd.Uint32()
	user := math.Exp(0.8 * rnd.NormFloat64())
	for i, plan := range s.plans {
		hints[i] = choose.Hint{Plan: plan, Value: user * [kinds]float64{1, 1, 2}[i%kinds] * (0.2 + 0.8*dearer(i)) * spread[(int(at)+i)%len(spread)]}
	}
	return choose.Input{
		Endpoint: "home", Segment: s.segments[pickUnevenly(rnd, len(s.segments))], Shard: shardName(rnd.IntN(shards)),
		User: strconv.Itoa(rnd.IntN(40_000_000)), Size: spread[rnd.IntN(len(spread))], Hints: hints[:len(s.plans)],
	}, time.Duration(float64(22*time.Millisecond) * math.Exp(0.45*rnd.NormFloat64()))
}

// flood is the largest report that a client can send, of a service that puts a user's id in every name, and surveys every request.
func (s *service) flood(rnd *rand.Rand, span time.Duration) *ebbv1.ClientReport {
	relay := meter.NewMerger(rnd.Uint64())
	for range meter.MaxEndpoints {
		m, endpoint := meter.NewClient(rnd.Uint64()), fmt.Sprintf("%0*d", meter.MaxName, rnd.Uint64())
		for range 200 {
			in, took := s.request(rnd, shards, new(hints))
			in.Endpoint, in.Shard = endpoint, in.User
			m.Observe(&in, choose.Decision{Reason: choose.LowValue}, took, choose.LowValue, 0)
		}
		r := m.Drain(span / meter.MaxEndpoints)
		for i := range 64 {
			o := &ebbv1.Offer{Endpoint: endpoint, Segment: fmt.Sprintf("%0*d", meter.MaxName, rnd.Uint64()), Size: 1, Weight: 1, Cohort: rnd.Uint32() >> 16, Dithers: true}
			for _, plan := range s.plans {
				o.Plans = append(o.Plans, &ebbv1.OfferedPlan{Name: plan, Hinted: true, Hint: rnd.Float32()})
			}
			if r.Endings = append(r.Endings, &ebbv1.EndingCount{Segment: o.Segment, Reason: uint32(choose.LowValue), Count: 1}); i < 7 {
				r.Offers = append(r.Offers, o)
			}
		}
		relay.AddClient(r)
	}
	return relay.DrainToSend().Clients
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
