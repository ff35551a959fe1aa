// Package squeeze tells from counts of CPU time whether a host is squeezed.
//
// A host is squeezed while baseline nearly fills its cores, and others take more of them than it leaves.
// Its queue then turns on what the others do. They may be carrying the packets of extra work on other
// hosts, which this gate cannot stop, so it tells the controller.
package squeeze

import (
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

const (
	// span holds enough of the kernel's ticks, of 10 ms, to tell squeezedFrom.
	span         = 1500 * time.Millisecond
	squeezedFrom = 0.02
	// Baseline must use squeezedFull of the cores. A host that only shares them with others is not full.
	squeezedFull = 2.0 / 3
)

// Reading is what has become of the cores that the process may run on, in seconds.
type Reading struct {
	At mono.Time
	// All, Idle, Interrupts and the CPU time of the Process are the kernel's running totals. All is zero if they are not known.
	All, Idle, Interrupts, Process float64
	// Baseline and Extra are the gate's counts since the last reading.
	Baseline, Extra float64
}

// Watch keeps the readings of the latest span, and the one before them.
type Watch struct{ readings []Reading }

// Observe takes the next reading.
func (w *Watch) Observe(now Reading) (squeezed bool) {
	if n := len(w.readings); n > 0 {
		now.Baseline, now.Extra = now.Baseline+w.readings[n-1].Baseline, now.Extra+w.readings[n-1].Extra
	}
	w.readings = append(w.readings, now)
	for len(w.readings) > 1 && now.At.Sub(w.readings[1].At) >= span {
		w.readings = w.readings[1:]
	}
	then := w.readings[0]
	if now.At.Sub(then.At) < span || then.All == 0 || now.All <= then.All {
		return false
	}
	all, idle := now.All-then.All, now.Idle-then.Idle
	process, extra := now.Process-then.Process, now.Extra-then.Extra
	// The gate counts a call that waits as busy, and the kernel counts background work.
	busy := now.Baseline - then.Baseline
	baseline, others := min(busy, process-extra), all-idle-process
	// Others of a low priority only fill the gaps, so they took no more than baseline waited.
	// Most kernels charge an interrupt to the process that it interrupts.
	taken := max(min(others, busy-baseline), now.Interrupts-then.Interrupts)
	left := idle + extra + max(others-taken, 0)
	return baseline >= squeezedFull*all && taken >= squeezedFrom*all && taken > left
}
