package sim

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/lab/scenario"
)

// The loops run side by side for an epoch, and then exchange messages. The control
// plane runs one epoch behind the cells. So what a cell sends arrives on time, and
// what the control plane sends waits for one to two epochs.
const (
	shortEpoch = time.Millisecond
	// A fleet of several cells takes long epochs while nothing is happening to it.
	// In a short one a cell does too little to repay loading it into a core's cache.
	longEpoch = 50 * time.Millisecond
	// newsTakes is how long after a fault the epochs stay short.
	newsTakes = 200 * time.Millisecond
)

// epoch returns the length of the next epoch. It depends on the scenario alone, not on the machine.
func (w *world) epoch() time.Duration {
	if w.FormCells && !w.off && len(w.cells) > 1 {
		return w.net.lookahead()
	}
	now := w.now.Sub(origin)
	if len(w.cells) == 1 || now%longEpoch != 0 {
		return shortEpoch
	}
	near := func(edge, lasts time.Duration) bool { return edge-2*longEpoch < now && now < edge+lasts+newsTakes }
	for i := range w.timeline {
		o := &w.timeline[i]
		if near(o.Start, o.SpreadMs.Duration()) || near(o.Start+o.NoticeMs.Duration(), o.SpreadMs.Duration()) || near(o.End, 0) ||
			o.Kind == scenario.Network && len(o.On.Roles) > 0 && o.Active(now) {
			return shortEpoch
		}
	}
	return longEpoch
}

// lookahead is an epoch so short that no message arrives within the one that it is sent in.
// Extra work can then cross between loops, as it does in formed cells, and be on time.
func (w *network) lookahead() time.Duration {
	epoch := min(hopLeast+w.delay, shortEpoch).Truncate(time.Microsecond)
	for scenario.WatchStep%epoch != 0 {
		epoch -= time.Microsecond
	}
	return epoch
}

// lockstep returns a function that runs one epoch, on as many cores as pay. The
// first loop is the control plane's, and runs only up to the epoch's start.
func lockstep(loops []*loop) (step func(start, end mono.Time), stop func()) {
	const loopsPerHelper = 3
	var taken atomic.Int64
	work := func(end mono.Time) {
		for i := taken.Add(1); i < int64(len(loops)); i = taken.Add(1) {
			loops[i].runUntil(end)
		}
	}
	var working sync.WaitGroup
	orders := make(chan mono.Time, len(loops))
	helpers := min(runtime.GOMAXPROCS(0)-1, len(loops)/loopsPerHelper)
	for range helpers {
		go func() {
			for end := range orders {
				work(end)
				working.Done()
			}
		}()
	}
	return func(start, end mono.Time) {
		taken.Store(0)
		working.Add(helpers)
		for range helpers {
			orders <- end
		}
		loops[0].runUntil(start)
		work(end)
		working.Wait()
		for _, l := range loops {
			l.forward()
		}
	}, func() { close(orders) }
}
