package sim

import (
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// cores is a host's processor. Whoever starts a task has decided that it may run.
type cores struct {
	proc    *process
	count   int
	speed   func() float64
	running []*task
	finish  *alarm
	// unread holds the messages that came while every core was busy.
	unread []pending
	poll   *alarm
}

// task is one call's time on a core.
type task struct {
	extra bool
	left  float64 // nanoseconds at speed 1
	cpu   time.Duration
	done  func()

	// While it runs:
	speed  float64
	doneAt mono.Time
}

func newCores(p *process, count int, speed func() float64) *cores {
	c := &cores{proc: p, count: count, speed: speed}
	c.finish, c.poll = p.newAlarm(c.complete), p.newAlarm(c.read)
	return c
}

// start runs a task at the host's present speed until it is done or stopped.
func (c *cores) start(t *task) {
	if t.speed = c.speed() * (1 - interruptCost); t.extra {
		t.speed *= 1 - yieldCost
	}
	t.doneAt = c.proc.now.Add(time.Duration(t.left / t.speed))
	c.running = append(c.running, t)
	c.finish.set(t.doneAt)
}

// stop takes a task off its core, if it has one.
func (c *cores) stop(t *task) {
	i := slices.Index(c.running, t)
	if i < 0 {
		return
	}
	c.running = slices.Delete(c.running, i, i+1)
	left := min(t.left, float64(max(0, t.doneAt.Sub(c.proc.now)))*t.speed)
	t.cpu += time.Duration((t.left - left) / c.speed())
	t.left = left
}

func (c *cores) complete() {
	for {
		i := slices.IndexFunc(c.running, func(t *task) bool { return t.doneAt <= c.proc.now })
		if i < 0 {
			break
		}
		t := c.running[i]
		c.stop(t)
		t.done()
		c.read()
	}
	for _, t := range c.running {
		c.finish.set(t.doneAt)
	}
}

// charge pays for one message. With no core idle, it holds up a task, whichever kind.
func (c *cores) charge() {
	if len(c.running) >= c.count {
		c.running[0].doneAt = c.running[0].doneAt.Add(c.proc.net.messageCost())
	}
}

// receive handles a message now if a core is idle, and otherwise at the next poll.
func (c *cores) receive(message pending) {
	if len(c.running) < c.count && len(c.unread) == 0 {
		message.do()
		return
	}
	if c.unread = append(c.unread, message); len(c.unread) == 1 {
		interval := pollBehindBaseline
		if c.running[0].extra {
			interval = pollBehindExtra
		}
		c.poll.set(c.proc.now.Add(c.proc.upTo(interval)))
	}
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

// thaw moves the running tasks past a stall.
func (c *cores) thaw(stalled time.Duration) {
	for _, t := range c.running {
		t.doneAt = t.doneAt.Add(stalled)
	}
}
