package place

import (
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

const (
	// DirectFrom is the size of call from which the way round the relay pays. See journal/direct-payloads.md.
	DirectFrom = 512 << 10
	// A gate that could not be reached is tried again after unreachedFor. An unused connection is closed after unusedFor.
	unreachedFor, unusedFor = 10 * time.Second, time.Minute
)

// Shortcut is a client's own connection to a gate, for large calls. The gate sends a receipt for each frame.
type Shortcut struct {
	// Link belongs to whoever owns the connection.
	Link any

	greeted bool
	// unacked has the time allowed to each frame that lacks its receipt. That of the first began at since.
	unacked       []time.Duration
	since, usedAt mono.Time
	failedAt      mono.Time // zero if it has not
}

// NewShortcut is one that is being dialed, and whose first frame is on its way.
func NewShortcut(now mono.Time) *Shortcut {
	return &Shortcut{unacked: []time.Duration{greetWithin}, since: now, usedAt: now}
}

// Open reports whether a call sent now should arrive.
func (s *Shortcut) Open(now mono.Time) bool { return s.greeted && !s.Failed(now) }

// Failed reports whether the connection has broken, or has fallen silent.
func (s *Shortcut) Failed(now mono.Time) bool {
	return s.failedAt != 0 || len(s.unacked) > 0 && now.Sub(s.since) > s.unacked[0]
}

// Spent reports whether it should be closed and forgotten.
func (s *Shortcut) Spent(now mono.Time) bool {
	return s.failedAt != 0 && now.Sub(s.failedAt) > unreachedFor || now.Sub(s.usedAt) > unusedFor
}

// Send notes a call.
func (s *Shortcut) Send(now mono.Time, bytes int) {
	if len(s.unacked) == 0 {
		s.since = now
	}
	s.unacked, s.usedAt = append(s.unacked, silentAfter+time.Duration(bytes)*perByte), now
}

// Receipt notes one.
func (s *Shortcut) Receipt(now mono.Time) {
	s.greeted, s.unacked, s.since = true, s.unacked[min(1, len(s.unacked)):], now
}

// Broken notes the end of the connection.
func (s *Shortcut) Broken(now mono.Time) { s.failedAt = now }
