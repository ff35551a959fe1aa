package sched

import (
	"testing"
	"time"
)

func TestExtraWorkIsHeldToTheCollectingThatItCauses(t *testing.T) {
	const (
		mb       = 1 << 20
		perMB    = 200 * time.Microsecond
		interval = float64(HeapEvery) / float64(time.Second)
	)
	for _, c := range []struct {
		name           string
		baseline       bool
		ownMB, extraMB float64 // a second, and a core-second
		least, most    float64
	}{
		{"work that allocates little", true, 5, 5, 1, 1},
		{"garbage that is baseline's own", true, 1000, 5, 1, 1},
		{"work that allocates heavily", true, 5, 1000, guardFloor, 1.2 * collectingShare / (3 * 1000 * perMB.Seconds()) * 1.1},
		{"a host with no baseline", false, 5, 1000, 1, 1},
	} {
		h := leased(t, Config{Cores: 4, KeepFree: 1})
		var heap Heap
		var id uint64
		run := func(intervals int, extraMB float64, working bool) {
			for range intervals {
				id++
				h.lease(1)
				if c.baseline {
					h.arrive()
					h.leave()
				}
				if working {
					h.send(id, h.part(1, HeapEvery, time.Second))
				}
				made := c.ownMB * interval
				if h.wait(HeapEvery); h.running[id] {
					made += extraMB * interval
					h.done(id)
				}
				h.cancel(id)
				heap.Bytes, heap.Collecting = heap.Bytes+uint64(made*mb), heap.Collecting+time.Duration(made*float64(perMB))
				h.Heap(h.now, heap)
			}
		}
		run(10, 0, false)
		run(50, c.extraMB, true)
		if share := h.Share(h.now); share < c.least || share > c.most {
			t.Errorf("%s: the share is %.3f, want %.3f to %.3f", c.name, share, c.least, c.most)
		}
		if run(1200, 1, true); h.Share(h.now) != 1 {
			t.Errorf("%s: the share is %.3f two minutes after the garbage ended", c.name, h.Share(h.now))
		}
	}
}

func TestOneLargeAllocationHoldsExtraWorkDownOnlyForSeconds(t *testing.T) {
	const job = 100 * time.Millisecond
	h := leased(t, Config{Cores: 2, KeepFree: 1})
	var heap Heap
	var id uint64
	interval := func(bytes uint64) {
		h.lease(1)
		h.arrive()
		h.leave()
		for range HeapEvery / job {
			id++
			h.send(id, h.part(1, job, time.Second))
			if h.wait(job); h.running[id] {
				h.done(id)
			}
			h.cancel(id)
		}
		heap.Bytes, heap.Collecting = heap.Bytes+bytes, heap.Collecting+time.Duration(bytes/5)
		h.Heap(h.now, heap)
	}
	for range 50 {
		interval(1 << 16)
	}
	interval(2 << 30) // Baseline loads a model.
	began := h.now
	for h.Share(h.now) < 1 {
		interval(1 << 16)
	}
	if took := h.now.Sub(began); took == 0 || took > 15*time.Second {
		t.Errorf("the share was back after %v", took)
	}
}
