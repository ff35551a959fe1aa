package sim

import (
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/mono"
	"github.com/lanternfeed/ebb/internal/place"
	"github.com/lanternfeed/ebb/internal/renew"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/scenario"
)

// As in the SDK.
const (
	linger      = 20 * time.Second
	firstRedial = 20 * time.Millisecond
	lastRedial  = time.Second
)

// lane is a client's way to one gate process, dialed again until the gate has long been unlisted.
type lane struct {
	restUntil mono.Time
	client    *client
	gate      renew.Gate
	to        *hostNode
	conn      *laneConn
	pause     time.Duration
	dialed    mono.Time
	// expires is when the lane ends, or zero while its gate is listed.
	expires mono.Time

	open, leaving  bool // what the gate itself last said
	listed, usable bool
}

// list takes the relay's word on which gates are usable, and brings the lanes and the directory up to date.
func (c *client) list(gates []renew.Gate) {
	if c.listed = gates; !c.wantsLanes {
		return
	}
	for _, l := range c.lanes {
		l.listed = false
	}
	c.directory = place.Directory[*lane]{}
	for _, g := range gates {
		l := c.laneTo(g)
		if l.listed = true; l.open {
			c.directory.Add(place.Site{Pool: g.Pool, Shard: g.Shard}, l, g.Opportunistic, g.Cores)
		}
	}
	for _, l := range c.lanes {
		l.setUsable(l.listed && l.open)
		if l.listed {
			l.expires = 0
		} else if l.expires == 0 {
			l.expires = c.now.Add(linger)
			c.after(linger, l.expire)
		}
	}
}

func (l *lane) expire() {
	c := l.client
	if l.expires == 0 || c.now < l.expires {
		return
	}
	c.lanes = slices.DeleteFunc(c.lanes, func(other *lane) bool { return other == l })
	if l.conn != nil {
		l.conn.near.close()
	}
	c.setLost(l.gate.ID, false)
}

// laneTo returns the lane to a gate process, which it starts if need be.
func (c *client) laneTo(g renew.Gate) *lane {
	if i := slices.IndexFunc(c.lanes, func(l *lane) bool { return l.gate.ID == g.ID }); i >= 0 {
		return c.lanes[i]
	}
	l := &lane{client: c, gate: g, to: c.cell.hostsByName[g.Addr], pause: firstRedial}
	c.lanes = append(c.lanes, l)
	l.dial()
	return l
}

func (l *lane) dial() {
	if !slices.Contains(l.client.lanes, l) {
		return
	}
	conn := &laneConn{lane: l}
	l.conn, l.dialed = conn, l.client.now
	conn.dial(l.client.process, l.to.node, func() { l.to.host.gate.accept(conn) }, l.broke)
}

func (l *lane) broke() {
	c := l.client
	l.conn = nil
	l.setState(false, false)
	c.lose(l)
	if c.now.Sub(l.dialed) > 3*lastRedial {
		l.pause = firstRedial
	}
	c.after(l.pause/2+c.upTo(l.pause/2), l.dial)
	l.pause = min(2*l.pause, lastRedial)
}

func (l *lane) setState(open, leaving bool) {
	l.open, l.leaving = open, leaving
	l.client.list(l.client.listed)
	l.client.setLost(l.gate.ID, !open)
}

func (l *lane) setUsable(usable bool) {
	if l.usable == usable {
		return
	}
	c := l.client
	if l.usable = usable; l.to.spec.Pool == scenario.Opportunistic {
		c.cell.gateChanges.add(raw.GateChange{Client: c.number, Host: l.to.spec.Index, Usable: usable, At: c.elapsed()})
	}
	if !usable && !l.leaving {
		c.lose(l)
	}
}

// lose tells the attempts in progress that a gate is gone.
func (c *client) lose(l *lane) {
	for _, a := range slices.Clone(c.attempts) {
		a.place.Lost(c.now, l)
		a.rearm()
	}
}
