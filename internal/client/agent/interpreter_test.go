package agent

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

const ms = time.Millisecond

// worker is a process whose endpoint "home" has a cutoff of 50 ms.
type worker struct {
	*interpreter
	now mono.Time
}

func newWorker() *worker {
	w := &worker{interpreter: newInterpreter(new(planCosts)), now: 1}
	for range 4 * costRuns {
		w.serve("light", ms)
		w.serve("heavy", 3*ms)
	}
	return w
}

func (w *worker) begin(endpoint string, plans ...string) (*visit, string) {
	v := &visit{endpoint: endpoint, size: 1, start: w.now}
	w.baselineBegan(v)
	return v, fmt.Sprint(w.offer(w.now, v, plans))
}

func (w *worker) compute(v *visit, plan string, cpu time.Duration) {
	r := w.run(v, plan)
	w.spend(r, cpu)
	w.returned(r, true)
}

func (w *worker) end(v *visit) {
	w.settled(w.now, v, 50*ms)
	w.baselineEnded(v)
}

// serve makes a whole request, and reports whether its plan ran.
func (w *worker) serve(plan string, cpu time.Duration) bool {
	v, offered := w.begin("home", plan)
	defer w.end(v)
	if offered != "[]" {
		w.compute(v, plan, cpu)
	}
	return offered != "[]"
}

func (w *worker) wantOffer(t *testing.T, when, want string) {
	t.Helper()
	v, got := w.begin("home", "light", "heavy")
	if w.end(v); got != want {
		t.Errorf("%s, the offer is %s, want %s", when, got, want)
	}
}

func TestPlansTakeAtMostATenthOfTheCutoffFromAnyBaseline(t *testing.T) {
	w := newWorker()
	first, _ := w.begin("home", "heavy")
	w.wantOffer(t, "beside a plan that may start", "[light]")
	w.compute(first, "heavy", 3*ms)
	w.wantOffer(t, "beside a baseline that has lost 3 ms", "[light]")
	if !w.serve("light", ms) || !w.serve("light", ms/2) {
		t.Error("a plan that fits did not run")
	}
	w.wantOffer(t, "beside one that has lost 4.5 ms", "[]")
	w.now = w.now.Add(time.Second)
	w.wantOffer(t, "beside one that hangs", "[light heavy]")
}

func TestAQuickEndpointWithNoPlansIsProtectedWhileItHasRequests(t *testing.T) {
	w := newWorker()
	quick, _ := w.begin("suggest")
	w.settled(w.now, quick, 20*ms)
	w.baselineEnded(quick)
	w.wantOffer(t, "beside it", "[light]")
	w.now = w.now.Add(endpointLasts)
	w.wantOffer(t, "long after", "[light heavy]")
}

func TestAPlanThatCostsTooMuchIsTriedTooRarelyForP99AndComesBackOnceItIsCheap(t *testing.T) {
	w := newWorker()
	runs := func(cpu time.Duration) (n int) {
		for range 1000 {
			if w.serve("deep", cpu) {
				n++
			}
		}
		return n
	}
	if dear, cheap := runs(20*ms), runs(2*ms); dear > 6 || cheap < 1000-requestsPerTrial {
		t.Errorf("of 1,000 requests, it ran for %d while dear, and for %d once cheap", dear, cheap)
	}
	if w.serve("deep", time.Second); !w.serve("deep", 2*ms) {
		t.Error("one long pause has shut the plan out")
	}
}

func TestAPlanThatCostsAThirdTooMuchRunsOnlyTwiceForEachTrial(t *testing.T) {
	for _, whole := range []bool{true, false} {
		w, runs := newWorker(), 0
		for range 1000 {
			v, offered := w.begin("home", "deep")
			if offered != "[]" {
				r := w.run(v, "deep")
				w.spend(r, 6700*time.Microsecond)
				w.returned(r, whole)
				runs++
			}
			w.end(v)
		}
		if runs > 2*(1+1000/requestsPerTrial) { // Its first run is like a trial.
			t.Errorf("it ran for %d of 1,000 requests (to its end: %v)", runs, whole)
		}
	}
}

func TestAPlanThatFitsOnlyWhenWarmIsNotShutOutEvenBesideAFavorite(t *testing.T) {
	w := newWorker()
	w.serve("favorite", time.Second)
	w.serve("modest", time.Second)
	warm, served := false, 0
	for range 1000 {
		v, offered := w.begin("home", "favorite", "modest")
		if strings.Contains(offered, "favorite") {
			w.compute(v, "favorite", time.Second)
		} else if offered == "[]" {
			warm = false
		} else {
			w.compute(v, "modest", map[bool]time.Duration{false: 7 * ms, true: 3 * ms}[warm])
			warm, served = true, served+1
		}
		w.end(v)
	}
	if served < 500 {
		t.Errorf("it ran for %d of 1,000 requests", served)
	}
}

func TestAProcessThatReportsNoCPUIsNotLimited(t *testing.T) {
	w := newWorker()
	for range 100 {
		if _, offered := w.begin("home", "threads"); offered == "[]" || !w.serve("threads", 0) {
			t.Fatal("a plan was held back")
		}
	}
}
