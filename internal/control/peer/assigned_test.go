package peer

import (
	"sync"
	"sync/atomic"
	"testing"
)

func TestEachAssignmentIsSentOrCountedAsDropped(t *testing.T) {
	const callers, each = 8, maxAssigned
	var (
		a       assignments
		running sync.WaitGroup
		kept    atomic.Int64
	)
	for range callers {
		running.Go(func() {
			for range each {
				if a.add("token") {
					kept.Add(1)
				}
			}
		})
	}
	sent := len(a.take())
	running.Wait()
	last := len(a.take())
	if last > maxAssigned || sent+last < maxAssigned || sent+last+int(a.dropped()) != callers*each {
		t.Errorf("of %d, %d and then %d were sent, and %d dropped", callers*each, sent, last, a.dropped())
	}
	if int(kept.Load()) != sent+last {
		t.Errorf("%d were said to be kept, and %d were sent", kept.Load(), sent+last)
	}
	if a.add("token"); len(a.take()) != 1 {
		t.Error("sending made no room")
	}
}
