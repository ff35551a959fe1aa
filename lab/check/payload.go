package check

import (
	"fmt"
	"time"

	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/scenario"
)

// payload sums the bytes of extra work.
type payload struct{ bytes, crossZone, relayed float64 }

func (p *payload) add(other payload) {
	p.bytes, p.crossZone, p.relayed = p.bytes+other.bytes, p.crossZone+other.crossZone, p.relayed+other.relayed
}

func (p *payload) crossZoneShare() report.Number { return ratio(p.crossZone, p.bytes) }
func (p *payload) relayedShare() report.Number   { return ratio(p.relayed, p.bytes) }

// readPayloads sums the bytes for the whole run, for each zone and for each check, by their requests' times.
func (p *pair) readPayloads(halves []*half) error {
	type counter struct {
		*payload
		from, to time.Duration
		plan     scenario.Plan
		passes   func(i int) bool
	}
	s := p.fleet.Scenario
	warm, end := s.WarmupS.Duration(), s.DurationS.Duration()
	counters := []counter{{&p.payload, warm, end, scenario.Baseline, p.passes(filter{})}}
	for z := range p.zones {
		counters = append(counters, counter{&p.zones[z].payload, warm, end, scenario.Baseline, p.passes(filter{zone: s.Fleet.Zones[z].Name})})
	}
	for i := range s.Expect.Checks {
		c := &s.Expect.Checks[i]
		counters = append(counters, counter{&p.checks[i].payload, c.WindowS.From(), c.WindowS.To(), c.Plan, p.passes(filterOf(c))})
	}
	var foreign sample
	for _, h := range halves {
		err := h.Payloads.Each(func(row *raw.Payload) {
			if min(row.CrossZone, row.Relayed) < 0 || max(row.CrossZone, row.Relayed) > row.Bytes {
				foreign.note("%+v", *row)
			}
			i := p.position(row.Request)
			for _, c := range counters {
				if i >= 0 && c.from <= p.arrivals[i].at && p.arrivals[i].at < c.to && row.Plan.Includes(c.plan) && c.passes(i) {
					c.add(payload{float64(row.Bytes), float64(row.CrossZone), float64(row.Relayed)})
				}
			}
		})
		if err != nil {
			return err
		}
	}
	if foreign.count > 0 {
		return fmt.Errorf("%d rows of payloads have a part that is negative or larger than the whole, such as %s", foreign.count, foreign.first)
	}
	return nil
}
