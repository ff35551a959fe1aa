package admission

import "time"

// A server that seems to limit its connections is sent one call of extra work over that limit every trialEvery,
// while baseline waits, from firstTrial after its last refusal. After so many trials, the limit is forgotten.
const firstTrial, trialEvery, trials = 30 * time.Second, time.Second, 20

// connectionLimit is what is known of a server that counts idle HTTP/1 connections as well as calls.
type connectionLimit struct {
	// most is zero unless the server has refused a call with one more connection open.
	most   int
	tried  int
	nextAt time.Time
}

func (l *connectionLimit) exceededBy(open int) bool { return l.most > 0 && open > l.most }

func (l *connectionLimit) refusedAt(now time.Time, open int) {
	if !l.exceededBy(open) {
		l.most = open - 1
	}
	l.tried, l.nextAt = 0, now.Add(firstTrial)
}

// allows reports whether extra work may bring the connections to open.
func (l *connectionLimit) allows(now time.Time, open int) bool {
	if !l.exceededBy(open) {
		return true
	}
	if now.Before(l.nextAt) {
		return false
	}
	if l.tried, l.nextAt = l.tried+1, now.Add(trialEvery); l.tried > trials {
		*l = connectionLimit{}
	}
	return true
}

// Connection counts one of baseline's connections to the server.
func (s *Slots) Connection() (closed func()) {
	if s == nil {
		return func() {}
	}
	s.change(func() { s.connected++ })
	return func() { s.change(func() { s.connected-- }) }
}

// TurnedAway notes that the server has refused an HTTP/1 call, which is still counted, and is closing its connection.
// That is what a server does that has too many connections. It is believed if Ebb's own calls took them past the declared slots.
func (s *Slots) TurnedAway() {
	if s == nil {
		return
	}
	s.change(func() {
		if open := s.connected + s.own; s.own > 0 && open > s.declared {
			s.connections.refusedAt(time.Now(), open)
		}
	})
}

// overConnectedLocked reports whether Ebb's own calls, which have a connection each, may be why the server has too many.
func (s *Slots) overConnectedLocked() bool {
	return s.connections.exceededBy(s.connected+s.own) && !s.connections.exceededBy(s.connected)
}
