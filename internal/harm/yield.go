package harm

// Rival is what someone else who tests the same work, by stopping it and bringing it back, is doing.
// Each would take the other's pauses for a sign that the work does no harm, so a trial keeps to its routine meanwhile.
type Rival uint8

const (
	NoRival Rival = iota
	// RivalReady would begin within a second if trouble became gross. A trial lets it go first, unless it is itself raising a level.
	RivalReady
	RivalTesting
)

// SetRival holds until the next call.
func (t *Trial) SetRival(r Rival) { t.rival = r }

// yield decides whether the trial keeps to its routine. steep says that latency has just risen by much.
func (t *Trial) yield(steep bool) {
	if t.waited++; steep && t.rival == RivalReady && t.waited > waitsEvery && t.work.whole() {
		t.waited = 0
	}
	if t.rival == RivalTesting { // It watches for a relapse for a moment after it has ended.
		t.waited = 0
	}
	t.yields = t.rival == RivalTesting || t.rival == RivalReady && t.waited < waitsFor
	if t.unsettled--; t.cfg.Breaker && (t.breaker.open || t.rival == RivalTesting) {
		t.unsettled = unsettledFor
	}
}
