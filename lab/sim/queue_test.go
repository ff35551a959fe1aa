package sim

import (
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

func TestEventsHappenAtTheirTimesAndTiesInOrder(t *testing.T) {
	l := newLoop(origin, 1, 1, 1000)
	var made, happened, lastNumber int
	var lastAt mono.Time
	var add func()
	add = func() {
		made++
		number, at := made, l.now.Add(time.Duration(l.rand.IntN(3))<<l.rand.IntN(31))
		l.at(at, func() {
			if l.now != at || at < lastAt || at == lastAt && number < lastNumber {
				t.Fatalf("event %d of %d happened at %d, after event %d of %d", number, at, l.now, lastNumber, lastAt)
			}
			if happened, lastAt, lastNumber = happened+1, at, number; made < 50_000 {
				add()
			}
		})
	}
	for range 1000 {
		add()
	}
	for l.now < origin.Add(time.Minute) {
		end := l.now.Add(l.upTo(3 * time.Millisecond))
		if l.runUntil(end); lastAt >= end {
			t.Fatalf("an event of %d happened in an epoch that ends at %d", lastAt, end)
		}
	}
	if happened != made {
		t.Errorf("%d of %d events happened", happened, made)
	}
}
