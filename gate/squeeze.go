package gate

import (
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	rule "github.com/lanternfeed/ebb/internal/host/squeeze"
)

// coreUse is what has become of the cores that the process may run on, up to a time.
type coreUse struct {
	at mono.Time
	ticks
	// process is this process's CPU time. The gate counts baseline and extra, in seconds.
	process         time.Duration
	baseline, extra float64
}

// squeeze applies the rule for a squeezed host to the kernel's ticks.
type squeeze struct{ watch rule.Watch }

// observe takes a reading whose baseline and extra count from the last one.
func (s *squeeze) observe(now coreUse) (squeezed bool) {
	return s.watch.Observe(rule.Reading{
		At: now.at, All: inSeconds(now.all), Idle: inSeconds(now.idle), Interrupts: inSeconds(now.interrupts),
		Process: now.process.Seconds(), Baseline: now.baseline, Extra: now.extra,
	})
}
