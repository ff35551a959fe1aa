package scenario

import (
	"fmt"
	"time"
)

// MaxRoundTrip leaves a request's three stages, and every heartbeat, well inside their timeouts.
const MaxRoundTrip = 100 * time.Millisecond

// RoundTrip is what a run adds to every link between two nodes.
type RoundTrip time.Duration

// OneWay is what each message takes: delay, and an even draw of up to jitter. There and
// back, that is the round trip and up to a fifth more.
func (r RoundTrip) OneWay() (delay, jitter time.Duration) {
	return time.Duration(r) / 2, time.Duration(r) / 10
}

// Validate refuses a round trip that no run could work with.
func (r RoundTrip) Validate() error {
	if d := time.Duration(r); d < 0 || d > MaxRoundTrip {
		return fmt.Errorf("round trip: %v is not between 0 and %v", d, MaxRoundTrip)
	}
	return nil
}
