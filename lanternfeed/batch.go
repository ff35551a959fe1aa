package lanternfeed

import (
	"context"
	"time"
)

// batcher is a model server's one queue, and the cores that take batches from it.
type batcher struct {
	Batch
	host *Host
	// ctx ends when the host is closed.
	ctx   context.Context
	calls chan *batchCall
	// gathering is filled by the free core that will run the next batch.
	gathering chan struct{}
}

// batchCall is one call. Its core fills in start and cpu, and then closes done.
type batchCall struct {
	arrived time.Time
	cost    time.Duration
	compute func(*task)
	start   time.Time
	cpu     time.Duration
	done    chan struct{}
}

// run returns at the end of the call's batch. Its caller cannot withdraw it.
func (b *batcher) run(cost time.Duration, compute func(*task), ran ranFunc) error {
	call := &batchCall{arrived: time.Now(), cost: cost, compute: compute, done: make(chan struct{})}
	select {
	case b.calls <- call:
		<-call.done
		ran(call.start, call.cpu, b.ctx.Err() == nil)
	case <-b.ctx.Done():
	}
	return b.ctx.Err()
}

// serve runs batches on one core until the host is closed.
func (b *batcher) serve(core int) {
	for batch := b.gather(); batch != nil; batch = b.gather() {
		start, cost := time.Now(), b.Fixed
		for _, call := range batch {
			cost += call.cost
		}
		t := task{faults: b.host.Faults, core: core, left: cost, paused: b.host.cfg.Paused}
		for _, call := range batch {
			call.compute(&t)
		}
		_ = b.host.spend(b.ctx, &t) // It fails only at the host's close, which run reports.
		for _, call := range batch {
			share := float64(call.cost+b.Fixed/time.Duration(len(batch))) / float64(max(cost, 1))
			call.start, call.cpu = start, time.Duration(share*float64(t.cpu))
			close(call.done)
		}
	}
}

// gather waits for the next batch. It returns nil if the host is closed.
func (b *batcher) gather() (batch []*batchCall) {
	b.gathering <- struct{}{}
	defer func() { <-b.gathering }()
	select {
	case oldest := <-b.calls:
		batch = append(batch, oldest)
	case <-b.ctx.Done():
		return nil
	}
	left := max(0, b.Wait-time.Since(batch[0].arrived))
	waited := time.NewTimer(left)
	defer waited.Stop()
	defer wakeRuntime(left)()
	for len(batch) < b.Max {
		select {
		case call := <-b.calls: // A call that waits already joins, however long the oldest has waited.
			batch = append(batch, call)
			continue
		default:
		}
		select {
		case call := <-b.calls:
			batch = append(batch, call)
		case <-waited.C:
			return batch
		}
	}
	return batch
}
