// Package rendezvous is weighted rendezvous hashing.
package rendezvous

import (
	"hash/fnv"
	"math/rand/v2"
)

// Score is least for the name that a seed draws. Names are drawn in proportion to their weights, and a change of weights moves as few seeds as it can.
func Score(seed uint64, name string, weight float64) float64 {
	h := fnv.New64a()
	_, _ = h.Write([]byte(name))
	return rand.New(rand.NewPCG(seed, h.Sum64())).ExpFloat64() / weight
}
