package room

import (
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

const (
	// LongestRest is how long a request is watched after its call. A context that lasts longer is no one request's.
	LongestRest = time.Second
	// One request in restSample is watched, or all of them while their mean rest is over leastRest.
	restSample, leastRest = 16, 2 * time.Millisecond
)

// rest is the work that an endpoint's requests do after their calls. It shows where a request's context ends with it.
type rest struct {
	// spread is the mean difference between one request's and the next's.
	mean, spread, latest time.Duration
	seen                 int
}

func (r *rest) note(took time.Duration) {
	if r.seen = min(r.seen+1, remembered); r.seen > 1 {
		r.spread += ((took - r.latest).Abs() - r.spread) / remembered
	}
	r.mean += (took - r.mean) / time.Duration(r.seen)
	r.latest = took
}

// Rest is a request that goes on after its call.
type Rest struct {
	crowd *crowd
	since mono.Time
	// counted says that it still has its place.
	counted bool
}

// Watched reports whether the room must be told of the request's end, with Finish.
func (r Rest) Watched() bool { return r.crowd != nil }

// restOf is zero for a call that another is expected to follow, since that one will stand for the request.
func (r *Room) restOf(now mono.Time, seat *Seat) Rest {
	own := seat.Place.crowd
	counted := own.rest.mean > leastRest
	if own.unwatched++; !counted && own.unwatched < restSample || !r.calls.endsItsContext(&seat.Call) {
		return Rest{}
	}
	own.unwatched = 0
	return Rest{own, now, counted}
}

// Finish notes that a watched request has ended, or else that nothing will show when it does.
func (r *Room) Finish(now mono.Time, rest Rest, ended bool) {
	if ended {
		rest.crowd.rest.note(max(now.Sub(rest.since), 0))
	} else {
		rest.crowd.rest.note(0)
	}
	if rest.counted {
		r.all.resting--
		rest.crowd.resting--
		r.free(now, rest.crowd)
	}
}
