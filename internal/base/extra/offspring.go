package extra

import (
	"context"
	"runtime"
	"runtime/pprof"
	"strconv"
	"strings"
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

var runs atomic.Uint64

// Offspring is the goroutines that one run of a plan starts, which inherit a profiler label from it.
// Finding them takes a profile of every goroutine, so only a plan's first runs have one: see journal/bugs/bug-goroutine-calls-after-the-hold.md.
type Offspring struct {
	conduct *conduct
	label   string // as a profile prints it
	pkg     string // the plan's, as it begins a function's name
}

// Follow labels the calling goroutine, which is about to run the plan and has ctx's labels. It returns nil once the plan has been followed often enough.
func (s *Stragglers) Follow(ctx context.Context, plan Code) *Offspring {
	c := s.of(plan)
	if c.followed.Load() >= trialResults {
		return nil
	}
	run := strconv.FormatUint(runs.Add(1), 10)
	pprof.SetGoroutineLabels(pprof.WithLabels(ctx, pprof.Labels(offspringLabel, run)))
	name := runtime.FuncForPC(plan.Func).Name()
	name, _, _ = strings.Cut(name, "[") // Type arguments may have paths too.
	last := strings.LastIndex(name, "/") + 1
	return &Offspring{conduct: c, label: strconv.Quote(offspringLabel) + ":" + strconv.Quote(run), pkg: name[:last+strings.Index(name[last:], ".")+1]}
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
	c.looking.Lock()
	defer c.looking.Unlock()
	switch {
	case c.followed.Load() >= trialResults:
	case !o.alive():
		c.followed.Add(1)
	case last:
		c.doubtedUntil.Store(int64(mono.Now().Add(probation)))
		c.followed.Store(trialResults)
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
