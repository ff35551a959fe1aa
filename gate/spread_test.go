package gate

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// scripted is a kernel whose threads are nested calls: the one that yields runs the next in line.
type scripted struct {
	at      mono.Time
	on      int
	waiting func()
	yields  int
	moves   []int
	// moveTakes is negative if moves fail.
	moveTakes time.Duration
}

func (k *scripted) now() mono.Time { return k.at }
func (k *scripted) core() int      { return k.on }

func (k *scripted) yield() {
	k.yields++
	if next, on := k.waiting, k.on; next != nil {
		k.waiting = nil
		next()
		k.on = on
	}
}

func (k *scripted) move(core int) bool {
	if k.moveTakes < 0 {
		return false
	}
	k.at, k.on, k.moves = k.at.Add(k.moveTakes), core, append(k.moves, core)
	return true
}

// threeCores are 4, 5 and 7. The calling thread is on the first, and others compute on the busy ones.
func threeCores(busy ...int) (*scripted, *spreader) {
	k := &scripted{at: mono.Time(time.Hour)}
	s := newSpreader(k, []int{4, 5, 7})
	for _, k.on = range busy {
		s.sit(k.at, true)
	}
	k.on, k.yields = 4, 0
	return k, s
}

func TestOfTwoThreadsOnACoreOneMovesToAnIdleOne(t *testing.T) {
	for _, c := range []struct {
		what          string
		first, second bool // is extra work
		busy, moves   []int
	}{
		{"two calls of baseline", false, false, []int{5}, []int{7}},
		{"two jobs", true, true, []int{7}, []int{5}},
		{"a job behind baseline", false, true, []int{5}, []int{7}},
		{"baseline behind a job, which is not the one to move", true, false, []int{5}, nil},
		{"two jobs, with no core idle", true, true, []int{5, 7}, nil},
	} {
		k, s := threeCores(c.busy...)
		k.waiting = func() { s.sit(k.at, c.second) }
		if s.sit(k.at, c.first); k.waiting != nil || !slices.Equal(k.moves, c.moves) {
			t.Errorf("%s: moves to %v, and the second thread ran: %t", c.what, k.moves, k.waiting == nil)
		}
	}
}

func TestAJobThatComesBackToFindBaselineWaitingLeaves(t *testing.T) {
	k, s := threeCores(5)
	k.waiting = func() { s.cores[0].baseline.Add(1) }
	if s.sit(k.at, true); !slices.Equal(k.moves, []int{7}) {
		t.Errorf("it moved to %v", k.moves)
	}
}

func TestThreadsThatTakeTurnsAtACoreStayThere(t *testing.T) {
	k, s := threeCores()
	for slice := range 100 {
		k.at = k.at.Add(aSlice)
		s.sit(k.at, slice%2 == 0)
	}
	if len(k.moves) > 0 {
		t.Errorf("they moved to %v", k.moves)
	}
}

func TestBaselineOffersItsCoreOnlyWhileAnotherIsIdle(t *testing.T) {
	k, s := threeCores(5, 7)
	if s.sit(k.at, false); k.yields > 0 {
		t.Error("it yielded on a full host")
	}
	const slices = 300
	for range slices {
		k.at = k.at.Add(aSlice)
		s.sit(k.at, false)
	}
	if want := int(slices * aSlice / offerEvery); k.yields < want-2 || k.yields > want {
		t.Errorf("it yielded %d times beside idle cores, and not %d", k.yields, want)
	}
}

func TestBaselineLosesLittleToANeighborOnItsCore(t *testing.T) {
	const turn, length = 3 * time.Millisecond, 30 * time.Second
	k, s := threeCores()
	for end := k.at.Add(length); k.at < end; k.at = k.at.Add(aSlice) {
		k.waiting = func() { k.at = k.at.Add(turn) }
		s.sit(k.at, false)
	}
	if lost := float64(k.yields) * turn.Seconds() / length.Seconds(); k.yields < 2 || lost > 0.006 {
		t.Errorf("it gave the neighbor %d turns, %.1f%% of its time", k.yields, 100*lost)
	}
}

func TestAMoveThatIsSlowOrFailsLeavesTheMatterToTheKernelForAWhile(t *testing.T) {
	for _, takes := range []time.Duration{2 * strangerAfter, -1} {
		k, s := threeCores()
		k.moveTakes, k.waiting = takes, func() { s.sit(k.at, true) }
		if s.sit(k.at, true); s.sit(k.at.Add(100*time.Millisecond), true) || !s.sit(k.at.Add(longestRest), true) {
			t.Errorf("a move of %v is not followed by a rest that ends", takes)
		}
	}
}

func TestAHostOfSeveralCoresKeepsOneFree(t *testing.T) {
	none := math.Inf(1)
	for _, c := range []struct {
		what     string
		cfg      Config
		given    float64
		keepFree int
	}{
		{"no quota", Config{}, none, 1},
		{"a quota", Config{}, 4, 1},
		{"slots", Config{Slots: 4, KeepFree: 2}, none, 2},
	} {
		host := c.cfg.size(4, cpus{given: c.given, alone: c.given}).beside
		if host.Cores != 4 || host.KeepFree != c.keepFree {
			t.Errorf("%s: %d of %d are kept free", c.what, host.KeepFree, host.Cores)
		}
	}
}

func TestSpreadingRestsOnceAJobHasMetANeighbor(t *testing.T) {
	k, s := threeCores()
	k.waiting = func() { k.at = k.at.Add(3 * time.Millisecond) }
	before := s.resting(k.at)
	s.sit(k.at, true)
	if during, after := s.resting(k.at), s.resting(k.at.Add(time.Second)); before || !during || after {
		t.Errorf("it rests before: %t, then: %t, and a second later: %t", before, during, after)
	}
}
