package harm

// Rival is what someone else who tests the same work, by stopping it and bringing it back, is doing.
// Each would take the other's pauses for a sign that the work does no harm, so a trial keeps to its routine meanwhile.
type Rival uint8

const (
	NoRival Rival = iota
	// RivalReady would begin within a second if trouble became gross. A trial lets it go first.
	RivalReady
	RivalTesting
)

// SetRival holds until the next call.
func (t *Trial) SetRival(r Rival) { t.rival = r }

// yield decides whether the trial keeps to its routine. steep says that latency has just risen by much, and troubled that it is gross.
func (t *Trial) yield(steep, troubled bool) {
	t.waited, t.waits, t.dire = t.waited+1, t.waits-1, t.dire-1
	switch {
	case t.rival == RivalTesting: // It watches for a relapse for a moment after it has ended.
		t.waited, t.waits = 0, waitsFor
	case t.rival == NoRival || t.hold.seeks():
		t.waits = 0
	case troubled && (t.waited > waitsEvery || t.waits >= 0 && t.waited <= waitsFor/2):
		t.waited, t.waits = waitsFor, waitsFor
	case steep && t.waited > waitsEvery && t.work.whole():
		t.waited, t.waits = 0, waitsFor/2
	}
	t.yields = t.waits > 0 && t.dire <= 0
	if t.unsettled--; t.cfg.Breaker && (t.breaker.open || t.rival == RivalTesting) {
		t.unsettled = unsettledFor
	}
}
