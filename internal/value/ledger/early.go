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
