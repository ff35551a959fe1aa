package sim

import (
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/lanternfeed/ebb/internal/mono"
)

// lockstep returns a function that runs every loop up to a time, on as many cores as pay.
func lockstep(loops []*loop) (step func(until mono.Time), stop func()) {
	const loopsPerWorker = 8
	var taken atomic.Int64
	work := func(until mono.Time) {
		for i := taken.Add(1) - 1; i < int64(len(loops)); i = taken.Add(1) - 1 {
			loops[i].runUntil(until)
		}
	}
	var working sync.WaitGroup
	orders := make(chan mono.Time, len(loops))
	helpers := min(runtime.GOMAXPROCS(0)-1, len(loops)/loopsPerWorker)
	for range helpers {
		go func() {
			for until := range orders {
				work(until)
				working.Done()
			}
		}()
	}
	return func(until mono.Time) {
		taken.Store(0)
		working.Add(helpers)
		for range helpers {
			orders <- until
		}
		work(until)
		working.Wait()
	}, func() { close(orders) }
}
