package choose

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// tailClient serves baselines of a chosen p99, and renews after every few.
type tailClient struct {
	*Chooser
	terms  *pb.Terms
	random *rand.Rand
}

func newTailClient() *tailClient {
	terms := testTerms()
	terms.Endpoints[0].PaceMargin = PaceMargin(func(q float64) time.Duration { return spread(58*ms, math.Sqrt2*math.Erfinv(2*q-1)) })
	return &tailClient{leased(terms), terms, rand.New(rand.NewPCG(4, 4))}
}

// spread is a lognormal time, so many deviations from the median.
func spread(p99 time.Duration, sigmas float64) time.Duration {
	return time.Duration(float64(p99) * math.Exp(0.45*(sigmas-2.326)))
}

// serve returns the mean and the longest cutoff of n requests.
func (c *tailClient) serve(endpoint string, n int, p99 time.Duration) (mean, longest time.Duration) {
	in := request(2, 0, 0)
	in.Endpoint = endpoint
	for range n {
		d := c.Decide(begin, &in, c.random.Uint64())
		d.BaselineTook(spread(p99, c.random.NormFloat64()))
		mean, longest = mean+d.Cutoff/time.Duration(n), max(longest, d.Cutoff)
	}
	return mean, longest
}

func (c *tailClient) renew() { c.Renew(begin, Compile(c.terms), 10*begin) }

func TestAnotherClientsSlownessNeitherStopsAClientNorLengthensItsHolds(t *testing.T) {
	for _, perRenewal := range []int{1, 6, 300} {
		c := newTailClient()
		for range 200 {
			c.serve("home", perRenewal, 58*ms)
			c.renew()
		}
		c.terms.Endpoints[0].CutoffUs, c.terms.Endpoints[0].SafeCutoffUs = 961_000, 961_000
		c.renew()
		if mean, longest := c.serve("home", 100, 58*ms); mean < 29*ms || longest > 64*ms {
			t.Errorf("with %d requests a renewal and a p99 of 58 ms, the cutoff is %v on average and %v at most", perRenewal, mean, longest)
		}
		c.serve("home", 8, 15*ms)
		if _, longest := c.serve("home", 1, 15*ms); longest > 29*ms {
			t.Errorf("with %d requests a renewal, the cutoff is %v soon after p99 fell to 15 ms", perRenewal, longest)
		}
	}
}

func TestASlowEndpointDoesNotHideThatAnothersCutoffIsTooLong(t *testing.T) {
	c := newTailClient()
	c.terms.Endpoints = []*pb.EndpointTerms{{Name: "home", CutoffUs: 50_000, SafeCutoffUs: 50_000}, {Name: "search", CutoffUs: 50_000, SafeCutoffUs: 50_000}}
	c.renew()
	for range 50 {
		c.serve("home", 40, 25*ms)
		c.serve("search", 40, 90*ms)
		c.renew()
	}
	listed := c.terms.Endpoints
	for _, c.terms.Endpoints = range [][]*pb.EndpointTerms{nil, listed} { // as a new leader may
		c.renew()
	}
	home, _ := c.serve("home", 1, 25*ms)
	search, _ := c.serve("search", 1, 90*ms)
	if home < 18*ms || home > 27*ms || search != 50*ms {
		t.Errorf("with p99s of 25 and 90 ms, the cutoffs are %v and %v", home, search)
	}
}

func TestASlowClientOnAnotherShardDoesNotStopThisOne(t *testing.T) {
	c := newTailClient()
	c.terms.Endpoints[0].CutoffUs, c.terms.Endpoints[0].SafeCutoffUs = 961_000, 961_000
	for _, pool := range c.terms.Pools {
		for _, shard := range pool.Shards {
			shard.CutoffTrim = 1
		}
	}
	for _, step := range []struct{ p99, least, most time.Duration }{{58 * ms, 29 * ms, 64 * ms}, {900 * ms, 0, 0}} {
		for range 50 {
			c.serve("home", 40, step.p99)
			c.renew()
		}
		if mean, longest := c.serve("home", 100, step.p99); mean < step.least || longest > step.most {
			t.Errorf("with its own p99 at %v, the cutoff is %v on average and %v at most", step.p99, mean, longest)
		}
	}
}

// Each second is a renewal. The times are as spread as the real service's.
func TestABusyClientSeesAFallAsSoonAndImaginesFewer(t *testing.T) {
	follow := func(perSecond int) (usual, fallen float64) {
		c := newTailClient()
		c.terms.Endpoints[0].MedianUs, c.terms.Endpoints[0].PaceMargin = 25_000, 0.14
		serve := func(pace float64) float64 {
			in := request(2, 0, 0)
			in.Size = math.Exp(0.65 * c.random.NormFloat64())
			d := c.Decide(begin, &in, c.random.Uint64())
			d.BaselineTook(time.Duration(pace * (8 + 17*in.Size) * float64(ms)))
			return 1 - d.tail.cut(0, 0)
		}
		const rounds, seconds = 20, 10
		for range rounds {
			for second := range 1 + seconds { // The first is for the end of the last fall.
				for range perSecond {
					usual += serve(1) * float64(min(second, 1)) / float64(rounds*seconds*perSecond)
				}
				c.renew()
			}
			for range perSecond/4 - 1 {
				serve(0.6)
			}
			fallen += serve(0.6) / rounds
		}
		return usual, fallen
	}
	thinUsual, thinFallen := follow(20)
	usual, fallen := follow(120)
	if 1-usual > (1-thinUsual)/2 || fallen > 0.6*1.1 {
		t.Errorf("the cutoff is usually %.3f, and %.3f a quarter second into a fall to 0.6. A thin client's is %.3f and %.3f.", usual, fallen, thinUsual, thinFallen)
	}
}
