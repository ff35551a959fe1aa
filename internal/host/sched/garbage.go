package sched

import (
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// Heap is a reading of the process's allocator, counted from the process's start.
type Heap struct {
	Bytes uint64
	// Collecting is the garbage collector's CPU time, over the number of processors.
	Collecting time.Duration
}

// Heap takes a reading, which is due every HeapEvery. A host that gives none is not held back for its garbage.
func (s *Scheduler) Heap(now mono.Time, h Heap) {
	s.account(now)
	s.garbage.read(now, h, s.usage.spareCores())
	s.Advance(now)
}

// garbage bounds the collecting that extra work causes. A collection cannot be
// paused for baseline, and may run on other cores without making any slice long.
// It comes well after its cause, so this goes by the bytes allocated: those beyond
// baseline's rate, which is learned whenever no extra work runs, are extra work's.
type garbage struct {
	share float64 // of the spare CPU, that extra work may use
	ran   time.Duration
	at    mono.Time
	last  Heap

	// Decaying sums, in bytes and seconds.
	bytes, collecting    float64 // of the whole process
	ownBytes, ownSpan    float64 // of intervals with no extra work
	extraBytes, extraRan float64 // of the others
}

func (g *garbage) read(now mono.Time, h Heap, spareCores float64) {
	dt, ran, first := now.Sub(g.at), g.ran.Seconds(), g.at == 0
	bytes, collecting := float64(h.Bytes-g.last.Bytes), (h.Collecting - g.last.Collecting).Seconds()
	g.at, g.last, g.ran = now, h, 0

	keep := float64(collectingMemory) / float64(collectingMemory+dt)
	g.bytes, g.collecting = g.bytes*keep+bytes, g.collecting*keep+collecting
	keep = float64(garbageMemory) / float64(garbageMemory+dt)
	ownRate := g.ownBytes / max(g.ownSpan, 1e-9)
	switch {
	case first:
		return
	case ran == 0:
		g.ownBytes, g.ownSpan = g.ownBytes*keep+bytes, g.ownSpan*keep+dt.Seconds()
		// A low share leaves few other intervals, so what caused it must fade in these too.
		keep = float64(idleGarbageMemory) / float64(idleGarbageMemory+dt)
		g.extraBytes, g.extraRan = g.extraBytes*keep, g.extraRan*keep
		return
	}
	g.extraBytes, g.extraRan = g.extraBytes*keep+bytes-ownRate*dt.Seconds(), g.extraRan*keep+ran

	perByte := g.collecting / max(g.bytes, 1)
	allowed := collectingShare + collectingRaise*perByte*ownRate
	atFullShare := perByte * g.extraBytes / g.extraRan * spareCores
	g.share = max(allowed/max(atFullShare, allowed), guardFloor)
}
