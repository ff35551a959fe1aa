package cores

import (
	"context"
	"runtime"
	"testing"
)

func TestTheSlotsFollowAChangeOfCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	ended, end := context.WithCancel(t.Context())
	end()
	for _, cores := range []int{3, 6, 2} {
		runtime.GOMAXPROCS(cores)
		taken := 0
		for slots.take(ended) == nil { // It does not wait.
			taken++
		}
		if taken != cores-1 {
			t.Errorf("%d cores have %d slots", cores, taken)
		}
		for range taken {
			slots.free()
		}
	}
}

func TestAFreedSlotGoesToTheStageThatHasWaitedLongest(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	var q slotQueue
	_ = q.take(t.Context())
	order := make(chan int)
	for i := range 3 {
		go func() {
			_ = q.take(t.Context())
			order <- i
		}()
		for waiting := 0; waiting <= i; runtime.Gosched() {
			q.mu.Lock()
			waiting = len(q.waiting)
			q.mu.Unlock()
		}
	}
	for want := range 3 {
		if q.free(); <-order != want {
			t.Fatalf("stage %d was passed over", want)
		}
	}
}
