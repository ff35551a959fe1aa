package policy

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/failure"
	"github.com/lanternfeed/ebb/internal/client/choose"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// troubleMemory outlasts the gaps between the attempts of a plan that always fails, and is therefore seldom tried.
	troubleMemory = 10 * time.Second
	// maxTroubles bounds the plans and causes, and maxTroubleTexts the texts of each.
	maxTroubles, maxTroubleTexts = 256, 16
)

// troubles is why plans have lately failed, or not been sent.
type troubles struct {
	causes map[troubleKey]*trouble
	// ran counts each plan's attempts that ran to their end. A late one may never have begun, and says nothing of failures.
	ran map[string]float64
}

type troubleKey struct{ plan, cause string }

type trouble struct {
	// count is over troubleMemory, and recent over statusMemory, as endings are.
	count, recent float64
	texts         map[string]float64
}

// fadeCounts scales counts, and forgets those that have become small.
func fadeCounts[K comparable](counts map[K]float64, keep float64) {
	for k := range counts {
		if counts[k] *= keep; counts[k] < 0.01 {
			delete(counts, k)
		}
	}
}

func (t *troubles) learn(elapsed time.Duration, r *pb.ClientReport) {
	keep := fade(elapsed, troubleMemory)
	fadeCounts(t.ran, keep)
	for k, c := range t.causes {
		c.count, c.recent = c.count*keep, c.recent*fade(elapsed, statusMemory)
		if fadeCounts(c.texts, keep); c.count < 0.01 {
			delete(t.causes, k)
		}
	}
	for _, e := range r.GetEndings() {
		if reason := choose.Reason(e.Reason); reason.Attempted() && reason != choose.Refused && reason != choose.Capped && reason != choose.Late && (len(t.ran) < maxTroubles || t.ran[e.Plan] > 0) {
			t.ran[e.Plan] += float64(e.Count)
		}
	}
	for _, from := range r.GetTroubles() {
		k := troubleKey{from.Plan, from.Cause}
		if t.causes[k] == nil && len(t.causes) < maxTroubles {
			t.causes[k] = &trouble{texts: map[string]float64{}}
		}
		if c := t.causes[k]; c != nil {
			c.add(from)
		}
	}
}

func (c *trouble) add(from *pb.Trouble) {
	c.count, c.recent = c.count+float64(from.Count), c.recent+float64(from.Count)
	for _, text := range from.Texts {
		c.texts[text.Text] += float64(text.Count)
	}
	if len(c.texts) > maxTroubleTexts {
		for _, rare := range c.ranked()[maxTroubleTexts:] {
			delete(c.texts, rare)
		}
	}
}

// ranked returns the texts, the commonest first.
func (c *trouble) ranked() []string {
	return slices.SortedFunc(maps.Keys(c.texts), func(a, b string) int { return cmp.Or(cmp.Compare(c.texts[b], c.texts[a]), cmp.Compare(a, b)) })
}

// of returns a plan's troubles, the commonest first. requests is all recent ones.
func (t *troubles) of(plan string, requests float64) (list []*pb.TroubleStatus) {
	for k, c := range t.causes {
		if k.plan != plan {
			continue
		}
		s := &pb.TroubleStatus{Cause: k.cause, Share: min(ratio(c.recent, requests), 1)}
		if k.cause != string(failure.NoDispatcher) {
			s.OfAttempts = min(ratio(c.count, t.ran[plan]), 1)
		}
		if texts := c.ranked(); len(texts) > 0 {
			s.Text = texts[0]
		}
		if max(s.Share, s.OfAttempts) >= leastShown {
			list = append(list, s)
		}
	}
	slices.SortFunc(list, func(a, b *pb.TroubleStatus) int {
		return cmp.Or(cmp.Compare(b.OfAttempts, a.OfAttempts), cmp.Compare(a.Cause, b.Cause))
	})
	return list
}
