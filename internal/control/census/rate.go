package census

import (
	"math"
	"slices"
	"time"
)

const (
	// Step is how often reports are taken in.
	Step = 500 * time.Millisecond

	rateMemory = 2 * time.Second
	// The number of clients is the median over ClientMemory, or the last
	// ClientWindow's if that is more. Clients that are cut off thus stay in the
	// prices, and do not overshoot when they return.
	ClientWindow, ClientMemory = 3 * time.Second, 30 * time.Second
)

// Counts is what a report says of some clients.
type Counts interface {
	GetClientSeconds() float64
	GetBacklogSeconds() float64
	GetRequests() uint64
}

// Rate measures requests a second, as requests per client-second times clients, so that reports
// which are late or lost do not read as a fall in demand. The zero value is ready for use.
type Rate struct {
	requests, clientSeconds float64
	clients                 float64
	arrivals                []arrival
	// These have the clients that were heard from, and their requests a second, for each recent step.
	counts, rates []float64
}

type arrival struct{ wall, clientSeconds float64 }

// PerSecond is the requests a second. Clients that have fallen silent count for no more requests than went with them.
func (r *Rate) PerSecond() float64 {
	all := ratio(r.requests, r.clientSeconds) * r.clients
	if last := len(r.counts) - 1; last >= 0 && r.clients > r.counts[last]+math.Sqrt(r.counts[last])/2 {
		return min(all, max(r.rates[last], median(r.rates)))
	}
	return all
}

// Clients is how many there are, counting those that were lately cut off.
func (r *Rate) Clients() float64 { return r.clients }

// Present reports whether any client has been heard from lately.
func (r *Rate) Present() bool {
	return slices.ContainsFunc(r.arrivals, func(a arrival) bool { return a.clientSeconds > 0 })
}

// Expect makes it as if there had been so many clients for a while.
func (r *Rate) Expect(clients float64, span time.Duration) {
	r.counts = slices.Repeat([]float64{clients}, int(span/Step))
	r.rates = slices.Repeat([]float64{math.Inf(1)}, len(r.counts))
}

// Learn takes a step's counts.
func (r *Rate) Learn(elapsed time.Duration, c Counts) {
	if c.GetClientSeconds() > 0 {
		keep := fade(elapsed, rateMemory)
		r.requests, r.clientSeconds = r.requests*keep+float64(c.GetRequests()), r.clientSeconds*keep+c.GetClientSeconds()
	}
	r.countClients(elapsed, c.GetClientSeconds()-c.GetBacklogSeconds())
}

func (r *Rate) countClients(elapsed time.Duration, clientSeconds float64) {
	if clientSeconds == 0 && len(r.arrivals) == 0 {
		return
	}
	r.arrivals = keepLast(append(r.arrivals, arrival{elapsed.Seconds(), clientSeconds}), int(ClientWindow/Step))
	if clientSeconds == 0 {
		return
	}
	var sum arrival
	for _, a := range r.arrivals {
		sum.wall += a.wall
		sum.clientSeconds += a.clientSeconds
	}
	lately := sum.clientSeconds / max(sum.wall, 1)
	r.counts = keepLast(append(r.counts, lately), int(ClientMemory/Step))
	r.rates = keepLast(append(r.rates, ratio(r.requests, r.clientSeconds)*lately), len(r.counts))
	// Reports arrive in lumps, which the square root allows for.
	r.clients = max(median(r.counts), lately-math.Sqrt(lately)/2)
}

func median(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }

func keepLast[T any](list []T, n int) []T { return slices.Delete(list, 0, max(len(list)-n, 0)) }

// fade is the share of evidence with the given memory that is left after elapsed.
func fade(elapsed, memory time.Duration) float64 {
	return math.Exp(-elapsed.Seconds() / memory.Seconds())
}

// ratio is a/b, or 0 where there is nothing to divide by.
func ratio(a, b float64) float64 {
	if b > 1e-12 {
		return a / b
	}
	return 0
}
