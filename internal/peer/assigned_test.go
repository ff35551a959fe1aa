package peer

import (
	"sync"
	"testing"
)

func TestEachAssignmentIsSentOrCountedAsDropped(t *testing.T) {
	const callers, each = 8, maxAssigned
	var (
		a       assignments
		running sync.WaitGroup
	)
	for range callers {
		running.Go(func() {
			for range each {
				a.add("token")
			}
		})
	}
	sent := len(a.take())
	running.Wait()
	last := len(a.take())
	if last > maxAssigned || sent+last < maxAssigned || sent+last+int(a.dropped()) != callers*each {
		t.Errorf("of %d, %d and then %d were sent, and %d dropped", callers*each, sent, last, a.dropped())
	}
	if a.add("token"); len(a.take()) != 1 {
		t.Error("sending made no room")
	}
}
