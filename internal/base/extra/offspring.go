package extra

import (
	"context"
	"runtime"
	"runtime/pprof"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

const (
	offspringLabel = "ebb.offspring"
	// Goroutines are looked for at once, and again after pauses that double from firstLook to lastLook.
	firstLook, lastLook = 5 * time.Millisecond, 80 * time.Millisecond
	// A plan whose goroutine outlasts those has its results withheld for probation, to see whether that goroutine calls.
	probation = 5 * time.Second
)

var (
	runs atomic.Uint64
	// looking is held for each look, and cleared has the Code of each plan that has left no goroutine in one.
	// They are the process's, since a look delays all of its clients.
	looking sync.Mutex
	cleared sync.Map
)

// Offspring is the goroutines that one run of a plan starts, which inherit a profiler label from it.
// Finding them takes a profile of every goroutine, so a plan is followed only until its first result: see journal/bugs/bug-goroutine-calls-after-the-hold.md.
type Offspring struct {
	plan    Code
	conduct *conduct
	label   string // as a profile prints it
	pkg     string // the plan's, as it begins a function's name
}

// Follow labels the calling goroutine, which is about to run the plan and has ctx's labels. It returns nil once the plan has been judged.
func (s *Stragglers) Follow(ctx context.Context, plan Code) *Offspring {
	c := s.of(plan)
	if c.judged(plan) {
		return nil
	}
	run := strconv.FormatUint(runs.Add(1), 10)
	pprof.SetGoroutineLabels(pprof.WithLabels(ctx, pprof.Labels(offspringLabel, run)))
	name := runtime.FuncForPC(plan.Func).Name()
	name, _, _ = strings.Cut(name, "[") // Type arguments may have paths too.
	last := strings.LastIndex(name, "/") + 1
	return &Offspring{plan: plan, conduct: c, label: strconv.Quote(offspringLabel) + ":" + strconv.Quote(run), pkg: name[:last+strings.Index(name[last:], ".")+1]}
}

func (c *conduct) judged(plan Code) bool {
	_, isCleared := cleared.Load(plan)
	return isCleared || c.doubtedUntil.Load() != 0
}

// Await is for a run that has returned a result. It returns when the goroutines have ended, or the plan is on probation.
func (o *Offspring) Await() {
	pprof.SetGoroutineLabels(context.Background()) // The caller is not among them.
	for pause := firstLook; o.lingers(pause > lastLook); pause *= 2 {
		time.Sleep(pause)
	}
}

// lingers takes one look, and reports whether another is needed.
func (o *Offspring) lingers(last bool) bool {
	c := o.conduct
	looking.Lock()
	defer looking.Unlock()
	switch {
	case c.judged(o.plan):
	case !o.alive():
		cleared.Store(o.plan, true)
	case last:
		c.doubtedUntil.Store(int64(mono.Now().Add(probation)))
	default:
		return true
	}
	return false
}

// alive reports whether one of the goroutines is in code of the plan's package. Libraries start others, as for a new connection.
func (o *Offspring) alive() bool {
	var profile strings.Builder
	_ = pprof.Lookup("goroutine").WriteTo(&profile, 1) // A Builder does not fail.
	for stack := range strings.SplitSeq(profile.String(), "\n\n") {
		if strings.Contains(stack, o.label) && strings.Contains(stack, "\t"+o.pkg) {
			return true
		}
	}
	return false
}
