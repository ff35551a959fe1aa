package sim

import (
	"slices"
	"testing"
	"time"
)

// line is a connection between two nodes, and a log of what its ends saw.
type line struct {
	*loop
	connection
	net    network
	a, b   *node
	got    []int
	closes []string
}

func newLine() *line {
	l := &line{loop: newLoop(origin, 1, 1, 0)}
	l.a, l.b = l.net.add(l.loop, "a", 0, func(*process) {}), l.net.add(l.loop, "b", 0, func(*process) {})
	l.a.start()
	l.b.start()
	l.dial(l.a.proc, l.b, func() { l.far.onClose = func() { l.closes = append(l.closes, "b") } }, func() { l.closes = append(l.closes, "a") })
	l.wait(time.Second)
	return l
}

func (l *line) wait(d time.Duration) { l.runUntil(l.now.Add(d)) }

func (l *line) send(numbers ...int) {
	for _, n := range numbers {
		l.near.send(func() { l.got = append(l.got, n) })
	}
}

func (l *line) impair(r rule) {
	r.from, r.start, r.end = []bool{true, false}, l.now, l.now.Add(2*time.Second)
	l.net.rules = append(l.net.rules, r)
}

func (l *line) expect(t *testing.T, after time.Duration, got []int, closes ...string) {
	t.Helper()
	l.wait(after)
	if slices.Sort(l.closes); !slices.Equal(l.got, got) || !slices.Equal(l.closes, closes) {
		t.Fatalf("at %v: got %v with closes %v, want %v with %v", l.elapsed(), l.got, l.closes, got, closes)
	}
}

func TestLossAndJitterKeepOrder(t *testing.T) {
	l := newLine()
	l.impair(rule{delay: 10 * time.Millisecond, jitter: time.Second, loss: 0.5})
	l.send(1, 2, 3, 4, 5, 6)
	l.near.close()
	l.expect(t, 10*time.Millisecond, nil)
	l.expect(t, time.Minute, []int{1, 2, 3, 4, 5, 6}, "b")
}

func TestACutDeliversLateOrResets(t *testing.T) {
	late := newLine()
	late.impair(rule{cut: true, late: true})
	late.send(1, 2)
	late.far.send(func() { late.got = append(late.got, 0) })
	late.expect(t, time.Second, []int{0})
	late.expect(t, 2*time.Second, []int{0, 1, 2})

	lost := newLine()
	lost.impair(rule{cut: true})
	lost.send(1)
	lost.expect(t, time.Second, nil)
	lost.expect(t, 2*time.Second, nil, "a", "b")
}

func TestWhatOneCutHeldWaitsForTheNext(t *testing.T) {
	l := newLine()
	l.impair(rule{cut: true, late: true})
	l.send(1)
	l.wait(time.Second)
	l.impair(rule{cut: true, late: true})
	l.send(2)
	l.near.close()
	l.expect(t, 1500*time.Millisecond, nil)
	l.expect(t, time.Second, []int{1, 2}, "b")
}

func TestAStalledProcessAnswersAfterwards(t *testing.T) {
	l := newLine()
	l.b.freeze(stall)
	l.send(1, 2)
	l.expect(t, time.Second, nil)
	l.b.thaw(stall)
	l.expect(t, 0, []int{1, 2})
}

func TestAStallOutlastsARestart(t *testing.T) {
	l := newLine()
	l.b.boot = func(p *process) { p.after(0, func() { l.got = append(l.got, 1) }) }
	l.b.freeze(stall)
	target{node: l.b}.takeDown(false, l.now)
	l.expect(t, time.Second, nil, "a")
	l.b.thaw(stall)
	l.expect(t, 0, []int{1}, "a")
}

func TestASilentDeathShowsOnlyOnReturn(t *testing.T) {
	l := newLine()
	target{node: l.b}.takeDown(true, l.now.Add(2*time.Second))
	l.send(1)
	l.expect(t, time.Second, nil)
	l.expect(t, 2*time.Second, nil, "a")
	if !l.b.running() {
		t.Error("the node did not return")
	}
}

func TestAGroupWithOneNodeDeadStopsWhenAnotherRestarts(t *testing.T) {
	var net network
	g := &group{loop: newLoop(origin, 1, 1, 0)}
	for range groupSize {
		g.add(net.add(g.loop, "", 0, func(*process) {})).start()
	}
	g.tick()
	leaderAfter := func(d time.Duration) *member {
		g.runUntil(g.now.Add(d))
		return g.leading()
	}
	first := leaderAfter(time.Second)
	target{node: first.node}.takeDown(false, g.now.Add(10*time.Second))
	second := leaderAfter(time.Second)
	if second == nil || second == first || g.term != 2 {
		t.Fatalf("no failover: term %d", g.term)
	}
	target{node: second.node}.takeDown(false, g.now)
	if leaderAfter(5*time.Second) != nil {
		t.Error("a node that could not rule out a stale disk made a majority")
	}
	if leaderAfter(5*time.Second) == nil {
		t.Error("the group did not recover")
	}
}

func TestAHeldMessageTakesItsSendersMachineOnce(t *testing.T) {
	l := newLine()
	l.a.machine = &machine{perMessage: time.Millisecond}
	l.impair(rule{cut: true, late: true})
	l.send(1, 2)
	sent := l.a.machine.free
	if l.expect(t, 3*time.Second, []int{1, 2}); l.a.machine.free != sent {
		t.Errorf("the machine was busy until %v, and again until %v", sent.Sub(origin), l.a.machine.free.Sub(origin))
	}
}
