package peer

import (
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/wire/peerwire"
)

// flushWait is the longest that Flush waits for the relay's answer.
const flushWait, flushPoll = 100 * time.Millisecond, time.Millisecond

// Flush reports the work since the last renewal, for a gate that is about to end. It waits briefly
// for the answer, since a connection that is closed with data unread may lose what it has just sent.
func (g *GateSession) Flush() {
	sent := mono.Now()
	for leased := g.sendReport(); leased && g.Stats().Renewed < sent && mono.Now().Sub(sent) < flushWait; {
		time.Sleep(flushPoll)
	}
}

func (g *GateSession) sendReport() (leased bool) {
	g.session.mu.Lock()
	defer g.session.mu.Unlock()
	if g.session.conn == nil {
		return false
	}
	now := mono.Now()
	return g.session.conn.SendProto(peerwire.Renewal, g.renewalWith(now, true)) == nil && g.lease.Left(now) > 0
}

// caughtUp connects again if the gate's cores have changed, since only a hello states them. Its lease goes on meanwhile.
func (g *GateSession) caughtUp(mono.Time) {
	if g.cfg.CoresNow == nil {
		return
	}
	announced := g.cfg.Cores
	if g.cfg.Cores = g.cfg.CoresNow(); g.cfg.Cores != announced && g.session.conn != nil {
		g.session.moveLocked()
	}
}
