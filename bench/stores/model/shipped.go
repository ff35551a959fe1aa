package main

import (
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/dispatch/window"
)

func duration(seconds float64) time.Duration { return time.Duration(seconds * 1e9) }

// shipped drives the dispatcher's own window, and learns the distance as the leader does.
type shipped struct {
	s       *sim
	windows []window.Window
	waits   []bool
	// distance and giveUp can be switched off, to show what each gains.
	distance, giveUp bool

	learned window.Distance
	reads   []time.Duration // since the last terms
}

func (l *shipped) slowRead() time.Duration { return l.learned.SlowRead(duration(l.s.terms.P99), 1) }

func (l *shipped) mayGoOn(slowest float64) bool {
	return !l.giveUp || window.MayGoOn(duration(slowest), l.slowRead())
}

func (l *shipped) Base(int, float64, bool) {}

// Admit lets one plan in each cell wait for a turn.
func (l *shipped) Admit(client int) bool {
	waits := &l.waits[client%len(l.waits)]
	free := !*waits
	*waits = true
	return free
}

// takeTurn ends a plan's wait if its window has room, or if it has waited for too long.
func (l *shipped) takeTurn(c *call) (given, waits bool) {
	const patience = 0.2
	i, now := int(c.client)%len(l.windows), mono.Time(duration(l.s.now))
	if given = l.windows[i].HasRoom(now); given {
		l.windows[i].Enter(now)
	}
	l.waits[i] = !given && l.s.now-c.begin < patience*l.s.terms.P99
	return given, l.waits[i]
}

func (l *shipped) Extra(client int, took float64, failed bool) {
	l.reads = append(l.reads, duration(took))
	w, slow := &l.windows[client%len(l.windows)], failed || duration(took) > l.slowRead()
	if slow {
		w.Slow(mono.Time(duration(l.s.now)), max(duration(took), l.slowRead()), l.slowRead())
	}
	w.Leave(mono.Time(duration(l.s.now)), !slow)
}

func (l *shipped) Terms() {
	var limits float64
	for _, w := range l.windows {
		limits += w.Limit()
	}
	slices.Sort(l.reads)
	sample := make([]time.Duration, min(len(l.reads), 3))
	for i := range sample {
		sample[i] = l.reads[(2*i+1)*len(l.reads)/(2*len(sample))]
	}
	if l.reads = nil; l.distance {
		l.learned.Learn(sample, limits/float64(len(l.windows)), duration(l.s.terms.P99))
	}
}

// plainWindow is the law that the shipped one grew from. It does not pause after a slow read.
type plainWindow struct {
	Slow, up, down, least float64
	limit, flying, next   float64
}

func (w *plainWindow) Admit(now float64) bool {
	if w.flying >= max(w.limit, 1) || now < w.next {
		return false
	}
	w.flying++
	return true
}

func (w *plainWindow) Done(now, took, p99 float64, failed bool) {
	if failed || took > w.Slow*p99 {
		w.limit *= 1 - w.down
	} else if w.flying+1 >= w.limit {
		w.limit += w.up
	}
	w.limit = max(w.limit, w.least)
	w.flying--
	w.next = now + min(took*(1/w.limit-1), 2)
}
