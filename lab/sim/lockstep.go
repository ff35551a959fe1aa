package sim

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/lab/scenario"
)

// The loops run side by side for an epoch, and then exchange messages. The control
// plane runs one epoch behind the cells. So what a cell sends arrives on time, and
// what the control plane sends waits for up to an epoch.
const (
	shortEpoch = time.Millisecond
	// A large fleet takes long epochs while nothing is happening to it.
	// In a short one a cell does too little to repay loading it into a core's cache.
	longEpoch = 50 * time.Millisecond
	// newsTakes is how long after a fault the epochs stay short.
	newsTakes = 200 * time.Millisecond
)

// epoch returns the length of the next epoch. It depends on the run alone, not on the machine.
func (w *world) epoch() time.Duration {
	nearest := longEpoch
	for _, l := range w.loops {
		nearest = min(nearest, l.nearest)
	}
	now := w.now.Sub(origin)
	if nearest == longEpoch && now%longEpoch == 0 && len(w.fleet.Hosts) >= 2*scenario.StandardHosts && !w.eventful(now) {
		return longEpoch
	}
	// No message of extra work may arrive within the epoch that it is sent in.
	return min(nearest, shortEpoch-time.Duration(w.now)%shortEpoch)
}

// eventful reports whether news of some event may soon be on its way from the control plane.
func (w *world) eventful(now time.Duration) bool {
	near := func(edge, lasts time.Duration) bool { return edge-2*longEpoch < now && now < edge+lasts+newsTakes }
	for i := range w.timeline {
		o := &w.timeline[i]
		if near(o.Start, o.SpreadMs.Duration()) || near(o.Start+o.NoticeMs.Duration(), o.SpreadMs.Duration()) || near(o.End, 0) ||
			o.Kind == scenario.Network && len(o.On.Roles)+len(o.On.Servers) > 0 && o.Active(now) {
			return true
		}
	}
	return false
}

// sendsWork notes that extra work will pass between two nodes. If they are on different
// loops, the epochs are short enough from then on for it to be on time.
func (n *node) sendsWork(to *node) {
	if n.loop != to.loop {
		n.nearest = min(n.nearest, n.leastHop(to))
	}
}

func (l *loop) leader() *loop {
	for l.follows != nil {
		l = l.follows
	}
	return l
}

// crew runs epochs on as many cores as pay.
type crew struct {
	control *loop
	loops   []*loop
	teams   [][]*loop
	peakRPS float64
	epochs  int

	helpers int
	orders  chan mono.Time
	taken   atomic.Int64
	working sync.WaitGroup
}

// newCrew takes the control plane's loop first.
func newCrew(loops []*loop, peakRPS float64) *crew {
	c := &crew{control: loops[0], loops: loops[1:], peakRPS: peakRPS, orders: make(chan mono.Time, len(loops))}
	c.helpers = min(runtime.GOMAXPROCS(0), len(c.loops)) - 1
	for range c.helpers {
		go func() {
			for end := range c.orders {
				c.work(end)
				c.working.Done()
			}
		}()
	}
	c.formTeams()
	return c
}

func (c *crew) stop() { close(c.orders) }

// step runs one epoch. The control plane goes first, alone, and only up to the epoch's start.
func (c *crew) step(start, end mono.Time) {
	const requestsPerHelper = 4
	c.control.runUntil(start)
	c.control.forward()
	c.epochs++
	c.taken.Store(0)
	woken := min(c.helpers, len(c.teams)-1, int(end.Sub(start).Seconds()*c.peakRPS/requestsPerHelper))
	c.working.Add(woken)
	for range woken {
		c.orders <- end
	}
	c.work(end)
	c.working.Wait()
	for _, l := range c.loops {
		if l.forward(); len(l.joining) > 0 {
			l.join()
			c.formTeams()
		}
	}
}

func (c *crew) work(end mono.Time) {
	for i := int(c.taken.Add(1)) - 1; i < len(c.teams); i = int(c.taken.Add(1)) - 1 {
		team := c.teams[i]
		for turn := range team {
			team[(c.epochs+turn)%len(team)].runUntil(end) // None always has the first claim on what they share.
		}
	}
}

func (l *loop) join() {
	for _, team := range l.joining {
		if *team == nil {
			*team = l
		} else if leader := (*team).leader(); leader != l.leader() {
			l.leader().follows = leader
		}
	}
	l.joining = nil
}

func (c *crew) formTeams() {
	c.teams = nil
	places := map[*loop]int{}
	for _, l := range c.loops {
		i, known := places[l.leader()]
		if !known {
			i, places[l.leader()], c.teams = len(c.teams), len(c.teams), append(c.teams, nil)
		}
		c.teams[i] = append(c.teams[i], l)
	}
}
