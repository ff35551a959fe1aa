package proxy

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/lanternfeed/ebb/internal/base/wait"
)

// warmUp makes its calls in rounds as wide as extra work may be, so that a batching backend warms up
// at its real batch sizes too. It waits while there is no room.
func (p *Proxy) warmUp(ctx context.Context) error {
	for left := p.cfg.Warmup.Count; left > 0 && ctx.Err() == nil; {
		width := min(left, p.room())
		if width <= 0 {
			if p.gate.Stats().Off || int(p.hung.Load()) >= p.cfg.Gate.Slots-p.cfg.Gate.KeepFree { // Either may last for good.
				p.watcher.excuse()
			}
			wait.Sleep(ctx, probeEvery)
			continue
		}
		var round errgroup.Group
		for range width {
			round.Go(func() error {
				return p.occupy(ctx, func(ctx context.Context) error { return p.backend.warm(ctx, p.cfg.Warmup) })
			})
		}
		if err := round.Wait(); err != nil {
			return fmt.Errorf("warm-up: %w", err)
		}
		left -= width
	}
	return ctx.Err()
}

// room is how many slots a warm-up may take now. Its calls are no more needed than extra work, so
// they keep to the same slots, the same switch and the same ration.
func (p *Proxy) room() int {
	if p.gate.Stats().Off || p.watcher.isCrowded() {
		return 0
	}
	room := p.cfg.Gate.Slots - p.cfg.Gate.KeepFree - int(p.extra.Load()+p.hung.Load())
	if p.baseline != nil {
		room -= p.baseline.calls.Working()
	}
	return room
}
