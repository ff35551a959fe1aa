package uplift

import (
	"errors"
	"slices"
)

const (
	firstHourFormat, hourFormat = 1, 3
	// OpenSeconds is how long after a request its notice is expected. An Hour keeps younger times apart, in case another version turns out to have served then.
	OpenSeconds = 30
)

var errBadHour = errors.New("a stored tally is damaged, or from a newer Ebb")

// An Hour holds sums that can be stored, and merged into a [Tally] for any outcome and either meaning of a missing one.
//
// Requests and each name's outcomes are summed apart, and both are counted as if they were the requests. A report takes
// the counts from the requests if a missing outcome is zero, and otherwise from the outcomes.
// A cell's sums are also kept apart wherever the version that served has changed.
type Hour struct {
	parts    map[part]*Tally
	levels   Levels
	rollouts Rollouts
	others   Rollouts // Of the records that these will be merged with.
	// spans is set in the sum of a whole report, whose rows are then final.
	spans map[Cell][]servingSpan
}

type part struct {
	outcomes bool
	name     string
	standing standing
}

// A standing says whether records are from a time whose notices arrived. The numbers are stored.
type standing int64

const (
	standsFair standing = iota
	standsUnfair
	// These are among the unfair ones too, but have since proved fair, or seem so for now.
	standsRedeemed
	standsTrusted
)

// NewHour returns empty sums. They can be merged with any that saw no change of version beyond those in others.
func NewHour(levels Levels, others Rollouts) *Hour {
	return &Hour{parts: map[part]*Tally{}, levels: levels, rollouts: Rollouts{}, others: others}
}

// NewSum returns an Hour to merge those of a report into, given all of their rollouts.
func NewSum(levels Levels, all Rollouts) *Hour {
	h := NewHour(levels, nil)
	h.spans = all.spans()
	return h
}

func (h *Hour) part(p part) *Tally {
	t := h.parts[p]
	if t == nil {
		t = NewTally(!p.outcomes)
		t.Levels, t.rollouts, t.spans, t.byUnit = h.levels, h.rollouts, h.spans, h.spans == nil
		if h.parts[p] = t; p.standing > standsUnfair {
			t.rollouts = Rollouts{} // h has counted these replies.
		}
	}
	return t
}

// Add counts a record. fair is the verdict of [FairIDs], or true if its request's notice has come.
func (h *Hour) Add(r *Record, fair bool) {
	if fair {
		h.add(r, standsFair)
	} else {
		h.add(r, standsUnfair)
	}
}

// Redeem makes a record count as fair, once h is merged with the sums that have it as unfair.
// Unless that is sure, it is only trusted; see [Hour.MergeUntrusted].
func (h *Hour) Redeem(r *Record, sure bool) {
	if sure {
		h.add(r, standsRedeemed)
	} else {
		h.add(r, standsTrusted)
	}
}

func (h *Hour) add(r *Record, s standing) {
	half := *r
	if r.First {
		half.HasOutcome = false
		h.part(part{standing: s}).count(&half, true)
	}
	if r.HasOutcome {
		half.First, half.HasOutcome, half.Name = false, true, ""
		h.part(part{true, r.Name, s}).count(&half, true)
	}
}

// Expect keeps h's sums fit to be merged with a record that it is not given.
func (h *Hour) Expect(r *Record) { h.others.Add(r) }

// Rollouts returns those of h's records, and of the others that it knows of.
func (h *Hour) Rollouts() Rollouts {
	all := Rollouts{}
	all.join(h.rollouts)
	all.join(h.others)
	return all
}

// Close makes h's rollouts as small as they can be, and puts the others' among them. Nothing more may be added to its time.
func (h *Hour) Close() {
	all := h.Rollouts()
	clear(h.rollouts)
	h.rollouts.JoinWhole(all)
}

// Size is how many cells and segments h has.
func (h *Hour) Size() (n int) {
	for _, t := range h.parts {
		n += len(t.cells) + len(t.segments)
	}
	return n
}

// Bytes is roughly the memory that h takes.
func (h *Hour) Bytes() int {
	const large, small = 4000, 80
	n := large * h.Size()
	for _, t := range h.parts {
		for _, s := range t.segments {
			n += large + small*(len(s.answered)+len(s.sticky.finely)+len(s.sticky.moments))
		}
	}
	return n
}

// storedBytes is about the size of h's stored sums. A buffer that grew to it would take over twice the memory.
func (h *Hour) storedBytes() (n int) {
	const cell, group, segment = 700, 32, 8000
	for _, t := range h.parts {
		n += segment * len(t.segments)
		for _, c := range t.cells {
			n += cell + group*len(c.byRequest.each)
		}
	}
	return n
}

// Tidy joins the sums of times that the same versions served, but for those within OpenSeconds of now.
// It reports false if some sums span a change of version, and so must be made again from their records.
func (h *Hour) Tidy(now int64) (sound bool) {
	changes := map[Cell][]int64{}
	for plan, o := range h.Rollouts() {
		for _, run := range o.runs() {
			changes[plan] = append(changes[plan], run.from)
		}
	}
	sound = true
	var scratch coder
	for _, t := range h.parts {
		apart := t.cells
		t.cells, t.places = map[row]*cellTally{}, nil
		for key, own := range apart {
			cuts := changes[key.plan()]
			next, _ := slices.BinarySearch(cuts, own.units.from+1)
			sound = sound && (next == len(cuts) || own.units.to <= cuts[next])
			if key.unit < 0 || own.units.to*servingSeconds+OpenSeconds <= now {
				key.unit = -1 - int64(next) // No record's unit is negative.
			}
			if to := t.cells[key]; to == nil {
				t.cells[key] = own
			} else {
				to.units.join(own.units)
				merge(to.code, own.code, &scratch)
			}
		}
	}
	return sound
}

// Encode returns h's stored form: what [Rollouts.Merge] reads, and what [Hour.Merge] reads besides.
func (h *Hour) Encode() (rollouts, sums []byte) {
	head, body := coder{data: []byte{hourFormat}}, coder{data: make([]byte, 0, h.storedBytes())}
	for _, t := range h.parts {
		t.answered.thin()
		for _, s := range t.segments {
			s.answered.thin()
		}
	}
	h.rollouts.code(&head)
	h.code(&body, true)
	return head.data, body.data
}

func (h *Hour) code(c *coder, trust bool) {
	eachKey(c, h.parts, func(p part) {
		if p = (part{c.flag(p.outcomes), c.text(p.name), standing(c.integer(int64(p.standing)))}); trust || p.standing != standsTrusted {
			h.part(p).code(c)
		} else {
			NewTally(false).code(c)
		}
	})
}

// Merge adds another Hour's stored form. After an error, h is of no use.
func (h *Hour) Merge(rollouts, sums []byte) error { return h.merge(rollouts, sums, true) }

// MergeUntrusted is Merge, but the records that the other only trusted count as unfair again.
func (h *Hour) MergeUntrusted(rollouts, sums []byte) error { return h.merge(rollouts, sums, false) }

func (h *Hour) merge(rollouts, sums []byte, trust bool) error {
	if h.spans == nil {
		if err := h.rollouts.Merge(rollouts); err != nil {
			return err
		}
	}
	c := coder{data: sums, reading: true, firstFormat: len(rollouts) > 0 && rollouts[0] == firstHourFormat}
	if h.code(&c, trust); c.bad || len(c.data) > 0 {
		return errBadHour
	}
	return nil
}

// Names lists the names that outcomes have had, and the empty one, in order.
func (h *Hour) Names() []string {
	names := []string{""}
	for p := range h.parts {
		names = append(names, p.name)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// Fill gives an empty Tally what it would have made of the records behind a sum.
func (h *Hour) Fill(t *Tally) {
	t.spans = h.spans
	for s := range standsTrusted + 1 {
		for _, p := range []part{{standing: s}, {true, t.Name, s}} {
			if from := h.parts[p]; from != nil && (t.missingIsZero || s <= standsUnfair) {
				t.fill(p, from)
			}
		}
	}
}

func (t *Tally) fill(p part, from *Tally) {
	if p.standing == standsUnfair && t.missingIsZero {
		t.outcomes, t.unnoticed = t.outcomes+from.outcomes, t.unnoticed+from.outcomes
		for key, c := range from.cells {
			for _, s := range c.served {
				key.Segment, _ = t.segment(from.segments[key.Segment].name)
				t.cell(key.Cell, c.plan, c.units).serve(s.Version, s.Replies)
			}
		}
		return
	}
	if p.standing > standsUnfair { // Their outcomes and replies have just been counted.
		t.outcomes, t.unnoticed = t.outcomes-from.outcomes, t.unnoticed-from.outcomes
		for _, c := range from.cells {
			c.served = nil
		}
	}
	var written coder
	from.code(&written)
	t.code(&coder{data: written.data, reading: true, skipCounts: p.outcomes == t.missingIsZero})
}
