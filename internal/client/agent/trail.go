package agent

import (
	"sync"

	"github.com/lanternfeed/ebb/internal/client"
)

// trailKey holds a *trail, in the contexts of a plan and its parts.
type trailKey struct{}

// trail tells the application where a plan's calls have gone so far, since it explains a late plan without waiting for the result.
type trail struct {
	request int64
	mu      sync.Mutex
	told    client.Explanation
}

// tellTrail is called when a call has been answered, before the application hears of that.
func (sc *scope) tellTrail() {
	t := sc.ctx.Value(trailKey{}).(*trail)
	t.mu.Lock()
	defer t.mu.Unlock()
	if e := client.TrailOf(sc.ctx); e != t.told {
		t.told = e
		sc.owner.sendWhile(sc.ctx, newFrame(trailFrame, t.request).duration(e.Queued).text(e.Hosts))
	}
}
