package policy

import "github.com/lanternfeed/ebb/internal/base/mono"

// runTrial pushes each new schedule, since a test that begins late lets harm go on.
func (b *Brain) runTrial(now mono.Time) {
	if t := &b.frontEnds; !b.unguarded() && b.trial.Advance(t.unixMs+now.Sub(t.unixAt).Milliseconds(), nil) {
		b.stale, b.urgent = true, true
	}
}
