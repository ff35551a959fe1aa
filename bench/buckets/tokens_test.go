package buckets

import (
	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/lease"
)

// tokenBuckets spends a gate's slices. Each bucket starts empty, holds at most one
// second of its slice, and is emptied when the lease ends. A cap with no slice
// allows nothing. The zero value is ready; the caller does the locking.
// It lets one second see twice the cap, so it is not shipped: see journal/bugs/bug-twice-the-cap-in-a-second.md.
type tokenBuckets struct {
	expires mono.Time
	byCap   map[string]*bucket
}

type bucket struct {
	rate, tokens float64
	at           mono.Time
}

func (k *bucket) fill(now mono.Time) {
	if now > k.at {
		k.tokens = min(k.tokens+k.rate*now.Sub(k.at).Seconds(), k.rate)
		k.at = now
	}
}

// Set replaces the slices with those of g.
func (b *tokenBuckets) Set(now mono.Time, g lease.Grant) {
	next := make(map[string]*bucket, len(g.Slices))
	for name, rate := range g.Slices {
		k := &bucket{rate: rate, at: now}
		if old := b.filled(now, name); old != nil {
			k.tokens = min(old.tokens, rate)
		}
		next[name] = k
	}
	b.expires, b.byCap = g.Expires, next
}

// Has reports whether Take would succeed.
func (b *tokenBuckets) Has(now mono.Time, name string, n float64) bool {
	k := b.filled(now, name)
	return k != nil && k.tokens >= n
}

// Take draws n from the named cap, all or nothing.
func (b *tokenBuckets) Take(now mono.Time, name string, n float64) bool {
	if !b.Has(now, name, n) {
		return false
	}
	b.byCap[name].tokens -= max(n, 0)
	return true
}

// filled returns the bucket as it stands at now, or nil if nothing may be drawn.
func (b *tokenBuckets) filled(now mono.Time, name string) *bucket {
	k := b.byCap[name]
	if k == nil || now >= b.expires {
		return nil
	}
	k.fill(now)
	return k
}
