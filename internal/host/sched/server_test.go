package sched

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestCallsThatAreCancelledPartWayAreNotTakenForAQueue(t *testing.T) {
	const slots = 256
	h, random := leased(t, Config{Cores: slots, Unsliced: true}), rand.New(rand.NewPCG(1, 2))
	due := map[int][]func(){}
	for at := range 6000 {
		if id := uint64(at + 1); random.IntN(5) < 2 {
			h.lease(1)
			h.send(id, h.part(1, 50*ms, time.Second))
			end, act := at+46+random.IntN(9), func() { h.done(id) }
			if random.IntN(3) == 0 {
				end, act = at+5+random.IntN(30), func() {
					h.cancel(id)
					h.Done(h.now, Key{Job: id}, nil, false)
				}
			}
			due[end] = append(due[end], act)
		}
		for _, act := range due[at] {
			act()
		}
		if h.wait(ms); h.Workers() < 32 {
			t.Fatalf("after %d ms, a server that queues nothing is taken to have %d workers", at, h.Workers())
		}
	}
}
