package proxy

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"
)

// errNoRoom means that a warm-up has had to stop short. It goes on after the next probe.
var errNoRoom = errors.New("no slot is free for a warm-up call")

// warmUp makes its calls in rounds as wide as extra work may be, so that a batching backend warms up
// at its real batch sizes too. Only the watcher calls it.
func (p *Proxy) warmUp(ctx context.Context) error {
	for p.warmed < p.cfg.Warmup.Count {
		width := min(p.cfg.Warmup.Count-p.warmed, p.room())
		if width <= 0 {
			return errNoRoom
		}
		var round errgroup.Group
		for range width {
			round.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, p.cfg.Timeout)
				defer cancel()
				return p.backend.warm(ctx, p.cfg.Warmup)
			})
		}
		if err := round.Wait(); err != nil {
			p.warmed = 0
			return fmt.Errorf("warm-up: %w", err)
		}
		p.warmed += width
	}
	p.warmed = 0
	return nil
}

// room is how many slots a warm-up may take now. Its calls are no more needed than extra work, so
// they keep to the same slots and the same switch.
func (p *Proxy) room() int {
	if p.gate.Stats().Off {
		return 0
	}
	room := p.cfg.Gate.Slots - p.cfg.Gate.KeepFree - int(p.extra.Load())
	if p.baseline != nil {
		room -= p.baseline.calls.Working()
	}
	return room
}
