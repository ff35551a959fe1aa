package ledger

import (
	"context"
	"errors"
	"time"

	"github.com/lanternfeed/ebb/internal/base/wait"
)

// teachingRound is long enough for every relay to send its key, which each does once a second.
const teachingRound = 1500 * time.Millisecond

var errUntaught = errors.New("a token has a key that the ledger does not know, and no relay has said whether that is the cluster's")

// awaitTeaching returns once the ledger has the keys that relays had when it was called.
func (s service) awaitTeaching(ctx context.Context) error {
	if before := s.taught.Load(); !wait.Sleep(ctx, teachingRound) || s.taught.Load() == before {
		return s.unavailable(errUntaught)
	}
	return nil
}
