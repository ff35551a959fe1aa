package client

import (
	"slices"
	"strings"
	"time"

	"github.com/lanternfeed/ebb/internal/client/choose"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Explanation is ebb.Explanation, which documents the fields.
type Explanation struct {
	Cutoff, Baseline, Held, Queued time.Duration
	Hosts                          string
	Chance                         float64
}

// trail is where an attempt's calls went.
type trail struct {
	hosts  []string // sorted
	queued time.Duration
}

func (t *trail) add(m *pb.ToClient, hosts []string) {
	t.queued = max(t.queued, time.Duration(m.QueuedNs))
	for _, host := range hosts {
		if i, found := slices.BinarySearch(t.hosts, host); !found {
			t.hosts = slices.Insert(t.hosts, i, host)
		}
	}
}

// explain is for a race that is over, or nil, and the decision that account gave. It leaves out the reply's own times.
func (r *race[T]) explain(d *choose.Decision, endpoint string) Explanation {
	e := Explanation{Chance: d.Assignment.Probability}
	var a *attempt
	if r != nil {
		if a = r.attempt; r.dropped != nil && r.dropped.place.Plan.Name == d.About {
			a = r.dropped
		}
	}
	if a == nil {
		e.Cutoff, _ = d.Terms.Cutoffs(endpoint)
		return e
	}
	e.Cutoff, e.Queued, e.Hosts = a.place.Cutoff.Sub(r.start), a.trail.queued, strings.Join(a.trail.hosts, ",")
	return e
}
