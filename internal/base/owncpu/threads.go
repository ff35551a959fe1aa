// Package owncpu reads this process's use of CPU, and fits Go's threads to it.
package owncpu

import (
	"context"
	"os"
	"runtime"
	"time"

	"github.com/lanternfeed/ebb/internal/base/wait"
)

const (
	// The use is read every sampleEvery. A process goes to one thread once it has used under narrowUnder of a core
	// for narrowAfter on average, and back to all of them as soon as one reading is over widenOver.
	sampleEvery, narrowAfter = 100 * time.Millisecond, 3 * time.Second
	narrowUnder, widenOver   = 0.7, 0.75
)

// FitThreads runs Go code on one thread while that is ample, until ctx ends. With more, each message that wakes the
// process also wakes a second thread, which finds nothing to do. That costs a relay half as much CPU again: see journal/cheaper-calls.md.
func FitThreads(ctx context.Context) {
	all := runtime.GOMAXPROCS(0)
	if all == 1 || Used() == 0 {
		return
	}
	widen := runtime.SetDefaultGOMAXPROCS
	if os.Getenv("GOMAXPROCS") != "" {
		widen = func() { runtime.GOMAXPROCS(all) }
	}
	defer widen()
	var w width
	for at, used := time.Now(), Used(); wait.Sleep(ctx, sampleEvery); at, used = time.Now(), Used() {
		switch {
		case !w.observe(time.Since(at), Used()-used):
		case w.narrow:
			runtime.GOMAXPROCS(1)
		default:
			widen()
		}
	}
}

// width decides between one thread and all.
type width struct {
	narrow     bool
	span, used time.Duration
}

// observe takes the CPU that was used in some time, and reports whether narrow has changed.
func (w *width) observe(span, used time.Duration) (changed bool) {
	was := w.narrow
	w.span, w.used = w.span+span, w.used+used
	switch use := w.used.Seconds() / w.span.Seconds(); {
	case w.narrow:
		*w = width{narrow: use <= widenOver}
	case w.span >= narrowAfter:
		*w = width{narrow: use < narrowUnder}
	}
	return w.narrow != was
}
