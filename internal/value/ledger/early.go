package ledger

import (
	"time"

	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
)

// An outcome waits for its notice for at least earlyWait, or until maxEarly later ones are waiting.
const earlyWait, maxEarly = time.Minute, 1 << 14

// early holds the named outcomes whose notices have not come. Where silence is zero, an outcome that
// counted without its request would make a plan's gain or loss per reply look larger than it is.
// The field names are the stored format.
type early struct {
	Newer, Older map[token.ID]uplift.Record
	Since        time.Duration // When Newer was begun.
}

func (e *early) hold(r *uplift.Record) {
	if e.Newer == nil {
		e.Newer = map[token.ID]uplift.Record{}
	}
	e.Newer[r.ID] = *r
}

func (e *early) age(now time.Duration) {
	if now-e.Since > earlyWait || len(e.Newer) >= maxEarly {
		*e = early{Older: e.Newer, Since: now}
	}
}

// release passes on a request's outcome, if it is held.
func (e *early) release(id token.ID, to func(uplift.Record)) {
	for _, held := range [...]map[token.ID]uplift.Record{e.Newer, e.Older} {
		if _, ok := held[id]; ok {
			to(held[id])
			delete(held, id)
		}
	}
}

func (e *early) holds(id token.ID) bool {
	_, newer := e.Newer[id]
	_, older := e.Older[id]
	return newer || older
}

// noticeGap is how far from the latest notice, by arrival and by issue, an outcome is taken to have merely overtaken its own.
const noticeGap = 2 * time.Second

// strays does the same for the outcome with no name. Most of those that come first are only just ahead of their notices, and are not held.
// The field names are the stored format.
type strays struct {
	Held early
	// These are when the latest notice came, and was issued.
	At     time.Duration
	Issued int64
	// Resumed is when the first notice after the last gap was issued.
	Resumed int64
}

// admits reports whether a record with no name counts now where silence is zero. Otherwise it is held.
func (s *strays) admits(at time.Duration, r *uplift.Record) bool {
	far := max(at-s.At, time.Duration(apart(s.Issued, r.Issued))*time.Second) > noticeGap
	if s.Held.age(at); !r.HasOutcome {
		if far && s.At != 0 {
			s.Resumed = r.Issued
		}
		s.At, s.Issued = at, r.Issued
	} else if r.First && s.At != 0 && (far || r.Issued < s.Resumed) {
		s.Held.hold(r)
		return false
	}
	return true
}
