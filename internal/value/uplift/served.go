package uplift

import (
	"cmp"
	"maps"
	"slices"
)

// Only a delivered reply says which version of a model served it, and delivery is not random. So
// replies are never compared by version. Time is split instead, and each span keeps both of its arms.
const (
	servingSeconds = 20
	// A span with fewer replies than this may have had one version by chance.
	leastSpanReplies = 200
)

// A serving is what served a plan's replies for a time: one version, which is empty if the hosts stated none, or several.
type serving struct {
	version string
	mixed   bool
}

// A servingSpan begins at from, in units of servingSeconds, and lasts until the next.
type servingSpan struct {
	serving
	from    int64
	replies int
}

// A rollout is what served one configured version of a plan, by unit of time.
type rollout map[int64]servingSpan

func (o rollout) add(r *Record) {
	at, own := r.Issued/servingSeconds, serving{version: r.Served}
	was := o[at]
	if was.replies > 0 && was.serving != own {
		own = serving{mixed: true}
	}
	o[at] = servingSpan{own, at, was.replies + 1}
}

// spans returns nil if all of the time is alike.
func (o rollout) spans() (spans []servingSpan) {
	for _, at := range slices.Sorted(maps.Keys(o)) {
		if last := len(spans) - 1; last >= 0 && spans[last].serving == o[at].serving {
			spans[last].replies += o[at].replies
		} else {
			spans = append(spans, o[at])
		}
	}
	for i := range spans {
		if spans[i].replies < leastSpanReplies {
			spans[i].serving = serving{mixed: true}
		}
	}
	if spans = slices.CompactFunc(spans, func(a, b servingSpan) bool { return a.serving == b.serving }); len(spans) < 2 {
		return nil
	}
	return spans
}

// Split returns an empty Tally that keeps apart the times in which different versions served a
// plan, to be given the same records. It returns nil if there were no such times.
func (t *Tally) Split() *Tally {
	t.notices.settleAll(t.count)
	next := NewTally(t.missingIsZero)
	next.MissingAtRandom = t.MissingAtRandom
	for plan, o := range t.rollouts {
		if spans := o.spans(); spans != nil {
			next.spans[plan] = spans
		}
	}
	if len(next.spans) == 0 {
		return nil
	}
	return next
}

// A row is what a Tally gives one estimate for.
type row struct {
	Cell
	serving
}

func (r row) compare(s row) int {
	return cmp.Or(r.Cell.compare(s.Cell), cmp.Compare(indicator(r.mixed), indicator(s.mixed)), cmp.Compare(r.version, s.version))
}

func (t *Tally) rowOf(cell Cell, issued int64) row {
	spans := t.spans[cell.plan()]
	if spans == nil {
		return row{Cell: cell}
	}
	i, _ := slices.BinarySearchFunc(spans[1:], issued/servingSeconds+1, func(s servingSpan, at int64) int { return cmp.Compare(s.from, at) })
	return row{cell, spans[i].serving}
}

// ServedBy counts the enhanced replies of one version of a model. Version is empty if the hosts stated none.
type ServedBy struct {
	Version string  `json:"version"`
	Replies float64 `json:"enhanced_replies"`
}

// delivered counts an enhanced reply.
func (t *Tally) delivered(c *cellTally, r *Record) {
	plan := Cell{Plan: nameKey(r.Plan), Version: r.Version}
	if t.rollouts[plan] == nil {
		t.rollouts[plan] = rollout{}
	}
	t.rollouts[plan].add(r)
	i, found := slices.BinarySearchFunc(c.served, r.Served, func(s ServedBy, version string) int { return cmp.Compare(s.Version, version) })
	if !found {
		c.served = slices.Insert(c.served, i, ServedBy{Version: r.Served})
	}
	c.served[i].Replies += 1 / r.SampleRate
	c.replies += 1 / r.SampleRate
}
