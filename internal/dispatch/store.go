package dispatch

import (
	"slices"
	"strings"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/meter"
	law "github.com/lanternfeed/ebb/internal/dispatch/window"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// store is a cell's window on one store, and what the cell has yet to report of it.
type store struct {
	name   string
	window law.Window

	report                       *pb.StoreReport
	reads                        meter.Sketch
	askedAt, countedAt, reportAt mono.Time
}

// storeNamed is nil past the limit on a cell's stores.
func (c *Cell) storeNamed(name string) *store {
	i := slices.IndexFunc(c.stores, func(s *store) bool { return s.name == name })
	if i < 0 {
		if i = len(c.stores); i >= maxStores {
			return nil
		}
		c.stores = append(c.stores, &store{name: strings.Clone(name), report: &pb.StoreReport{}, countedAt: c.now})
	}
	c.stores[i].askedAt = c.now
	return c.stores[i]
}

// storesHaveRoom reports whether every store that an order reads can take one more plan.
func (c *Cell) storesHaveRoom(o *order) bool {
	for _, st := range o.stages {
		if s := st.store; s != nil && !s.window.HasRoom(c.now) {
			if !o.AskOnly {
				s.report.Refused++
			}
			return false
		}
	}
	return true
}

// count brings the report's integrals up to now. It precedes every change to the window.
func (s *store) count(now mono.Time) {
	seconds := now.Sub(s.countedAt).Seconds()
	s.report.WindowSeconds += seconds
	s.report.LimitSeconds += seconds * s.window.Limit()
	s.report.FlightSeconds += seconds * float64(s.window.Flying())
	s.countedAt = now
}

// reportStores also forgets the windows that no plan has asked for lately, since their limits are no longer known to be safe.
func (c *Cell) reportStores() {
	c.stores = slices.DeleteFunc(c.stores, func(s *store) bool {
		if c.now < s.reportAt {
			return false
		}
		s.count(c.now)
		s.report.Name, s.report.Reads = s.name, s.reads.Proto()
		c.cfg.Quota.Report(s.report)
		s.report, s.reads, s.reportAt = &pb.StoreReport{}, meter.Sketch{}, c.now.Add(idleCheck)
		return s.window.Flying() == 0 && c.now.Sub(s.askedAt) > storeMemory
	})
}

// reading is one plan's place in a store's window.
type reading struct {
	store *store
	stage int
	// A read that takes longer than allowed is slow.
	allowed, slowest time.Duration
	slow, left       bool
}

func (s *store) enter(now mono.Time, stage int, allowed time.Duration) reading {
	s.count(now)
	s.window.Enter()
	s.report.Admitted++
	return reading{store: s, stage: stage, allowed: allowed}
}

// hear lowers the limit at the first slow read, even if the plan has left the window and come back to the store.
func (r *reading) hear(now mono.Time, news *pb.StoreReads) {
	if r.slowest = max(r.slowest, window(news.SlowestNs)); !r.slow && (news.Failed || r.slowest > r.allowed) {
		r.store.count(now)
		r.store.window.Slow()
		r.slow = true
	}
	if news.Done {
		r.leave(now)
	}
}

func (r *reading) leave(now mono.Time) {
	if r.left {
		return
	}
	r.left = true
	s, took := r.store, r.slowest
	if took > 0 {
		s.reads.Add(took)
	}
	if r.slow { // A store that refuses at once must be given the same rest as one that is slow.
		took = max(took, r.allowed)
	}
	s.count(now)
	s.window.Leave(now, took, r.slow)
}
