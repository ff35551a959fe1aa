package lease

import (
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/spelling"
)

// Grant is a gate's lease. The zero value allows nothing.
type Grant struct {
	Expires mono.Time
	// Share is how much of the spare CPU extra work may use. Zero stops it.
	Share float64
	// Stopped says that the operator has stopped all extra work.
	Stopped bool
	// StoppedPlans are those that the operator has stopped one by one.
	StoppedPlans []string
	// StoppedZones are those for whose requests no gate may work.
	StoppedZones []string
	// Opportunistic says that the configuration marks the gate's pool so.
	Opportunistic bool
	// Slices is the gate's part of each global cap, per second. It is never
	// changed once granted.
	Slices map[string]float64
}

// Stops reports whether a plan is stopped, or the zone of its request is.
func (g *Grant) Stops(plan, zone string) bool {
	return spelling.Among(g.StoppedPlans, plan) || spelling.Among(g.StoppedZones, zone)
}

// Buckets spends a gate's slices, which it has only beside servers of 0.3.
// What it has drawn in the last second stays within the
// least slice that it held in that second. So in any second, all gates together draw no more
// than the slices in force at its start. The zero value is ready; the caller does the locking.
type Buckets struct {
	expires mono.Time
	byCap   map[string]*bucket
}

type bucket struct {
	slice float64
	// Both are of the last second, oldest first.
	draws, smallerSlices []dated
	drawn                float64
}

type dated struct {
	amount float64
	until  mono.Time
}

func (k *bucket) left(now mono.Time) float64 {
	for ; len(k.draws) > 0 && k.draws[0].until <= now; k.draws = k.draws[1:] {
		k.drawn -= k.draws[0].amount
	}
	if len(k.draws) == 0 {
		k.drawn = 0 // and not what rounding has left
	}
	k.smallerSlices = slices.DeleteFunc(k.smallerSlices, func(s dated) bool { return s.until <= now })
	least := k.slice
	for _, s := range k.smallerSlices {
		least = min(least, s.amount)
	}
	return max(least-k.drawn, 0)
}

// Set replaces the slices with those of g.
func (b *Buckets) Set(now mono.Time, g Grant) {
	next := make(map[string]*bucket, len(g.Slices))
	for name, slice := range g.Slices {
		k := b.inForce(now, name)
		if k == nil {
			k = &bucket{}
		}
		if k.left(now); k.slice < slice {
			k.smallerSlices = append(k.smallerSlices, dated{k.slice, now.Add(time.Second)})
		}
		k.slice, next[name] = slice, k
	}
	b.expires, b.byCap = g.Expires, next
}

// Has reports whether Take would succeed.
func (b *Buckets) Has(now mono.Time, name string, n float64) bool {
	k := b.inForce(now, name)
	return k != nil && k.left(now) >= n
}

// Left is what may be drawn on the named cap at once.
func (b *Buckets) Left(now mono.Time, name string) float64 {
	if k := b.inForce(now, name); k != nil {
		return k.left(now)
	}
	return 0
}

// Take draws n from the named cap, all or nothing.
func (b *Buckets) Take(now mono.Time, name string, n float64) bool {
	if !b.Has(now, name, n) {
		return false
	}
	b.count(now, name, n)
	return true
}

func (b *Buckets) count(now mono.Time, name string, n float64) {
	if k := b.byCap[name]; k != nil && n > 0 {
		k.draws, k.drawn = append(k.draws, dated{n, now.Add(time.Second)}), k.drawn+n
	}
}

// inForce returns nil if nothing may be drawn.
func (b *Buckets) inForce(now mono.Time, name string) *bucket {
	if now >= b.expires {
		return nil
	}
	return b.byCap[name]
}
