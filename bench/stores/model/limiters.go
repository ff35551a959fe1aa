package main

import (
	"log"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/lanternfeed/ebb/internal/dispatch/window"
)

// Limiter decides which attempts run.
type Limiter interface {
	Admit(client int) bool
	Base(client int, took float64, failed bool)  // a baseline's store call ended
	Extra(client int, took float64, failed bool) // a plan's store calls ended
	Terms()                                      // new terms arrived
}

// Design is a limiter and how plans call the store.
type Design struct {
	New                  func(*sim) Limiter
	Pieces               int     // a plan's keys go in this many calls, one after another
	Spread               float64 // and are paced over this part of p99
	After                bool    // decide once the request's own baseline read has ended
	Low                  float64 // the quantile that the floor follows
	QuietEvery, QuietFor float64
}

// design parses "name,key=value,...".
func design(spec string) Design {
	f := strings.Split(spec, ",")
	p := func(key string, v float64) float64 {
		for _, kv := range f[1:] {
			if x, ok := strings.CutPrefix(kv, key+"="); ok {
				var err error
				if v, err = strconv.ParseFloat(x, 64); err != nil {
					log.Fatal(err)
				}
			}
		}
		return v
	}
	d := Design{Pieces: int(p("pieces", 3)), Spread: p("spread", 0), Low: p("low", .1), After: f[0] == "after", QuietEvery: p("quiet", 10), QuietFor: .2}
	switch f[0] {
	case "fixed", "nolimit", "util", "shipped":
		d.QuietEvery = 0
	case "window":
		if p("floor", 0) == 0 {
			d.QuietEvery = 0
		}
	case "compare":
		d.QuietEvery, d.QuietFor = 1, .1
	}
	d.New = func(s *sim) Limiter {
		b := paced{s: s, cells: make([]cell, s.Cells), brake: p("brake", 0)}
		for i := range b.cells {
			b.cells[i].tokens, b.cells[i].at = float64(i)/float64(s.Cells), start
		}
		k, g := p("k", .05), p("g", .05)
		switch f[0] {
		case "nolimit":
			return &noLimit{b}
		case "fixed":
			b.share = p("share", 0)
			return &b
		case "cellrate":
			return &cellRate{b, k, g}
		case "cellwindow":
			return &cellWindow{b, k, g}
		case "window":
			b.share = p("share", 0)
			w := plainWindow{Slow: p("k", .12), up: p("up", .05), down: p("down", .2), least: p("min", .002)}
			return &ownTime{b, slices.Repeat([]plainWindow{w}, s.Cells), make([]lows, s.Cells), p("floor", 0), p("most", 1)}
		case "shipped":
			return &shipped{s: s, windows: make([]window.Window, s.Cells), waits: make([]bool, s.Cells), distance: p("distance", 1) != 0, giveUp: p("giveup", 1) != 0}
		case "leader":
			return &leaderRate{b, k, g}
		case "compare":
			return &compare{paced: b, harm: p("h", .05), gain: g}
		case "util":
			return &util{paced: b, target: p("u", .8), harm: p("h", 0)}
		case "credit":
			return &credit{b, k, p("c", .5), p("debt", 0), p("depth", 2)}
		case "client", "after":
			return &ownCall{paced: b, k: k, most: p("c", .5), last: make([]float64, 10000)}
		}
		log.Fatalf("no design %q", f[0])
		return nil
	}
	return d
}

func clamp(v, lo, hi float64) float64 { return min(max(v, lo), hi) }

type cell struct{ tokens, at, limit, flying, recent, usual float64 }

// paced is a fixed, evenly paced rate, sliced among cells. With a brake, a cell refuses
// while its last few store times are over the last seconds' mean by brake x p99.
type paced struct {
	s            *sim
	cells        []cell
	share, brake float64
}

func (p *paced) cell(client int) *cell    { return &p.cells[client%len(p.cells)] }
func (p *paced) cellRate() float64        { return p.s.Rate / float64(len(p.cells)) }
func (p *paced) Extra(int, float64, bool) {}
func (p *paced) Terms()                   {}

// room is 1 for a call at the floor, and 0 for one that took k x p99 longer.
func (p *paced) room(took, k float64) float64 {
	return min(1, 1-(took-p.s.terms.Floor)/(k*p.s.terms.P99+1e-12))
}

func (p *paced) take(c *cell, share float64) bool {
	c.tokens, c.at = min(c.tokens+(p.s.now-c.at)*share*p.cellRate(), 1+3*share), p.s.now
	if c.tokens < 1 {
		return false
	}
	c.tokens--
	return true
}

func (p *paced) Admit(client int) bool {
	c := p.cell(client)
	return (p.brake == 0 || c.recent < c.usual+p.brake*p.s.terms.P99) && p.take(c, p.share)
}

func (p *paced) Base(client int, took float64, _ bool) {
	c := p.cell(client)
	c.recent += (took - c.recent) / 3
	c.usual += (took - c.usual) / (3 * p.cellRate())
}

type noLimit struct{ paced }

func (*noLimit) Admit(int) bool { return true }

// cellRate (a) is LEDBAT on a rate, in each dispatcher.
type cellRate struct {
	paced
	k, gain float64
}

func (l *cellRate) Admit(client int) bool { c := l.cell(client); return l.take(c, c.limit) }
func (l *cellRate) Base(client int, took float64, _ bool) {
	if c := l.cell(client); l.s.now >= start {
		c.limit = clamp(c.limit+l.gain*l.room(took, l.k)/100, 0, 1)
	}
}

// cellWindow (a) is LEDBAT on plans in flight. Under one it paces, as Swift does.
type cellWindow struct {
	paced
	k, gain float64
}

func (l *cellWindow) Admit(client int) bool {
	c := l.cell(client)
	if c.flying >= c.limit || c.limit < 1 && l.s.now-c.at < c.recent/c.limit {
		return false
	}
	c.flying, c.at = c.flying+1, l.s.now
	return true
}
func (l *cellWindow) Extra(client int, _ float64, _ bool) { l.cell(client).flying-- }
func (l *cellWindow) Base(client int, took float64, failed bool) {
	l.paced.Base(client, took, failed)
	if c := l.cell(client); l.s.now >= start {
		c.limit = clamp(c.limit+l.gain*l.room(took, l.k)/100, 0, c.flying+2)
	}
}

// leaderRate (b) moves one global rate by the same signal.
type leaderRate struct {
	paced
	k, gain float64
}

func (l *leaderRate) Terms() {
	if l.s.now >= start {
		l.share = clamp(l.share+l.gain*(l.share+.1)*max(l.room(l.s.terms.Mean, l.k), -3), 0, 1)
	}
}

// compare measures harm against frequent quiet periods, and moves a global rate.
type compare struct {
	paced
	harm, gain, on, off float64
}

func (l *compare) Terms() {
	t := l.s.terms
	l.on += .3 * (t.Mean - l.on)
	if l.s.now < start {
		l.off = l.on
		return
	}
	if t.QuietMean > 0 {
		l.off += .2 * (t.QuietMean - l.off)
	}
	harm := t.TailShare * (1 - l.off/l.on)
	l.share = clamp(l.share+l.gain*(l.share+.01/max(t.TailShare, .05))*clamp(1-harm/l.harm, -3, 1), 0, 1)
}

// util (c) aims the busiest shard at a target. With harm set (d), it also uses at most
// harm / TailShare of the spare capacity.
type util struct {
	paced
	target, harm, base float64
}

func (l *util) Terms() {
	t := l.s.terms
	l.base += .5 * (max(t.Util/(1+deep*t.Admitted), .01) - l.base)
	extra := l.target - l.base
	if l.harm > 0 {
		extra = min(extra, (1-l.base)*l.harm/max(t.TailShare, .01))
	}
	l.share = clamp(extra/(deep*l.base), 0, 1)
}

// credit lets each quick baseline call earn its cell a part of one plan.
type credit struct {
	paced
	k, most, debt, depth float64
}

func (l *credit) Admit(client int) bool {
	c := l.cell(client)
	if c.tokens < 1 {
		return false
	}
	c.tokens--
	return true
}
func (l *credit) Base(client int, took float64, failed bool) {
	if failed {
		took = math.Inf(1)
	}
	if c := l.cell(client); l.s.now >= start && l.s.intoQuiet(l.s.now) < 0 {
		c.tokens = clamp(c.tokens+l.most*max(l.room(took, l.k), -l.debt), 0, l.depth)
	}
}

// ownCall is credit with no dispatcher: a client draws by its own latest baseline call.
type ownCall struct {
	paced
	k, most float64
	last    []float64
	dice    rng
}

func (l *ownCall) Admit(client int) bool { return l.dice.unit() < l.most*l.room(l.last[client], l.k) }
func (l *ownCall) Base(client int, took float64, failed bool) {
	if l.last[client] = took; failed {
		l.last[client] = math.Inf(1)
	}
}

// ownTime (a) limits plans in flight, by the time that plans' own calls take.
type ownTime struct {
	paced
	windows []plainWindow
	lows    []lows
	floor   float64 // 2: the cell's own; 1: baseline's, from the leader; 0: none
	most    float64 // the leader's floor counts up to this part of p99
}

func (l *ownTime) Admit(client int) bool {
	if l.share > 0 && !l.take(l.cell(client), l.share) { // a declared cap
		return false
	}
	return l.windows[client%len(l.windows)].Admit(l.s.now)
}
func (l *ownTime) Base(int, float64, bool) {}
func (l *ownTime) Extra(client int, took float64, failed bool) {
	i, t, floor := client%len(l.windows), l.s.terms, 0.0
	switch l.floor {
	case 1:
		floor = min(t.Floor, l.most*t.P99)
	case 2:
		floor = l.lows[i].add(int(l.s.now), took)
	}
	l.windows[i].Done(l.s.now, took, t.P99+floor/l.windows[i].Slow, failed)
}

// lows holds the quickest plan of each of the last 12 seconds.
type lows [12]struct {
	second int
	took   float64
}

// add returns the least so far, or 0, and then records took.
func (ls *lows) add(second int, took float64) (least float64) {
	for _, l := range ls {
		if l.took > 0 && second-l.second < len(ls) && (least == 0 || l.took < least) {
			least = l.took
		}
	}
	if l := &ls[second%len(ls)]; l.second != second || took < l.took {
		l.second, l.took = second, took
	}
	return
}
