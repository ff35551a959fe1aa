package proxy

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
)

// How a model of the proxy gets its connections.
const (
	oneConnection = iota
	fixedConnections
	connectionPerCall
	replacedConnections
)

// queuedShare offers calls of about 60 ms to as many one-worker processes as there are slots, at 75% of their rate, for
// a minute. It returns the share of the admitted calls of the second half that had to wait for a worker.
func queuedShare(seed uint64, workers, design int, sigma float64) float64 {
	type call struct {
		conn        int
		beside      bool
		began, ends time.Duration
	}
	const cost = float64(60 * time.Millisecond)
	random, s := rand.New(rand.NewPCG(seed, 0)), spread{lines: make([]line, workers)}
	workerOf, freeAt := make([]int, workers), make([]time.Duration, workers)
	for conn := range workerOf {
		if design != oneConnection {
			workerOf[conn] = random.IntN(workers)
		}
	}
	var calls []call
	var counted, queued float64
	for now := time.Duration(0); now < time.Minute; now += time.Duration(random.ExpFloat64() * cost / 0.75 / float64(workers)) {
		slices.SortFunc(calls, func(a, b call) int { return cmp.Compare(a.ends, b.ends) })
		for ; len(calls) > 0 && calls[0].ends <= now; calls = calls[1:] {
			c := calls[0]
			if s.end(time.Unix(0, 0).Add(c.ends), c.conn, c.beside, c.ends-c.began) && design == replacedConnections || design == connectionPerCall {
				workerOf[c.conn] = random.IntN(workers)
			}
		}
		if len(calls) == workers {
			continue
		}
		conn, beside := s.begin()
		free := &freeAt[workerOf[conn]]
		if now > time.Minute/2 {
			if counted++; *free > now {
				queued++
			}
		}
		*free = max(*free, now) + time.Duration(cost*math.Exp(sigma*random.NormFloat64()))
		calls = append(calls, call{conn, beside, now, *free})
	}
	return queued / counted
}

func TestConnectionsEndUpOnWorkersOfTheirOwn(t *testing.T) {
	slowtest.Sweep(t)
	const seeds = 20
	for _, workers := range []int{2, 4, 8, 16} {
		for sigma, most := range map[float64]float64{0.05: 0.05, 0.5: 0.2} {
			var queued [replacedConnections + 1]float64
			for design := range queued {
				for seed := range uint64(seeds) {
					queued[design] += queuedShare(seed, workers, design, sigma) / seeds
				}
			}
			if t.Logf("%2d workers, sigma %.2f: %.2f", workers, sigma, queued); queued[replacedConnections] > most {
				t.Fail()
			}
		}
	}
}
