package room

import (
	"math"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

const (
	// A peak is remembered for one to two eras. Each lasts eraSpan, or eraRequests if those take longer.
	eraSpan, eraRequests = time.Minute, 1000
	// A request's time before it entered is compared with at most mostEntries others.
	mostEntries = 256
)

// crowd is the requests in progress that may be under one limit.
type crowd struct {
	// Of the open ones, some are held, and some have had their holds ended and await Unhold.
	open, held, ended int
	// inside is the peak of baselines that had entered. whole counts those that had only started too, since they may have had their workers.
	inside, whole peak
	// outside is the mean number that have started and not entered.
	outside float64
	entries [mostEntries]entry
	entered uint
}

type entry struct {
	at, start mono.Time
	baselines int // that had entered, with this one
}

func (c *crowd) latest(ago uint) *entry { return &c.entries[(c.entered-ago)%mostEntries] }

func (c *crowd) enter(now, start mono.Time) {
	c.open++
	c.entered++
	*c.latest(0) = entry{now, start, c.open - c.held - c.ended}
	c.inside.note(now, c.latest(0).baselines)

	// Requests are seen only as they enter, so those in progress are counted afterwards, as of the first entry since this one's start.
	var since uint
	for since+1 < min(c.entered, mostEntries) && c.latest(since+1).at > start {
		since++
	}
	then := c.latest(since)
	whole := then.baselines
	for ago := range since {
		if c.latest(ago).start < then.at {
			whole++
		}
	}
	c.whole.note(now, whole)
	c.outside += (float64(since) - c.outside) / remembered
}

// spare is how many more requests may enter while replies are held.
func (c *crowd) spare() int {
	unseen := int(c.outside + 2*math.Sqrt(c.outside))
	return max(min(c.inside.room(), max(c.whole.room(), c.inside.room())-unseen), 1) - (c.open - c.ended)
}

// peak is the most baselines that have been in progress at once, in this era and the one before.
type peak struct {
	present, former int
	since           mono.Time
	requests        int
}

func (p *peak) note(now mono.Time, baselines int) {
	if p.requests++; p.requests > eraRequests && now.Sub(p.since) > eraSpan {
		*p = peak{former: p.present, since: now}
	}
	p.present = max(p.present, baselines)
}

func (p *peak) room() int { return roomUnder(max(p.present, p.former, 1)) }

// roomUnder leaves places for requests that arrive together, before a reply can make way.
func roomUnder(most int) int { return most - int(math.Sqrt(float64(most-1))) }
