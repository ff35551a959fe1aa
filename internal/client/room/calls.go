package room

import (
	"hash/maphash"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

const (
	// A call follows one with the same context, start or trace that ended within callsApart, or with the same user within userApart.
	callsApart, userApart = 250 * time.Millisecond, 100 * time.Millisecond
	// What over mostCalls have had in common is no one request's, as with a server's own context or the user "anonymous".
	// A user's are counted anew after a pause of userReturns.
	mostCalls, userReturns = 128, 5 * time.Second
	// A call is expected to be followed if over followedShare of those at its place in a request lately were. Later places count as lastPlace.
	followedShare, lastPlace = 0.25, 7
	// The latest mostTraces signs are kept, or up to twice as many, and what is known of mostPlaces.
	mostTraces, mostPlaces = 4096, 4096
)

// Signs are what a call may have in common with others that the same request makes. Any may be zero.
type Signs struct {
	// Context is the channel that ends the call's context.
	Context <-chan struct{}
	// Start is any number that stands for the request's stated start.
	Start       int64
	Trace, User string
	// Away is how long ago its thread's last call returned.
	Away time.Duration
}

// Call is one call of Do, which may be among several that a request makes one after another.
type Call struct {
	// Partial says that its endpoint's cutoff does not bound the whole request, so that any hold may add to the request's tail.
	Partial bool
	// Held is for how long the request's earlier calls were held. Of that, HeldSinceStart was after this call's stated start.
	Held, HeldSinceStart time.Duration

	signs [kinds]sign
	place place
}

const (
	byStart = iota
	byContext
	byTrace
	byUser
	kinds
)

type sign struct {
	context <-chan struct{}
	number  uint64
}

// place is an endpoint, and how many calls a request had made before.
type place struct {
	endpoint uint64
	earlier  int
}

// trace is what the latest call with a sign has left for the next.
type trace struct {
	ended    mono.Time
	held     time.Duration
	place    place
	calls    int
	followed bool
}

// calls links the calls of each request. The zero value is ready.
type calls struct {
	recent, older map[sign]trace
	followed      map[place]float64
}

var seed = maphash.MakeSeed()

func signOf(text string) sign {
	if text == "" {
		return sign{}
	}
	return sign{number: maphash.String(seed, text)}
}

func (c *calls) find(s sign) trace {
	if t, ok := c.recent[s]; ok {
		return t
	}
	return c.older[s]
}

func (c *calls) begin(now mono.Time, endpoint string, s Signs) Call {
	call := Call{place: place{endpoint: signOf(endpoint).number}, signs: [kinds]sign{
		byStart: {number: uint64(s.Start)}, byContext: {context: s.Context}, byTrace: signOf(s.Trace), byUser: signOf(s.User),
	}}
	for kind, s := range call.signs {
		if s == (sign{}) {
			continue
		}
		t := c.find(s)
		if gap := now.Sub(t.ended); t.calls == 0 || t.calls > mostCalls || gap > callsApart || kind == byUser && gap > userApart {
			continue
		}
		if call.Held, call.place.earlier, call.Partial = t.held, min(t.place.earlier+1, lastPlace), kind != byStart; kind == byStart {
			call.HeldSinceStart = t.held
		}
		if !t.followed {
			t.followed = true
			c.recent[s] = t
			c.followed[t.place] += 1.0 / remembered
		}
		break
	}
	call.Partial = call.Partial || c.followed[call.place] > followedShare
	return call
}

// endsItsContext reports whether a call that has ended is likely the last with a context that is one request's.
func (c *calls) endsItsContext(call *Call) bool {
	context := call.signs[byContext]
	return context != sign{} && c.find(context).calls <= min(call.place.earlier+1, lastPlace) && c.followed[call.place] <= followedShare
}

func (c *calls) end(now mono.Time, call *Call, held time.Duration) {
	if c.recent == nil {
		*c = calls{map[sign]trace{}, map[sign]trace{}, map[place]float64{}}
	}
	if len(c.recent) >= mostTraces {
		clear(c.older)
		c.recent, c.older = c.older, c.recent
	}
	if len(c.followed) >= mostPlaces {
		clear(c.followed)
	}
	if share, ok := c.followed[call.place]; ok {
		c.followed[call.place] = share - share/remembered
	}
	for kind, s := range call.signs {
		if s == (sign{}) {
			continue
		}
		before := c.find(s)
		if kind == byUser && now.Sub(before.ended) > userReturns {
			before.calls = 0
		}
		c.recent[s] = trace{ended: now, held: call.Held + held, place: call.place, calls: before.calls + 1}
	}
}
