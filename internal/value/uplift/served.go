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

func (o rollout) add(s servingSpan) {
	was := o[s.from]
	if was.replies > 0 && was.serving != s.serving {
		s.serving = serving{mixed: true}
	}
	s.replies += was.replies
	o[s.from] = s
}

// Rollouts says which versions served each configured version of a plan, and when.
type Rollouts map[Cell]rollout

func (all Rollouts) of(plan Cell) rollout {
	o := all[plan]
	if o == nil {
		o = rollout{}
		all[plan] = o
	}
	return o
}

// Add counts a record, if it is the first news of an enhanced reply.
func (all Rollouts) Add(r *Record) {
	if r.First && r.Delivered && r.Plan != "" && !r.Sticky {
		all.of(Cell{Plan: nameKey(r.Plan), Version: r.Version}).add(servingSpan{serving{version: r.Served}, r.Issued / servingSeconds, 1})
	}
}

func (all Rollouts) join(others Rollouts) {
	for plan, other := range others {
		own := all.of(plan)
		for _, s := range other {
			own.add(s)
		}
	}
}

// JoinWhole adds rollouts whose time nothing else will be added to, and keeps only where they change.
func (all Rollouts) JoinWhole(others Rollouts) {
	for plan, other := range others {
		for _, run := range other.runs() {
			all.of(plan).add(run)
		}
	}
}

// Merge adds what [Hour.Encode] gave.
func (all Rollouts) Merge(data []byte) error {
	c := coder{data: data, reading: true}
	if format := c.take(1)[0]; format < firstHourFormat || format > hourFormat {
		return errBadHour
	}
	if all.code(&c); c.bad {
		return errBadHour
	}
	return nil
}

func (all Rollouts) code(c *coder) {
	eachKey(c, all, func(plan Cell) {
		o := all.of(c.cell(plan))
		eachKey(c, o, func(at int64) {
			s := o[at]
			if s = (servingSpan{serving{c.text(s.version), c.flag(s.mixed)}, c.integer(at), int(c.integer(int64(s.replies)))}); c.reading {
				o.add(s)
			}
		})
	})
}

func (all Rollouts) spans() map[Cell][]servingSpan {
	byPlan := map[Cell][]servingSpan{}
	for plan, o := range all {
		if spans := o.spans(); spans != nil {
			byPlan[plan] = spans
		}
	}
	return byPlan
}

// runs joins neighboring units that were served alike.
func (o rollout) runs() (spans []servingSpan) {
	for _, at := range slices.Sorted(maps.Keys(o)) {
		if last := len(spans) - 1; last >= 0 && spans[last].serving == o[at].serving {
			spans[last].replies += o[at].replies
		} else {
			spans = append(spans, o[at])
		}
	}
	return spans
}

// spans returns nil if all of the time is alike.
func (o rollout) spans() []servingSpan {
	spans := o.runs()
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
// plan, to be given the same records. It also knows in advance whose notices arrive.
// Split returns nil if there were no such times, and t has judged no record early.
func (t *Tally) Split() *Tally {
	t.notices.settleAll(t.count)
	next := NewTally(t.missingIsZero)
	next.MissingAtRandom, next.Name, next.Levels, next.spans = t.MissingAtRandom, t.Name, t.Levels, t.rollouts.spans()
	if len(next.spans) == 0 && !t.notices.hasty {
		return nil
	}
	next.notices.blocks, next.notices.whole = t.notices.blocks, t.notices.whole
	return next
}

// A row is what a Tally gives one estimate for.
type row struct {
	Cell
	serving
	unit int64 // Only in an Hour.
}

func (r row) compare(s row) int {
	return cmp.Or(r.Cell.compare(s.Cell), cmp.Compare(indicator(r.mixed), indicator(s.mixed)), cmp.Compare(r.version, s.version))
}

func (t *Tally) rowOf(cell Cell, unit int64) row {
	if t.byUnit {
		return row{Cell: cell, unit: unit}
	}
	spans := t.spans[cell.plan()]
	if spans == nil {
		return row{Cell: cell}
	}
	i, _ := slices.BinarySearchFunc(spans[1:], unit+1, func(s servingSpan, at int64) int { return cmp.Compare(s.from, at) })
	return row{Cell: cell, serving: spans[i].serving}
}

// ServedBy counts the enhanced replies of one version of a model. Version is empty if the hosts stated none.
type ServedBy struct {
	Version string  `json:"version"`
	Replies float64 `json:"enhanced_replies"`
}

// serve counts enhanced replies.
func (c *cellTally) serve(version string, replies float64) {
	i, found := slices.BinarySearchFunc(c.served, version, func(s ServedBy, version string) int { return cmp.Compare(s.Version, version) })
	if !found {
		c.served = slices.Insert(c.served, i, ServedBy{Version: version})
	}
	c.served[i].Replies += replies
	c.replies += replies
}
