package scenario

import "time"

const (
	// WatchStep is how often a Watch is worth asking.
	WatchStep   = 100 * time.Millisecond
	recentSteps = int(time.Second / WatchStep)
	beforeSteps = 5 * recentSteps
)

// Watch follows the attempted share of a treated run, to fire its triggers.
// The zero Watch is ready. It is not safe for concurrent use.
type Watch struct {
	steps []struct{ requests, attempts int }
}

// Add counts requests scheduled at about t, of which attempts tried a plan.
func (w *Watch) Add(t time.Duration, requests, attempts int) {
	step := int(t / WatchStep)
	for len(w.steps) <= step {
		w.steps = append(w.steps, struct{ requests, attempts int }{})
	}
	w.steps[step].requests += requests
	w.steps[step].attempts += attempts
}

// Fires reports whether the attempted share of the second before now exceeds
// that of the five seconds before it by t's relative amount.
func (w *Watch) Fires(t *Trigger, now time.Duration) bool {
	if now < t.FromS.Duration() {
		return false
	}
	split := int(now/WatchStep) - recentSteps
	return w.share(split, split+recentSteps) > (1+t.By)*w.share(split-beforeSteps, split)
}

func (w *Watch) share(from, to int) float64 {
	var requests, attempts int
	for i := max(from, 0); i < min(to, len(w.steps)); i++ {
		requests += w.steps[i].requests
		attempts += w.steps[i].attempts
	}
	return float64(attempts) / float64(max(requests, 1))
}
