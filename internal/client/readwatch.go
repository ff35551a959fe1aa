package client

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/client/choose"
)

// One baseline in watchedOneIn tells how it reads stores, so that each store is held to the most sensitive
// of its readers, even one whose service has no plan on it.
const watchedOneIn = 16

// Reads is what one baseline read.
type Reads struct {
	Stores []string
	// Quickest has the quickest read of each of those, or 0. It may be short.
	Quickest []time.Duration
	// Trips counts the reads that began while no other was open. Each may meet a plan's read anew.
	Trips int
}

// readWatchKey holds the *readWatch of a baseline that has one.
type readWatchKey struct{}

type readWatch struct {
	answered *sync.Map // the client's

	mu   sync.Mutex
	open int
	Reads
}

func isWatched(d *choose.Decision) bool {
	return d.Terms != nil && rand.N(watchedOneIn) == 0
}

// watched runs a baseline, and meters its reads.
func watched[T any](ctx context.Context, c *Client, endpoint string, baseline func(context.Context) (T, error)) (T, error) {
	w := &readWatch{answered: &c.answered}
	defer func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		c.meterReads(endpoint, w.Reads)
	}()
	return baseline(context.WithValue(ctx, readWatchKey{}, w))
}

func (w *readWatch) read(ctx context.Context, store string, read func() (time.Duration, error)) error {
	w.mu.Lock()
	if w.open++; w.open == 1 {
		w.Trips++
	}
	i := slices.Index(w.Stores, store)
	if i < 0 {
		i, w.Stores, w.Quickest = len(w.Stores), append(w.Stores, store), append(w.Quickest, 0)
	}
	w.mu.Unlock()

	took, err := read()
	_, answered := w.answered.Load(store)
	if err == nil && !answered {
		w.answered.Store(store, true)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	// An error may have taken no round trip. But it may also be the store's answer, as for a missing key, so it counts while there is no other.
	if w.open--; ctx.Err() == nil && (err == nil || !answered) {
		w.Quickest[i] = min(cmp.Or(w.Quickest[i], took), took)
	}
	return err
}

func (c *Client) meterReads(endpoint string, r Reads) {
	for i, store := range r.Stores {
		var quickest time.Duration
		if i < len(r.Quickest) {
			quickest = r.Quickest[i]
		}
		c.meter.Reads(endpoint, spelling.Key(store), max(r.Trips, 1), quickest)
	}
}
