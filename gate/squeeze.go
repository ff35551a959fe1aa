package gate

import (
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// A host is squeezed while baseline nearly fills its cores, and others take more of them than it leaves.
// Its queue then turns on what the others do. They may be carrying the packets of extra work on other
// hosts, which this gate cannot stop, so it tells the controller.
const (
	// squeezeSpan holds enough of the kernel's ticks, of 10 ms, to tell squeezedFrom.
	squeezeSpan  = 1500 * time.Millisecond
	squeezedFrom = 0.02
	// Baseline must use squeezedFull of the cores. A host that only shares them with others is not full.
	squeezedFull = 2.0 / 3
)

// coreUse is what has become of the cores that the process may run on, up to a time.
type coreUse struct {
	at mono.Time
	ticks
	// process is this process's CPU time. The gate counts baseline and extra, in seconds.
	process         time.Duration
	baseline, extra float64
}

// squeeze keeps the readings of the latest squeezeSpan, and the one before them.
type squeeze struct{ readings []coreUse }

// observe takes a reading whose baseline and extra count from the last one.
func (s *squeeze) observe(now coreUse) (squeezed bool) {
	if n := len(s.readings); n > 0 {
		now.baseline, now.extra = now.baseline+s.readings[n-1].baseline, now.extra+s.readings[n-1].extra
	}
	s.readings = append(s.readings, now)
	for len(s.readings) > 1 && now.at.Sub(s.readings[1].at) >= squeezeSpan {
		s.readings = s.readings[1:]
	}
	then := s.readings[0]
	if now.at.Sub(then.at) < squeezeSpan || then.all == 0 || now.all <= then.all {
		return false
	}
	all, idle := inSeconds(now.all-then.all), inSeconds(now.idle-then.idle)
	process, extra := (now.process - then.process).Seconds(), now.extra-then.extra
	// The gate counts a call that waits as busy, and the kernel counts background work.
	busy := now.baseline - then.baseline
	baseline, others := min(busy, process-extra), all-idle-process
	// Others of a low priority only fill the gaps, so they took no more than baseline waited.
	// Most kernels charge an interrupt to the process that it interrupts.
	taken := max(min(others, busy-baseline), inSeconds(now.interrupts-then.interrupts))
	left := idle + extra + max(others-taken, 0)
	return baseline >= squeezedFull*all && taken >= squeezedFrom*all && taken > left
}
