package front

import (
	"net"
	"slices"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/host/ration"
)

// reconnectsWithin is how long after a hold has given way a new connection is put down to holds.
const reconnectsWithin = 5 * time.Second

// One in shrinkEvery new connections takes the place of two.
const shrinkEvery = 8

// pools keeps holds from growing HTTP/1 callers' pools for good.
//
// A held answer occupies its connection, so the caller opens another, and each has one to the backend, where it may
// take a worker or count toward a limit. So a connection that joins a pool takes the place of a held one, whose
// backend connection is closed at once, and whose answer says "Connection: close". A pool thus grows only when
// baseline occupies all of it, as it would directly. Where the reconnects slow baseline, plans rest.
type pools struct {
	routes sync.Map // of *reconnects by *route, which is nil for the requests on none

	mu      sync.Mutex
	holds   []*exchange // those with an idle backend connection, oldest first
	joins   int
	gaveWay time.Time // when a hold last did
}

// reconnects is what new connections have cost one route's baseline.
type reconnects struct {
	pace     ration.Pace
	crowding ration.Crowding
}

func (p *pools) of(on *route) *reconnects {
	r, known := p.routes.Load(on)
	if !known {
		r, _ = p.routes.LoadOrStore(on, new(reconnects))
	}
	return r.(*reconnects)
}

// hold notes that an answer may wait for a plan, unless the verdict has come first.
func (p *pools) hold(x *exchange) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !x.unheld {
		p.holds = append(p.holds, x)
	}
}

// unhold notes the verdict. From then on x.displaced does not change.
func (p *pools) unhold(x *exchange) {
	p.mu.Lock()
	defer p.mu.Unlock()
	x.unheld = true
	if i := slices.Index(p.holds, x); i >= 0 {
		p.holds = slices.Delete(p.holds, i, i+1)
	}
}

// join gives a caller's connection the place of its host's newest hold, whose own caller will need it last.
// Now and then it takes a second, or holds would keep in use for ever what a burst has added.
// While holds give way, it takes an idle one's place if there is no hold. That may belong to another pool,
// or lie unused under the closed connections that some pools redial first.
func (p *pools) join(caller *visitor, now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.displaceLocked(caller, now) {
		if p.joins++; p.joins%shrinkEvery == 0 {
			p.displaceLocked(caller, now)
		}
	} else if now.Sub(p.gaveWay) < reconnectsWithin {
		caller.backends.take(caller.backends.longestIdle(caller.host())).release()
	}
}

func (p *pools) displaceLocked(by *visitor, now time.Time) bool {
	for i, x := range slices.Backward(p.holds) {
		if x.call.planned.Load() && x.host().Equal(by.host()) {
			x.displaced, p.gaveWay, p.holds = true, now, slices.Delete(p.holds, i, i+1)
			if conn := x.backends.take(x.visitor); conn != nil {
				conn.release()
				return true
			}
		}
	}
	return false
}

// churning reports whether holds are making callers reconnect.
func (p *pools) churning(now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return now.Sub(p.gaveWay) < reconnectsWithin
}

// answered notes how long baseline took, whether holds may have cost it a new connection, and whether it is in time even so.
func (p *pools) answered(on *route, now time.Time, took time.Duration, reconnected, excused bool) {
	r := p.of(on)
	cost := r.pace.Judge(took, reconnected)
	if excused {
		cost = min(cost, 0)
	}
	r.crowding.Ended(now, cost)
	if on != nil { // Requests on no route may be too rare to make up for their own waits.
		p.of(nil).crowding.Ended(now, 0)
	}
}

// unreachable ends all holds and rests plans, since a caller that a hold makes reconnect would now fail.
// It reports whether holds may be why a connection was needed.
func (p *pools) unreachable(now time.Time) (forHolds bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, x := range p.holds {
		x.endHold()
		p.of(nil).crowding.Ended(now, ration.CallsPerWait)
		p.gaveWay = now
	}
	return now.Sub(p.gaveWay) < reconnectsWithin
}

// resting reports whether too many requests have been late for a new connection.
func (p *pools) resting(now time.Time) bool {
	for _, r := range p.routes.Range {
		if r.(*reconnects).crowding.Excessive(now) {
			return true
		}
	}
	return false
}

func (v *visitor) host() net.IP { return v.caller.RemoteAddr().(*net.TCPAddr).IP }
