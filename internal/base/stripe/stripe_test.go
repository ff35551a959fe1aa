package stripe_test

import (
	"sync"
	"testing"

	"github.com/lanternfeed/ebb/internal/base/stripe"
)

func TestEveryUpdateIsDrainedOnce(t *testing.T) {
	const callers, each = 16, 5000
	var (
		set     stripe.Set[int]
		running sync.WaitGroup
		total   int
	)
	for range callers {
		running.Go(func() {
			for range each {
				s := stripe.Lock(&set)
				s.Value++
				s.Unlock()
			}
		})
	}
	for range 100 {
		for n := range stripe.Drain(&set) {
			total += *n
		}
	}
	running.Wait()
	for n := range stripe.All(&set) {
		total += *n
	}
	if total != callers*each {
		t.Errorf("counted %d of %d", total, callers*each)
	}
}

func TestASetSpreadsOnlyOnceCallersCollide(t *testing.T) {
	var set stripe.Set[int]
	copies := func() (n int) {
		for range stripe.All(&set) {
			n++
		}
		return n
	}
	stripe.Lock(&set).Unlock()
	if n := copies(); n != 1 {
		t.Errorf("%d copies after one caller", n)
	}
	held := stripe.Lock(&set)
	stripe.Lock(&set).Unlock() // It would hang if it waited for the first.
	held.Unlock()
	if copies() == 1 {
		t.Error("one copy after a collision")
	}
}
