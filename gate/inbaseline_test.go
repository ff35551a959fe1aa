package gate

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

func TestBaselineStopsPollingInAServerThatLetsCallsOvertake(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for _, inTurn := range []bool{true, false} {
		var b baselineYield
		b.pollUntil.Store(int64(mono.Now().Add(time.Hour))) // and at every Yield
		var core sync.Mutex
		var calls sync.WaitGroup
		for range 2 {
			calls.Go(func() {
				if inTurn {
					core.Lock()
					defer core.Unlock()
				}
				for range 100 {
					b.yield()
				}
			})
		}
		calls.Wait()
		if polls := mono.Time(b.pollFrom.Load()) <= mono.Now(); polls != inTurn {
			t.Errorf("calls wait their turn: %v, baseline still polls: %v", inTurn, polls)
		}
	}
}
