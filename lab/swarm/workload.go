package swarm

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/lanternfeed/ebb/internal/client/choose"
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

func configuration(gates int) string {
	return fmt.Sprintf(`
pools: {serving: {kind: reserved}, features: {kind: reserved, sharded: true}, ranker: {kind: opportunistic}}
caps: {candidates: %d/s}
plans:
  heavy: {mode: live, uses: {ranker: 13ms}}
  deep: {mode: live, uses: {serving: 12ms, features: 5ms}, draws: {candidates: 1}}
  deep_heavy: {mode: live, uses: {serving: 6ms, features: 5ms, ranker: 30ms}, draws: {candidates: 1}}
`, gates*requestsPerGate/2)
}

func shardName(i int) string { return strconv.Itoa(i) }

// request draws a request, and the time that its baseline takes.
func request(rnd *rand.Rand, shards int, hints *[3]choose.Hint) (choose.Input, time.Duration) {
	spread := func(sigma float64) float64 { return math.Exp(sigma * rnd.NormFloat64()) }
	user := spread(0.8)
	*hints = [3]choose.Hint{{Plan: "heavy", Value: user}, {Plan: "deep", Value: user * spread(0.3)}, {Plan: "deep_heavy", Value: 2 * user}}
	return choose.Input{
		Endpoint: "home", Segment: segments[rnd.IntN(len(segments))], Shard: shardName(rnd.IntN(shards)),
		User: strconv.Itoa(rnd.IntN(40_000_000)), Size: spread(0.3), Hints: hints[:],
	}, time.Duration(float64(22*time.Millisecond) * spread(0.45))
}
