package policy

import (
	"cmp"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/dispatch/window"
	"github.com/lanternfeed/ebb/internal/ops/config"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// readerMemory is for how long an endpoint is taken to read a store after it was last seen to.
	readerMemory = 5 * time.Minute
	// Its round trips and its quickest read are those of about the last readsMemory.
	readsMemory = 10 * time.Second
)

// StoreNeed is what the baselines that read a store need of it. A field is zero if it is not known.
type StoreNeed struct {
	// Span is the least window.Span of their endpoints, and PerTrip the least that one has for each of its round trips.
	Span, PerTrip time.Duration
	// Quickest is their quickest read.
	Quickest time.Duration
}

// With returns the need of both sets of readers.
func (n StoreNeed) With(other StoreNeed) StoreNeed {
	least := func(a, b time.Duration) time.Duration { return min(cmp.Or(a, b), cmp.Or(b, a)) }
	return StoreNeed{least(n.Span, other.Span), least(n.PerTrip, other.PerTrip), least(n.Quickest, other.Quickest)}
}

// storeReaders is how a service reads stores, by their names. They need not be among its pools.
type storeReaders struct {
	stores map[string]*readStore
	// ofAll has the needs of all services, if there are several.
	ofAll map[string]StoreNeed
}

type readStore struct {
	endpoints  map[string]*storeReader
	quickest   time.Duration
	quickestAt mono.Time
}

// storeReader is an endpoint that reads a store, or offers a plan that does.
type storeReader struct {
	seen mono.Time
	// Recent sums, as in pb.StoreTrips.
	trips, squares float64
}

// StoreNeeds returns the service's own, by store.
func (b *Brain) StoreNeeds() map[string]StoreNeed {
	needs := map[string]StoreNeed{}
	for name := range b.readers.stores {
		needs[name] = b.ownStoreNeed(name)
	}
	return needs
}

// SetStoreNeeds takes those of all services. The caller must not change them afterwards.
func (b *Brain) SetStoreNeeds(needs map[string]StoreNeed) { b.readers.ofAll = needs }

func (b *Brain) storeNeed(store string) StoreNeed {
	return b.ownStoreNeed(store).With(b.readers.ofAll[store])
}

func (b *Brain) ownStoreNeed(store string) (need StoreNeed) {
	s := b.readers.stores[store]
	if s == nil {
		return need
	}
	for name, r := range s.endpoints {
		if t := b.tailsFor(name)[name]; t != nil && t.Low.P99 > 0 {
			// Each baseline counts by its trips, since those that make the most are in the tail.
			span, trips := window.Span(t.Low.P50, t.Low.P99), max(ratio(r.squares, r.trips), 1)
			if b.settingsOf(name).AllowSlowerP99 { // That every trip meets a slow read is the worst case, which only the promise on p99 needs.
				trips = 1
			}
			need = need.With(StoreNeed{span, time.Duration(float64(span) / trips), s.quickest})
		}
	}
	return need
}

// learnReaders takes a step's reports.
func (b *Brain) learnReaders(now mono.Time, elapsed time.Duration, r *pb.Report) {
	b.readers.forget(now, elapsed)
	for _, report := range r.GetStores() {
		for _, endpoint := range report.Endpoints {
			b.noteReader(now, report.Name, &pb.StoreTrips{Endpoint: endpoint})
		}
		for _, trips := range report.Trips {
			b.noteReader(now, report.Name, trips)
		}
		s, read := b.readers.stores[report.Name], time.Duration(report.QuickestBaselineNs)
		if s != nil && read > 0 && (read <= cmp.Or(s.quickest, read) || now.Sub(s.quickestAt) > readsMemory) {
			s.quickest, s.quickestAt = read, now
		}
	}
	for _, p := range b.pools {
		for _, plan := range b.plans {
			if !p.Store || !plan.runsOn(p.Name) {
				continue
			}
			for _, o := range r.GetClients().GetOffers() {
				if named(o.Plans, plan.Name) != nil {
					b.noteReader(now, p.Name, &pb.StoreTrips{Endpoint: o.Endpoint})
				}
			}
		}
	}
}

func (b *Brain) noteReader(now mono.Time, store string, trips *pb.StoreTrips) {
	name, _, measured := spelling.Find(b.tailsFor(trips.Endpoint), trips.Endpoint)
	s := b.readers.stores[store]
	if !measured || s == nil && len(b.readers.stores) >= config.MaxListed {
		return
	}
	if b.readers.stores == nil {
		b.readers.stores = map[string]*readStore{}
	}
	if s == nil {
		s = &readStore{endpoints: map[string]*storeReader{}}
		b.readers.stores[store] = s
	}
	r := s.endpoints[name]
	if r == nil {
		r = &storeReader{}
		s.endpoints[name] = r
	}
	r.seen, r.trips, r.squares = now, r.trips+trips.Sum, r.squares+trips.Squares
}

func (all *storeReaders) forget(now mono.Time, elapsed time.Duration) {
	keep := fade(elapsed, readsMemory)
	for store, s := range all.stores {
		for name, r := range s.endpoints {
			if r.trips, r.squares = keep*r.trips, keep*r.squares; now.Sub(r.seen) > readerMemory {
				delete(s.endpoints, name)
			}
		}
		if len(s.endpoints) == 0 {
			delete(all.stores, store)
		}
	}
}
