package policy

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/client/choose"
)

// queuedStore has no gate. Each baseline and each attempt makes one query of it, and those wait in order.
type queuedStore struct {
	w           *world
	query, most time.Duration
	free        mono.Time
}

func (w *world) besideQueue(query, most time.Duration) *queuedStore {
	s := &queuedStore{w: w, query: query, most: most}
	w.decided = func(d choose.Decision) {
		if s.free = w.now.Add(min(s.depth()+s.query, s.most)); d.Plan != nil {
			s.free = s.free.Add(s.query)
		}
	}
	w.baseline = func(string) time.Duration { return w.usual() + max(s.depth()-worldStep, 0) }
	return s
}

func (s *queuedStore) depth() time.Duration { return max(s.free.Sub(s.w.now), 0) }

// deepSeconds counts those that end with a deep queue.
func (s *queuedStore) deepSeconds(seconds int) (deep float64) {
	for range seconds {
		if s.w.run(second); s.depth() > 100*ms {
			deep++
		}
	}
	return deep
}

func TestAQueueThatPlansFillIsDrained(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w := growing(t)
	w.rate = 120
	s := w.besideQueue(2*ms, time.Minute)
	w.run(10 * second)
	s.query = 6 * ms
	w.run(4 * second)
	w.succeed()
	w.run(12 * second)
	w.blames("big", "guard", "big", 0.3)
	w.within("seconds with a deep queue, of 90", s.deepSeconds(90), 0, 40)
}

func TestADeepQueueComesBackEverMoreSeldom(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	for name, c := range map[string]struct{ first, then, most time.Duration }{
		"from the start": {2600 * time.Microsecond, 2600 * time.Microsecond, time.Hour},
		"once grown":     {ms, 2600 * time.Microsecond, time.Hour},
		"with an end":    {ms, 2600 * time.Microsecond, second},
		"slow to drain":  {ms, 3200 * time.Microsecond, 3 * second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := growing(t)
			w.rate = 300
			s := w.besideQueue(c.first, c.most)
			w.run(20 * second)
			s.query = c.then
			w.run(200 * second)
			w.within("seconds with a deep queue, of 400", s.deepSeconds(400), 0, 80)
		})
	}
}

func TestPlansDoNotKeepUpAQueueThatBaselineBegan(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w := growing(t)
	w.rate = 120
	s := w.besideQueue(2*ms, second)
	w.run(10 * second)
	s.query = 10 * ms
	w.run(40 * second)
	s.query = 6 * ms
	w.run(100 * second)
	w.within("seconds with a deep queue, of 200", s.deepSeconds(200), 0, 60)
}

func TestAGrossSlowdownThatIsNotAPlansDoingDoesNotHoldItBackForGood(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	for name, c := range map[string]struct {
		lasts, every time.Duration
		least        float64
	}{
		"for good":         {time.Hour, time.Hour, 0.85},
		"in short spells":  {3 * second, 10 * second, 0.95},
		"in long spells":   {10 * second, 30 * second, 0.8},
		"each minute":      {10 * second, time.Minute, 0.6},
		"in seldom spells": {10 * second, 2 * time.Minute, 0.85},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := growing(t)
			w.rate = 120
			w.run(20 * second)
			whole, from := w.run(10 * second)["attempts"], w.now
			w.baseline = func(string) time.Duration {
				if w.now.Sub(from)%c.every < c.lasts {
					return w.usual() + 300*ms
				}
				return w.usual()
			}
			w.within("attempts", w.run(10 * time.Minute)["attempts"]/whole, c.least, 1.1)
		})
	}
}

// This test is expected to fail: journal/bugs/bug-deep-queue-is-never-cut.md. A stall looks the same for some seconds.
func TestNoQueueIsDeepBeforePlansAreHeld(t *testing.T) {
	t.Parallel()
	w := growing(t)
	w.rate = 120
	deep := w.besideQueue(6*ms, time.Minute).deepSeconds(20)
	knownbug.Shows(t, deep > 0, fmt.Sprintf("the queue was deep for %.0f seconds", deep))
}

// slowSpell has baseline slow by itself for long enough to bring a hold.
func (w *world) slowSpell() {
	quick := w.baseline
	w.baseline = func(string) time.Duration { return w.usual() + 300*ms }
	w.run(9 * second)
	w.baseline = quick
}

func TestPlansThatAreOffDoNotSlowAReturnFromAHold(t *testing.T) {
	t.Parallel()
	w := growing(t)
	w.rate = 160
	w.set(noLevers + `plans: {big: {uses: {spot: 5ms}, mode: live}, a: {uses: {spot: 1ms}, mode: "off"}, b: {uses: {spot: 1ms}, mode: "off"}}`)
	w.run(6 * second)
	w.slowSpell()
	w.run(8 * second)
	w.within("attempts", w.run(2 * second)["big"], 120, 160)
}

func TestABoundThatThinTrafficCannotReachIsLifted(t *testing.T) {
	t.Parallel()
	w := growing(t)
	w.rate = 40
	for range 2 {
		w.run(10 * second)
		w.slowSpell()
	}
	if w.run(80 * second); w.isCut() {
		t.Errorf("the plan is still cut: %v", w.brain.cuts())
	}
}
