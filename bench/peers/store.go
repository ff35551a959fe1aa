package peers

import (
	"context"
	"time"

	"github.com/lanternfeed/ebb/lanternfeed"
)

// ReadStore bounds a read of a store by its stage's deadline, and times it for the adaptive limit.
func (d *direct) ReadStore(ctx context.Context, read func(context.Context) error) error {
	ctx, cancel := context.WithDeadline(ctx, d.deadlineOf(lanternfeed.Feature))
	defer cancel()
	if ctx.Err() != nil {
		return ctx.Err()
	}
	began := time.Now()
	err := read(ctx)
	if slow := time.Since(began) > d.baseline.times(d.SlowRead); d.SlowRead > 0 && (slow || err == nil) {
		d.hearRead(slow)
	}
	return err
}

// hearRead is the adaptive limit on a store. It moves the share of the fixed cap that is in use by additive
// increase and multiplicative decrease. A cut raises the store's threshold at once, so the least valuable requests go first.
func (c *chooser) hearRead(slow bool) {
	const increase, decrease, least = 0.01, 0.9, 0.12
	c.mu.Lock()
	defer c.mu.Unlock()
	if slow {
		c.allowance[shardCPU] = max(c.allowance[shardCPU]*decrease, least*c.storeCap)
	} else {
		c.allowance[shardCPU] = min(c.allowance[shardCPU]+increase*c.storeCap, c.storeCap)
	}
}
