package proxy

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/internal/base/wait"
)

// A proxy that starts waits up to leaseWait to hear whether extra work is stopped. Baseline's readiness must not wait for a controller.
const leaseWait, leasePoll = 3 * time.Second, 5 * time.Millisecond

// joinWithdrawn has a gate that must warm up take a lease first, since only that tells of a stop. It is offered no work.
// One that has inherited calls joins too, so that a stop hears of them though the backend is not healthy.
func (p *Proxy) joinWithdrawn(ctx context.Context) {
	if p.cfg.Warmup.Count == 0 && !p.inherited.Load() || len(p.cfg.Gate.Relays) == 0 {
		return
	}
	p.gate.Reclaim(0)
	p.gate.Ready()
	ctx, cancel := context.WithTimeout(ctx, leaseWait)
	defer cancel()
	for p.gate.Stats().LeaseLeft == 0 && wait.Sleep(ctx, leasePoll) {
	}
}

func (p *Proxy) isWarming() bool { return p.warming.Load() > 0 }

// joined is a gate that joinWithdrawn may have announced already.
type joined struct{ *gate.Gate }

func (g joined) Ready() {
	g.Resume()
	g.Gate.Ready()
}

// warmUp makes its calls in rounds as wide as extra work may be, so that a batching backend warms up
// at its real batch sizes too. It waits while there is no room.
func (p *Proxy) warmUp(ctx context.Context) error {
	p.warming.Add(1) // Before room is asked, so a stop either is seen or sees this.
	defer p.warming.Add(-1)
	for left := p.cfg.Warmup.Count; left > 0 && ctx.Err() == nil; {
		width := min(left, p.room())
		if width <= 0 {
			if p.isBarred() || int(p.hung.Load()) >= p.ownSlots() { // Either may last for good.
				// Only for baseline's sake is a model that has hung given the benefit of the doubt.
				p.watcher.excuse(p.hung.Load() > 0 || !p.isShared() && p.watcher.hungLast())
			}
			p.warming.Add(-1)
			wait.Sleep(ctx, probeEvery)
			p.warming.Add(1)
			continue
		}
		var round errgroup.Group
		var unmade atomic.Int64
		for range width {
			p.warming.Add(1)
			round.Go(func() error {
				// One that waited long for headroom could begin after a stop.
				ctx, cancel := context.WithTimeout(ctx, probeEvery)
				defer cancel()
				err := p.occupy(ctx, postTo(p.cfg.Warmup.Target), true, func(ctx context.Context) error {
					defer p.warming.Add(-1)
					return p.backend.warm(ctx, p.cfg.Warmup)
				})
				if errors.Is(err, errNoSlot) {
					p.warming.Add(-1)
					unmade.Add(1)
					return nil
				}
				return err
			})
		}
		if err := round.Wait(); err != nil {
			return fmt.Errorf("warm-up: %w", err)
		}
		left -= width - int(unmade.Load())
	}
	return ctx.Err()
}

// isBarred reports whether the local switch or the operator's stop may allow no extra work.
func (p *Proxy) isBarred() bool { return p.gate.Stats().Off || p.mayBeStopped() }

// mayBeStopped is true without a lease too, since only a lease tells of a stop.
func (p *Proxy) mayBeStopped() bool {
	stats := p.gate.Stats()
	return stats.Stopped || stats.LeaseLeft == 0 && len(p.cfg.Gate.Relays) > 0
}

// ownSlots is the most calls that Ebb may have in the backend during a warm-up.
func (p *Proxy) ownSlots() int {
	return min(p.cfg.Gate.Slots-p.cfg.Gate.KeepFree, p.headroom.Size(time.Now(), postTo(p.cfg.Warmup.Target)))
}

// room is how many slots a warm-up may take now. Its calls are no more needed than extra work, so
// they keep to the same slots, the same switches and the same ration.
func (p *Proxy) room() int {
	if p.isBarred() || p.baseline != nil && p.baseline.crowding.Excessive(time.Now()) {
		return 0
	}
	room := p.cfg.Gate.Slots - p.cfg.Gate.KeepFree - int(p.extra.Load()+p.hung.Load())
	if p.baseline != nil {
		room -= p.baseline.calls.Working()
	}
	return min(room, p.ownSlots())
}
