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
	// The means that size the room rest on about so many requests.
	steadyMean = 256
)

// crowd is the requests in progress that may be under one limit.
type crowd struct {
	// Of the open ones, some are held, and some have had their holds ended and await Unhold.
	open, held, ended int
	// inside is the peak of baselines that had entered. whole counts those that had only started too, since they may have had their workers.
	inside, whole peak
	// outside is the mean number that have started and not entered.
	outside float64
	// usual is the mean number of baselines that an arrival finds. work and rest are the mean times, in seconds, of a baseline and of what follows it.
	usual, work, rest float64
	left              uint
	entries           [mostEntries]entry
	entered           uint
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
	c.usual += (float64(c.latest(0).baselines-1) - c.usual) / float64(min(c.entered, steadyMean))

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

func (c *crowd) leave(work, rest time.Duration) {
	c.open--
	c.left++
	c.work += (work.Seconds() - c.work) / float64(min(c.left, steadyMean))
	c.rest += (rest.Seconds() - c.rest) / float64(min(c.left, remembered))
}

// forRests is how many places must stay free for those who come while a reply that has made way does its rest.
func (c *crowd) forRests() int {
	if c.rest == 0 {
		return 0
	}
	most, ratio := float64(c.inside.most()), c.rest/max(c.work, 1e-9)
	room := c.usual + (most-c.usual)*usable(ratio) - math.Sqrt(most*min(2*ratio, 1))
	return max(c.inside.room()-int(room), 0)
}

// spare is how many more requests may enter while replies are held.
func (c *crowd) spare() int {
	unseen := int(c.outside + 2*math.Sqrt(c.outside))
	return max(min(c.inside.room(), max(c.whole.room(), c.inside.room())-unseen)-c.forRests(), 1) - (c.open - c.ended)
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

func (p *peak) most() int { return max(p.present, p.former, 1) }

func (p *peak) room() int { return roomUnder(p.most()) }

// roomUnder leaves places for requests that arrive together, before a reply can make way.
func roomUnder(most int) int { return most - int(math.Sqrt(float64(most-1))) }
