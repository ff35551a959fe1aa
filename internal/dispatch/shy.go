package dispatch

import (
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// A shy gate gets no CPU while baseline has all of its cores. It cannot say that it is blocked, or that a job is stuck.
// So it is pinged with each job, and its silence is taken to say so. That gains a quarter on one core: see journal/a-twin-on-several-cores.md.

const (
	// A shy gate has shyPatience, beyond two round trips, to say that it has a job. It has twice that beyond the job's cost to answer.
	shyPatience = 1500 * time.Microsecond
	// Shy gates are checked at most every shyCheck.
	shyCheck = 250 * time.Microsecond
)

// learnQuickTrip takes a frame's word on the last job seen. The trip that a shy gate measures itself counts its waits too.
func (h *Host) learnQuickTrip(now mono.Time, seen uint64) {
	const rise, fall = 64, 2
	if i := slices.IndexFunc(h.jobs, func(j *job) bool { return j.id == seen && j.id > h.seen }); i >= 0 {
		h.quickTrip += min(max(h.quickTrip, time.Millisecond)/rise, (now.Sub(h.jobs[i].sentAt)-h.quickTrip)/fall)
	}
}

// overdueAt is when a shy gate should have said that it has a job, or else have answered it.
func (h *Host) overdueAt(j *job) mono.Time {
	if j.id > h.seen {
		return j.sentAt.Add(2*h.quickTrip + shyPatience)
	}
	return max(j.sentAt, h.at).Add(scale(j.cost.mean, h.pace) + 2*h.quickTrip + 2*shyPatience)
}

// checkShy copies overdue jobs to other hosts. A host that baseline must have filled gets no more until it speaks.
func (c *Cell) checkShy() {
	c.shyAt = Never
	var overdue []*job
	for _, h := range c.hosts {
		for _, j := range h.jobs {
			switch {
			case !h.shy || j.stuck || j.part.step().Withheld > 0:
			case c.now < h.overdueAt(j):
				c.shyAt = min(c.shyAt, max(h.overdueAt(j), c.now.Add(shyCheck)))
			default:
				overdue = append(overdue, j)
			}
		}
	}
	for _, j := range overdue {
		h := j.host
		if !slices.Contains(h.jobs, j) { // Its order has been dropped meanwhile.
			continue
		}
		if j.id > h.seen || h.Cores == 1 {
			h.setSlots(c.now, 0)
			h.blocked = max(h.blocked, shyPatience)
		}
		if j.stuck = true; c.mayCopy(j.part) {
			c.placeAgain(j.part, h.site)
			c.starve(h.site, c.now)
		}
	}
}
