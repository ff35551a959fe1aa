package trace

import (
	"container/heap"
	"iter"
	"slices"
	"time"
)

func (t *Trace) drawBursts() {
	burst := t.scenario.Traffic.Burst
	if burst.Factor == 1 {
		return
	}
	rng := t.random(forBursts, 0)
	for at := time.Duration(0); at < t.scenario.DurationS.Duration(); {
		on := at + rng.wait(float64(burst.MeanOffS))
		at = on + rng.wait(float64(burst.MeanOnS))
		t.bursts = append(t.bursts, on, at)
	}
}

// Rate is the expected number of Lanternfeed's requests a second at a time.
func (t *Trace) Rate(at time.Duration) float64 {
	var load float64
	for zone := range t.fleet.Zones {
		load += t.zoneLoad(zone, at).own
	}
	return t.evenRate(at) * load / float64(len(t.fleet.Zones))
}

// clientRate is the expected number of requests a second from one client.
func (t *Trace) clientRate(client int, at time.Duration) float64 {
	load := t.zoneLoad(t.fleet.ClientZone(client), at)
	if other := t.fleet.OtherOf(client); other != nil {
		return t.otherRate(t.scenario.OtherIndex(other.Name)) * load.others
	}
	return t.evenRate(at) * t.spellAt(at).clients[client] * load.own
}

// otherRate is the usual rate of each client of another service.
func (t *Trace) otherRate(other int) float64 {
	return t.scenario.Others[other].Rate * t.fleet.PeakRPS / float64(len(t.fleet.OtherClients[other]))
}

// evenRate is what Rate would be if every zone had a load of 1.
func (t *Trace) evenRate(at time.Duration) float64 {
	rate := t.fleet.PeakRPS * t.scenario.Traffic.Load.At(at)
	if edges, _ := slices.BinarySearch(t.bursts, at); edges%2 == 1 {
		rate *= t.scenario.Traffic.Burst.Factor
	}
	return rate
}

// Stream gives the requests of some clients in order of time. It is not safe
// for concurrent use.
type Stream struct {
	trace   *Trace
	senders senders
}

// sender is one client's Poisson process at its ceiling rate. A candidate
// arrival becomes a request with the probability rate/ceiling.
type sender struct {
	next time.Duration
	id   uint64
	rng  random
}

// Stream starts the requests of the given clients. Idle clients send none.
func (t *Trace) Stream(clients []int) *Stream {
	s := &Stream{trace: t}
	for _, c := range clients {
		if c < len(t.ceiling) && t.ceiling[c] > 0 {
			first := sender{id: uint64(c) << 32, rng: t.random(forArrivals, uint64(c))}
			t.advance(&first)
			s.senders = append(s.senders, first)
		}
	}
	heap.Init(&s.senders)
	return s
}

func (t *Trace) advance(s *sender) {
	s.next += s.rng.wait(1 / t.ceiling[ClientOf(s.id)])
	s.id++
}

// Next returns the next request, or false when the run is over.
func (s *Stream) Next() (Request, bool) {
	id, at, ok := s.NextArrival()
	if !ok {
		return Request{}, false
	}
	return s.trace.Request(id, at), true
}

// NextArrival is Next for a caller that needs only the ID and the time.
func (s *Stream) NextArrival() (id uint64, at time.Duration, ok bool) {
	t := s.trace
	end := t.scenario.DurationS.Duration()
	for len(s.senders) > 0 && s.senders[0].next < end {
		first := &s.senders[0]
		id, at = first.id, first.next.Truncate(time.Microsecond)
		client := ClientOf(id)
		ok = first.rng.uniform()*t.ceiling[client] < t.clientRate(client, at)
		t.advance(first)
		heap.Fix(&s.senders, 0)
		if ok {
			return id, at, true
		}
	}
	return 0, 0, false
}

// Switch continues with t, the same fleet's trace after a trigger has fired.
// The stream is then just what t's own would have been, provided that it has not
// yet given a request at or after the trigger's time.
func (s *Stream) Switch(t *Trace) { s.trace = t }

// Requests ranges over the requests of the given clients in order of time.
func (t *Trace) Requests(clients []int) iter.Seq[Request] {
	return func(yield func(Request) bool) {
		s := t.Stream(clients)
		for r, ok := s.Next(); ok && yield(r); r, ok = s.Next() {
		}
	}
}

// All ranges over every request of Lanternfeed's in order of time. It leaves out other services'.
func (t *Trace) All() iter.Seq[Request] {
	return t.Requests(t.fleet.Members["clients"].Clients)
}

// senders is a heap with the earliest candidate first. It never changes size.
type senders []sender

func (s senders) Len() int { return len(s) }
func (s senders) Less(i, j int) bool {
	return s[i].next < s[j].next || s[i].next == s[j].next && s[i].id < s[j].id
}
func (s senders) Swap(i, j int) { s[i], s[j] = s[j], s[i] }
func (senders) Push(any)        { panic("trace: a stream's clients are fixed") }
func (senders) Pop() any        { panic("trace: a stream's clients are fixed") }
