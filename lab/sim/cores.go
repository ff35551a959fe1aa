package sim

import (
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// cores is a host's processor. Whoever starts a task has decided that it may run.
type cores struct {
	proc     *process
	count    int
	speed    func() float64
	neighbor *neighbor
	running  []*task
	finish   *alarm
	// unread holds the messages that came while every core was busy.
	unread []pending
	poll   *alarm
	// free holds the numbers of the idle cores. The last is used next.
	free []int
	// Up to the last tally, the process had run for ran, of which forPlans, and had lost stolen to neighbors and pauses.
	ran, forPlans, stolen time.Duration
	// besides is what messages and waking threads have cost on cores that were idle.
	besides time.Duration
}

// task is one call's time on a core.
type task struct {
	// An extra task gives way, and is forPlan. So is a plan's call to a store or a model server, which does not.
	extra, forPlan bool

	left     float64 // nanoseconds at speed 1
	cpu      time.Duration
	luck     uint64
	finished func()

	// While it runs:
	speed           float64
	core            int
	tallied, doneAt mono.Time
}

func newCores(p *process, count int, n *neighbor, speed func() float64) *cores {
	c := &cores{proc: p, count: count, speed: speed, neighbor: n}
	for core := range count {
		c.free = append(c.free, core)
	}
	c.finish, c.poll = p.newAlarm(c.complete), p.newAlarm(c.read)
	c.finish.to, c.poll.to = &p.work, &p.work
	return c
}

// start runs a task at the host's present speed until it is done or stopped.
func (c *cores) start(t *task) {
	costs := &c.proc.net.costs
	kernel, begins := costs.kernel, c.proc.now.Add(costs.delay(t, c.count, len(c.running)))
	if c.count > 1 {
		kernel = costs.wideKernel
	}
	if t.speed = c.speed() * (1 - kernel); t.extra {
		t.speed *= 1 - costs.yield
	}
	if len(c.free) == 0 {
		c.free = append(c.free, len(c.running)) // The scheduler may start one job just before it pauses another.
	}
	last := len(c.free) - 1
	t.core, c.free = c.free[last], c.free[:last]
	t.tallied, t.doneAt = begins, c.neighbor.after(t.core, begins, time.Duration(t.left/t.speed))
	c.running = append(c.running, t)
	c.finish.set(t.doneAt)
}

// stop takes a task off its core, if it has one.
func (c *cores) stop(t *task) {
	i := slices.Index(c.running, t)
	if i < 0 {
		return
	}
	c.running, c.free = slices.Delete(c.running, i, i+1), append(c.free, t.core)
	c.tally(t)
	left := min(t.left, float64(max(0, t.doneAt.Sub(c.proc.now))-c.neighbor.took(t.core, c.proc.now, t.doneAt))*t.speed)
	t.cpu += time.Duration((t.left - left) / c.speed())
	t.left = left
}

// tally counts a running task's time up to now, as the kernel would.
func (c *cores) tally(t *task) {
	if t.tallied >= c.proc.now {
		return
	}
	stolen := c.neighbor.took(t.core, t.tallied, c.proc.now)
	ran := c.proc.now.Sub(t.tallied) - stolen
	if c.ran, c.stolen, t.tallied = c.ran+ran, c.stolen+stolen, c.proc.now; t.forPlan {
		c.forPlans += ran
	}
}

func (c *cores) tallyAll() {
	for _, t := range c.running {
		c.tally(t)
	}
}

func (c *cores) complete() {
	for {
		i := slices.IndexFunc(c.running, func(t *task) bool { return t.doneAt <= c.proc.now })
		if i < 0 {
			break
		}
		t := c.running[i]
		c.stop(t)
		t.finished()
		c.read()
	}
	for _, t := range c.running {
		c.finish.set(t.doneAt)
	}
}

// charge pays for one message. With no core idle, it holds up a task, whichever kind.
func (c *cores) charge() {
	if len(c.running) >= c.count {
		t := c.running[0]
		t.doneAt = c.neighbor.after(t.core, t.doneAt, c.proc.net.messageCost())
	} else {
		c.besides += c.proc.net.messageCost()
	}
}

// receive handles a message as soon as an idle core can run, or else at the next poll.
func (c *cores) receive(message pending) {
	now := c.proc.now
	switch {
	case len(c.unread) > 0:
	case len(c.running) < c.count:
		wakes := c.neighbor.after(c.free[len(c.free)-1], now, 0)
		if wakes == now {
			c.charge()
			message.do()
			return
		}
		c.stolen += wakes.Sub(now)
		c.poll.set(wakes)
	case c.running[0].extra:
		c.poll.set(c.neighbor.after(c.running[0].core, now, c.proc.upTo(pollBehindExtra)))
	default:
		c.poll.set(c.neighbor.after(c.running[0].core, now, c.proc.upTo(pollBehindBaseline)))
	}
	c.unread = append(c.unread, message)
}

func (c *cores) read() {
	for _, message := range c.unread {
		if !message.to.closed {
			c.charge()
			message.do()
		}
	}
	clear(c.unread)
	c.unread = c.unread[:0]
}
