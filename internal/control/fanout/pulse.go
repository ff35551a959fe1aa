package fanout

import "time"

const (
	// silentAfter is three of an opportunistic gate's heartbeats.
	silentAfter = 60 * time.Millisecond
	// A silence that ends within twice what is allowed, and within falseAlarm, was a busy
	// machine or a lost packet. From the second in alarmMemory on, each doubles what is
	// allowed. A longer one was a stall: doubling would only find the next one later.
	falseAlarm  = 600 * time.Millisecond
	alarmMemory = 10 * time.Second
	maxAlarms   = 4
)

// pulse decides when an opportunistic gate counts as silent. Times are on the
// relay's clock of time awake.
type pulse struct {
	silent  bool
	alarms  int
	alarmed time.Duration
}

func (p *pulse) allowed() time.Duration { return silentAfter << max(p.alarms-1, 0) }

// fallsSilent reports whether a gate not heard for gap has just become silent.
func (p *pulse) fallsSilent(now, gap time.Duration) bool {
	if now-p.alarmed > alarmMemory {
		p.alarms = 0
	}
	if p.silent || gap <= p.allowed() {
		return false
	}
	p.silent = true
	return true
}

// revive notes that the gate was heard after gap, and reports whether it had been silent.
func (p *pulse) revive(now, gap time.Duration) bool {
	if gap > silentAfter && gap < min(2*p.allowed(), falseAlarm) {
		p.alarmed = now // Even a gap that was allowed shows that the cause persists.
		if p.silent {
			p.alarms = min(p.alarms+1, maxAlarms)
		}
	}
	was := p.silent
	p.silent = false
	return was
}
