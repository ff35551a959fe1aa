package uplift

import (
	"cmp"
	"math/bits"
)

// code leaves out the rollouts, which an [Hour] keeps for all of its tallies.
func (t *Tally) code(c *coder) {
	merged, outcomes := c.flag(t.merged), c.integer(int64(t.outcomes))
	issued, momentBits := t.issued.coded(c), int(c.integer(int64(t.momentBits))&31)
	if c.reading {
		t.merged, t.outcomes = t.merged || merged, t.outcomes+int(outcomes)
		for t.issued.join(issued); t.momentBits < momentBits || t.tooFine(); {
			t.coarsen()
		}
	}
	t.answered.code(c)
	eachKey(c, t.segments, func(key string) {
		if !c.reading {
			key = t.segments[key].name
		}
		_, s := t.segment(c.text(key))
		t.moments -= len(s.sticky.moments)
		s.code(c, t.momentBits-momentBits)
		t.moments += len(s.sticky.moments)
	})
	eachKey(c, t.cells, func(key row) {
		own := t.cells[key]
		if c.reading {
			cell := c.cell(Cell{})
			cell.Segment, _ = t.segment(cell.Segment)
			own = t.cell(cell, c.text(""), period{}.coded(c))
		} else {
			c.cell(key.Cell)
			c.text(own.plan)
			own.units.coded(c)
		}
		own.code(c)
	})
	for t.tooFine() {
		t.coarsen()
	}
}

func (p period) coded(c *coder) period { return period{c.integer(p.from), c.integer(p.to)} }

// code joins the moments that it reads, 2 to the power coarser at a time.
func (s *segmentTally) code(c *coder, coarser int) {
	c.count(&s.baseline.N, &s.baseline.L, &s.baseline.LL)
	c.sum(&s.baseline.Y, &s.baseline.LY)
	s.answers.code(c)
	s.answered.code(c)
	s.sticky.code(c, coarser)
}

func (a *answers) code(c *coder) {
	had := a.Outcomes
	c.sum(&a.Requests, &a.Outcomes, &a.NotPositive)
	if last, vary := c.number(a.Last), c.flag(a.Vary); a.Outcomes > had {
		a.Last, a.Vary = last, a.Vary || vary || had > 0 && last != a.Last
	}
}

func (l timeline) code(c *coder) {
	eachKey(c, l, func(at int64) {
		at = c.integer(at)
		a := l[at]
		if c.sum(&a.requests, &a.outcomes, &a.size); !c.firstFormat {
			c.sum(&a.enhanced, &a.ofEnhanced)
		}
		if l != nil {
			l[at] = a
		}
	})
	if len(l) >= maxTimes {
		l.thin()
	}
}

func (s *stickyTally) code(c *coder, coarser int) {
	sides := func(s *sums) {
		c.count(&s[0], &s[2])
		c.sum(&s[1], &s[3])
	}
	s.byUser.code(c, sides)
	s.turnoutByUser.code(c, func(s *sums) { s.code(c) })
	s.turnout.code(c)
	s.arms.code(c)
	eachKey(c, s.finely, func(group uint64) {
		own := entry(s.finely, uint64(c.integer(int64(group))))
		c.count(&own[0])
		c.sum(&own[1])
	})
	eachKey(c, s.moments, func(at int64) {
		own := entry(s.moments, c.integer(at)>>coarser)
		sides(&own.sums)
		c.count(&own.others)
	})
}

func (c *cellTally) code(to *coder) {
	c.byRequest.code(to, func(s *sums) {
		to.sum(&s[0])
		to.count(&s[1], &s[2], &s[3])
	})
	c.arms.code(to)
	c.turnout.code(to)
	for i, n := int64(0), to.integer(int64(len(c.served))); i < n && !to.bad; i++ {
		if to.reading {
			c.serve(to.text(""), to.number(0))
		} else {
			to.text(c.served[i].Version)
			to.number(c.served[i].Replies)
		}
	}
}

func (s *sums) code(c *coder) { c.sum(&s[0], &s[1], &s[2], &s[3]) }

func (g *grouped) code(c *coder, code func(*sums)) {
	for left := c.word(g.present); left != 0; left &= left - 1 {
		code(g.at(uint64(bits.TrailingZeros64(left))))
	}
}

func (t *turnout) code(c *coder) {
	for i := range t {
		arm := &t[i]
		c.sum(&arm.requests, &arm.outcomes, &arm.squares)
		arm.heaviest = max(arm.heaviest, c.number(arm.heaviest))
	}
}

func (a *arms) code(c *coder) {
	for i := range a {
		own := &a[i]
		c.count(&own.requests, &own.weight, &own.squaredWeight)
		c.sum(&own.nonzero, &own.logs, &own.squaredLogs)
		own.powers.code(c)
		own.lowest.code(c, -1)
		own.highest.code(c, 1)
		own.own.code(c)
		own.lent.code(c)
	}
}

// code keeps the mode that lies further in the direction, which is 1 or -1.
func (m *mode) code(c *coder, direction int) {
	switch other := (mode{c.number(m.value), c.number(m.count)}); {
	case !c.reading || other.count == 0:
	case m.count == 0 || cmp.Compare(other.value, m.value) == direction:
		*m = other
	case other.value == m.value:
		m.count += other.count
	}
}

func (p *products) code(c *coder) {
	p[0].code(c)
	for i := 1; i < len(p); i++ {
		c.count(&p[i][1], &p[i][2], &p[i][3])
	}
}
