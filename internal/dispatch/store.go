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
	// waiting is the plans that have asked for a turn, by place.
	waiting []*reading
	places  uint64
	usual   map[string]*usualBid // by service
	unread  map[string]int       // by plan, as in unreadAfter
	// backlog is the cost of the admitted plans that have had no turn yet, and lastBooked that of the last to get one.
	backlog, lastBooked time.Duration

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
		return s.window.Flying() == 0 && s.backlog == 0 && c.now.Sub(s.askedAt) > storeMemory
	})
}
