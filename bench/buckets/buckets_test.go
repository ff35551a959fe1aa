// Package buckets compares the shipped limiter with a token bucket, and with one built on golang.org/x/time/rate.
package buckets

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/lease"
)

type buckets interface {
	Set(mono.Time, lease.Grant)
	Has(mono.Time, string, float64) bool
	Take(mono.Time, string, float64) bool
}

// library keeps the cap's promise with rate.Limiter, which counts whole tokens, starts full, and
// refills twice for time that runs backwards.
type library struct {
	expires, latest mono.Time
	byCap           map[string]*rate.Limiter
}

// unit is how many of the limiter's tokens make one of the cap's.
const unit = 1e6

func (b *library) at(now mono.Time) time.Time {
	b.latest = max(b.latest, now)
	return time.Unix(0, int64(b.latest))
}

func (b *library) Set(now mono.Time, g lease.Grant) {
	next := make(map[string]*rate.Limiter, len(g.Slices))
	for name, slice := range g.Slices {
		l, burst := b.byCap[name], int(slice*unit)
		if l == nil || now >= b.expires {
			l = rate.NewLimiter(rate.Limit(slice*unit), burst)
			l.AllowN(b.at(now), burst)
		}
		l.SetLimitAt(b.at(now), rate.Limit(slice*unit))
		l.SetBurstAt(b.at(now), burst)
		next[name] = l
	}
	b.expires, b.byCap = g.Expires, next
}

func (b *library) Has(now mono.Time, name string, n float64) bool {
	l := b.byCap[name]
	return l != nil && now < b.expires && l.TokensAt(b.at(now)) >= math.Ceil(n*unit)
}

// Take asks Has first, since AllowN lends up to a nanosecond's worth.
func (b *library) Take(now mono.Time, name string, n float64) bool {
	return b.Has(now, name, n) && b.byCap[name].AllowN(b.at(now), int(math.Ceil(max(n, 0)*unit)))
}

func grant(now mono.Time, slice float64) lease.Grant {
	return lease.Grant{Expires: now.Add(time.Hour), Slices: map[string]float64{"cap": slice}}
}

// BenchmarkAdmit is what a gate does for each call that draws on a cap.
func BenchmarkAdmit(b *testing.B) {
	for name, k := range map[string]buckets{"shipped": new(lease.Buckets), "tokens": new(tokenBuckets), "library": new(library)} {
		b.Run(name, func(b *testing.B) {
			now := mono.Time(time.Hour)
			k.Set(now, grant(now, 1e9))
			for b.Loop() {
				if now += 1000; !k.Has(now, "cap", 2.5) || !k.Take(now, "cap", 2.5) {
					b.Fatal("refused")
				}
			}
		})
	}
}

// Callers that read the clock before they take a lock give times that are a little out of order.
func TestOnlyAWrappedLimiterKeepsTheCap(t *testing.T) {
	const slice, length = 1000, 100 * time.Second
	start := mono.Time(time.Hour)
	drawn := func(take func(mono.Time) bool) (share float64) {
		rng := rand.New(rand.NewPCG(1, 1))
		for at := time.Duration(0); at < length; at += 500 * time.Microsecond {
			if take(start.Add(at - time.Duration(rng.Int64N(int64(2*time.Millisecond))))) {
				share += 1 / (slice * length.Seconds())
			}
		}
		return share
	}
	for name, k := range map[string]buckets{"tokens": new(tokenBuckets), "library": new(library)} {
		k.Set(start, grant(start, slice))
		if share := drawn(func(now mono.Time) bool { return k.Take(now, "cap", 1) }); share > 1 || share < 0.999 {
			t.Errorf("%s gave %.4f of the cap", name, share)
		}
	}
	// This part is expected to fail. See journal/bugs/bug-twice-the-cap-in-a-second.md.
	t.Run("shipped", func(t *testing.T) {
		var k lease.Buckets
		k.Set(start, grant(start, slice))
		const floor = 0.989 // all but the first second
		switch share := drawn(func(now mono.Time) bool { return k.Take(now, "cap", 1) }); {
		case share > 1 || share < floor:
			t.Errorf("it gave %.4f of the cap", share)
		case share < 0.999:
			t.Skipf("expected to fail: it gave %.4f of the cap, since a new slice counts only after a second", share)
		default:
			t.Error("the limit is gone: check it with the others")
		}
	})
	plain := rate.NewLimiter(slice, slice)
	plain.AllowN(time.Unix(0, int64(start)), slice)
	share := drawn(func(now mono.Time) bool { return plain.AllowN(time.Unix(0, int64(now)), 1) })
	if t.Logf("a plain limiter gave %.3f of the cap", share); share <= 1 {
		t.Error("the wrapper is no longer needed")
	}
}
