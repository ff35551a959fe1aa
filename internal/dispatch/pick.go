package dispatch

import (
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// pick returns the host that would finish a part soonest, of the next few that are ready for it.
// With none, again is when one should be, if it is only a matter of time.
func (c *Cell) pick(s *site, p *part) (best *Host, again mono.Time) {
	// With no other host to wait for, the gate's own queue is the better place. A
	// rescue is more urgent than what a replica has, and takes its core.
	eager := p.rescued() || len(s.hosts) == 1 && p.order.begun
	if !eager && c.now < s.readyAt {
		return nil, s.readyAt
	}
	if c.awaitsSiblings(s, p) {
		return nil, Never
	}
	hosts, size, first := c.hostsFor(s, p), p.size(), 0
	if len(hosts) > fewHosts {
		first = s.turn
	}
	var least time.Duration
	again, soonest := Never, Never
	for i, offers := 0, 0; i < len(hosts) && offers < fewHosts; i++ {
		at := (first + i) % len(hosts)
		h := hosts[at]
		readyAt := h.readyAt(c.now)
		if s.turn, soonest = at+1, min(soonest, readyAt); !h.accepts(p, size) {
			continue
		}
		var takes time.Duration
		if readyAt <= c.now || eager && h.batching.size == 0 {
			takes, readyAt = h.offer(c.now, p)
		}
		if readyAt > c.now {
			again = min(again, readyAt)
			continue
		}
		offers++
		// Among equals, the host that has gone longest without a job.
		if takes -= scale(min(c.now.Sub(h.sentAt), turnAge), turnWeight); best == nil || takes < least {
			best, least = h, takes
		}
	}
	if best == nil && len(hosts) == len(s.hosts) {
		s.readyAt = soonest
	}
	return best, again
}

func (h *Host) accepts(p *part, size int) bool {
	return h.using && (h.intake != pb.Intake_INTAKE_BEGUN || p.order.begun) && h.unseen.hasRoom(size) && !p.tried(h)
}

// readyAt is when the host should be sent its next job. That is Never if it is not only a matter of time.
func (h *Host) readyAt(now mono.Time) mono.Time {
	ahead := h.wait(now) - h.batching.lead()
	if h.slots == 0 && h.blocked == 0 && h.doubt > feedAhead {
		ahead = h.at.Add(h.owed + overdueSigmas*h.doubt).Sub(now)
	}
	switch {
	case !h.using:
		return Never
	case ahead <= 0 || h.batching.filling(now):
		return now
	case h.blocked > 0:
		return Never
	}
	return now.Add(ahead)
}

// offer returns how long a host would take to answer a part. If that is too long, readyAt is after now.
func (h *Host) offer(now mono.Time, p *part) (takes time.Duration, readyAt mono.Time) {
	if h.batching.size > 0 {
		return h.offerBatch(now, p)
	}
	run := scale(p.costAt(h.site).mean, h.paceAt(now)) + h.trip
	if now.Add(run-h.slack(now, p)) > p.finishBy {
		return 0, Never
	}
	if h.slots == 0 {
		run += h.doubt
	}
	return h.wait(now) + run, now
}

// slack is how much less time than its mean a part is still worth starting with.
func (h *Host) slack(now mono.Time, p *part) time.Duration {
	e := p.costAt(h.site)
	return scale(e.mean-e.least, h.paceAt(now))
}
