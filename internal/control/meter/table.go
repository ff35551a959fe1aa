package meter

import (
	"math"
	"slices"
)

// Limits on one report, merged or not. Entries past a limit are dropped, which
// leaves the endpoint, shard or plan concerned with less extra work or none.
const (
	MaxEndpoints = 64
	MaxShards    = 4096
	// MaxName is the longest name of any kind, in bytes.
	MaxName = 128

	maxEndings = 4096
	maxOfAll   = 4096 // pools, caps or stages, which are those of all services
	maxEntries = 256  // of any other list
	maxOffers  = 512
	maxCount   = 1 << 40
)

// table is a bounded map that keeps its order of insertion, so that equal
// inputs give equal reports. The zero value is empty.
//
// It has no methods, since Go would compile them again, for each K and V, in every package that can reach a meter.
type table[K comparable, V any] struct {
	keys   []K
	values []*V
	index  map[K]*V // nil while the table is small enough to scan
}

const scanLimit = 8

func find[K comparable, V any](t *table[K, V], key K) *V {
	if t.index != nil {
		return t.index[key]
	}
	for i := range t.keys {
		if t.keys[i] == key {
			return t.values[i]
		}
	}
	return nil
}

// findOrAdd returns the value for key, adding it if need be. If the table is full it
// returns a value that is not kept.
func findOrAdd[K comparable, V any](t *table[K, V], key K, limit int) *V {
	if v := find(t, key); v != nil {
		return v
	}
	v := new(V)
	if len(t.keys) >= limit {
		return v
	}
	t.keys, t.values = append(t.keys, key), append(t.values, v)
	if t.index != nil {
		t.index[key] = v
	} else if len(t.keys) > scanLimit {
		t.index = make(map[K]*V, 4*scanLimit)
		for i, k := range t.keys {
			t.index[k] = t.values[i]
		}
	}
	return v
}

// remove drops the entry with a value that the table holds.
func remove[K comparable, V any](t *table[K, V], v *V) {
	i := slices.Index(t.values, v)
	delete(t.index, t.keys[i])
	t.keys, t.values = slices.Delete(t.keys, i, i+1), slices.Delete(t.values, i, i+1)
}

// list converts every entry, in order.
func list[K comparable, V, P any](t *table[K, V], convert func(K, *V) P) []P {
	if len(t.keys) == 0 {
		return nil
	}
	out := make([]P, len(t.keys))
	for i, k := range t.keys {
		out[i] = convert(k, t.values[i])
	}
	return out
}

// amount is x if an honest peer could have sent it, and otherwise 0.
func amount(x float64) float64 {
	if x > 0 && x < 1e18 {
		return x
	}
	return 0
}

func finite(x float32) bool { return math.Abs(float64(x)) <= math.MaxFloat32 }
