package dispatch

import (
	"math"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/directory"
	"github.com/lanternfeed/ebb/internal/control/governor"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Host is one gate process, as the cell knows it.
//
// Its times are those at which a job would have to leave the dispatcher. A job sent
// at freeAt arrives just as a core comes free, however far away the host is.
type Host struct {
	directory.Member
	// Link belongs to whoever carries out the Effects.
	Link any
	site *site
	// version is that of its model, if it states one.
	version  string
	grantKey []byte

	open, silent, using bool
	heardAt, pingedAt   mono.Time // pingedAt is zero unless an answer is awaited
	clock               mono.Remote
	newest              int64 // the latest clock that it has sent
	trip                time.Duration

	// The gate's last word, with the jobs sent since added to it.
	intake          pb.Intake
	crowded         bool
	starved         governor.Hosts
	slots           int
	idle            idleness
	blocked, owed   time.Duration
	at              mono.Time // when owed was true
	spare, variance float64
	// doubt is the standard deviation of owed, going by the last job.
	doubt  time.Duration
	unseen inTransit

	batching batching

	// quickTrip is about the quickest round trip of a gate that is shy.
	shy       bool
	quickTrip time.Duration

	// pace is how long jobs took lately, over what they cost on all hosts of its pool.
	pace    float64
	pacedAt mono.Time

	// contentUntil is, by plan, shortly after it last answered a client that takes nearly all answers.
	contentUntil map[string]mono.Time

	jobs    []*job
	lastJob uint64
	seen    uint64 // the last job that the gate has seen
	sentAt  mono.Time
}

// SetGates takes the directory's word on the cell's gates.
func (c *Cell) SetGates(now mono.Time, members []directory.Member) {
	c.now = now
	known := make(map[uint64]*Host, len(c.hosts))
	for _, h := range c.hosts {
		known[h.ID] = h
	}
	old := c.hosts
	c.hosts = make([]*Host, 0, len(members))
	for _, m := range members {
		h := known[m.ID]
		if delete(known, m.ID); h == nil {
			h = &Host{Member: m, site: c.siteNamed(siteName{m.Pool, m.Shard}), pace: 1}
			h.site.hosts = append(h.site.hosts, h)
			c.fx.Dial(h)
		}
		h.Usable, h.Opportunistic, h.Cores, c.hosts = m.Usable, m.Opportunistic, m.Cores, append(c.hosts, h)
		c.review(h)
	}
	for _, h := range old {
		if known[h.ID] != nil {
			c.Lost(now, h)
			c.removeFromSite(h)
			c.fx.Forget(h)
		}
	}
	c.checkService()
}

func (c *Cell) host(id uint64) *Host {
	if id == 0 {
		return nil
	}
	if i := slices.IndexFunc(c.hosts, func(h *Host) bool { return h.ID == id }); i >= 0 {
		return c.hosts[i]
	}
	return nil
}

// addrOf is "" for a gate that has left the cell.
func (c *Cell) addrOf(gate uint64) string {
	if h := c.host(gate); h != nil {
		return h.Addr
	}
	return ""
}

// Lost is the end of a connection to a gate. Its jobs may have run, so they are not sent again.
func (c *Cell) Lost(now mono.Time, h *Host) {
	c.now = now
	h.open, h.clock, h.newest, h.lastJob, h.unseen = false, mono.Remote{}, 0, 0, inTransit{}
	c.review(h)
	for len(h.jobs) > 0 {
		j := h.jobs[0]
		if c.abandon(j); len(j.part.copies) == 0 {
			c.lose(j.part.order)
		}
	}
	c.checkService()
}

// FromGate takes a gate's frame, which must not be changed afterwards. It reports
// false if that came from another process, which has the gate's old address.
func (c *Cell) FromGate(now mono.Time, h *Host, m *pb.FromGate) bool {
	if !h.open && m.Gate != h.ID {
		return false
	}
	c.now = now
	// Only a frame that shows that the gate can hear is a sign of life.
	alive := !h.open || m.Pong || m.Seen > h.seen
	revived := !h.open || h.silent && alive
	if alive {
		h.open, h.silent, h.heardAt, h.pingedAt = true, false, now, 0
	}
	c.countAnswer(m)
	c.hearVersion(h, m)
	c.hearUnfinished(h, m.Unfinished)
	if m.Gate != 0 {
		h.grantKey, h.shy = slices.Clone(m.GrantKey), m.Shy
	}
	if m.Clock >= h.newest { // Otherwise it is a large answer, and newer frames have overtaken it.
		h.hear(now, m)
	}
	c.review(h)
	if i := slices.IndexFunc(h.jobs, func(j *job) bool { return j.id == m.Job }); i >= 0 {
		c.jobNews(h.jobs[i], m)
	}
	if revived {
		c.checkService()
	}
	c.feed(h.site)
	c.cull(h.site)
	return true
}

func (h *Host) hear(now mono.Time, m *pb.FromGate) {
	if h.shy {
		h.learnQuickTrip(now, m.Seen)
	}
	h.newest, h.seen = m.Clock, m.Seen
	h.clock.Hear(now, mono.Time(m.Clock))
	h.trip, h.intake, h.crowded = window(m.TripNs), m.Intake, m.Crowded
	h.spare, h.variance = within(float64(m.Spare), leastSpare, float64(h.Cores)), within(float64(m.Variance), 0, maxVariance)
	h.setSlots(now, int(m.Open))
	h.blocked, h.owed, h.at, h.unseen = window(m.BlockedNs), window(m.OwedNs), now.Add(-h.trip), inTransit{}
	h.starved = governor.Hosts{Stolen: within(float64(m.Stolen), 0, 1), Squeezed: m.Squeezed}
	h.batching.hear(m.Batching)
	for _, j := range h.jobs {
		if j.id > m.Seen || slices.Contains(m.Awaited, j.id) {
			h.add(max(j.sentAt, h.at), j)
		}
	}
}

// inTransit is the bytes of jobs on their way to a gate. Small jobs overtake large ones, so the two are counted apart.
type inTransit struct{ small, large int }

func (t *inTransit) like(size int) *int {
	if size > largeJob {
		return &t.large
	}
	return &t.small
}

func (t *inTransit) hasRoom(size int) bool {
	ahead := *t.like(size)
	return ahead == 0 || ahead+size <= maxUnseen
}

// add counts a job that the gate has yet to see.
func (h *Host) add(now mono.Time, j *job) {
	h.owed, h.at = h.owedAt(now), now
	*h.unseen.like(j.size) += j.size
	takes := scale(j.cost.mean, h.pace/max(h.spare, 1))
	if h.batching.size > 0 {
		takes = scale(j.adds, 1/max(h.spare, 1))
	}
	if h.doubt = 0; h.batching.size == 0 {
		h.doubt = scale(takes, j.cost.of.model.Spread())
	}
	if !j.joins {
		h.setSlots(now, max(h.slots-1, 0))
	}
	if h.slots == 0 {
		h.owed += takes
	}
}

func (h *Host) owedAt(now mono.Time) time.Duration {
	if h.blocked > 0 {
		return h.owed
	}
	return max(0, h.owed-now.Sub(h.at))
}

// wait is how long a job sent now should wait for its core.
func (h *Host) wait(now mono.Time) time.Duration {
	if h.slots > 0 {
		return 0
	}
	return h.blocked + h.owedAt(now)
}

// paceAt trusts the host again as its record ages, since a slow host gets no work to prove itself on.
func (h *Host) paceAt(now mono.Time) float64 {
	if h.pace <= 1 {
		return h.pace
	}
	return 1 + (h.pace-1)*max(0, 1-now.Sub(h.pacedAt).Seconds()/paceMemory.Seconds())
}

func (h *Host) learnPace(now mono.Time, ran, cost time.Duration, gain float64) {
	pace := h.paceAt(now)
	// One job that met a hiccup moves the estimate only so far.
	h.pace, h.pacedAt = pace+(within(float64(ran)/float64(max(cost, 1)), pace/2, 2*pace)-pace)*gain, now
	h.pace = within(h.pace, 1/maxPace, maxPace)
}

// wide reports whether the host has so many spare cores that baseline seldom takes a job's. Its jobs need no rescue.
func (h *Host) wide() bool { return h.spare >= wideSpare }

func (h *Host) reached() bool { return h.Usable && h.open && !h.silent }

// review follows any change to whether a host can be used.
func (c *Cell) review(h *Host) {
	using := h.reached() && h.intake != pb.Intake_INTAKE_NONE
	if using != h.using {
		h.using, h.site.summedUntil = using, 0
		c.fx.Using(h, using)
		c.starve(h.site, c.now)
	}
	h.site.readyAt = min(h.site.readyAt, h.readyAt(c.now))
}

// checkHosts asks after gates that have said nothing for a while, and stops using those that do not answer.
func (c *Cell) checkHosts() {
	// After a pause of the dispatcher's own, answers may be lying unread.
	paused := c.now.Sub(c.checkAt) > busyCheck
	c.checkAt = c.now.Add(idleCheck)
	for _, h := range c.hosts {
		quiet := idleQuiet
		if len(h.jobs) > 0 {
			quiet = busyQuiet + h.trip
		}
		switch {
		case !h.open || h.silent:
			continue
		case h.pingedAt == 0 && c.now.Sub(h.heardAt) > quiet:
			h.pingedAt = c.now
			c.fx.ToGate(h, &pb.ToGate{Ping: true})
		case h.pingedAt == 0:
		case paused:
			h.pingedAt = c.now
		case c.now.Sub(h.pingedAt) > answerWithin+2*h.trip+h.bulk() && !c.cfg.NoDetection:
			h.silent = true
			c.review(h)
		}
		if len(h.jobs) > 0 || h.pingedAt != 0 {
			c.checkAt = c.now.Add(busyCheck)
		}
	}
}

// bulk is how long a ping may wait behind the host's jobs.
func (h *Host) bulk() (d time.Duration) {
	const perByte = 100 * time.Nanosecond
	for _, j := range h.jobs {
		d += time.Duration(j.size) * perByte
	}
	return d
}

func window(ns int64) time.Duration { return min(max(time.Duration(ns), 0), maxWindow) }

// within takes a number that is not one for the least.
func within(x, least, most float64) float64 {
	if math.IsNaN(x) {
		return least
	}
	return max(min(x, most), least)
}
