package check

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/lab/oracle"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/trace"
)

// otherService is what is kept of another service's requests in one pair.
type otherService struct {
	latencies
	// injected counts the requests that the scenario makes fail. The failures leave them out.
	injected                         int
	controlFailures, treatedFailures failures
}

// othersIn lists every other service's requests in the second from a time.
func (p *pair) othersIn(from time.Duration) (requests []oracle.Request) {
	for _, s := range p.otherSchedules {
		in := s.between(from, from+time.Second)
		for _, a := range s.arrivals[in.from:in.to] {
			r := p.trace.Request(a.id, a.at)
			requests = append(requests, oracle.Request{At: r.At, Client: r.Client, Shard: r.Shard, Size: r.Size})
		}
	}
	return requests
}

// examineOthers reads each other service's replies as it would Lanternfeed's. The pair's windows must have been placed.
func (p *pair) examineOthers(halves []*half) error {
	s := p.fleet.Scenario
	for n, own := range p.otherSchedules {
		name, sub := s.Others[n].Name, &pair{findings: p.findings, schedule: own}
		var found otherService
		injected := make([]bool, len(own.arrivals))
		for i, a := range own.arrivals {
			wait, fails := p.trace.OtherFate(new(p.trace.Request(a.id, a.at)))
			injected[i] = fails || wait >= s.Service.TimeoutMs.Duration()
			found.injected += oneIf(injected[i])
		}
		rows := func(h *half) raw.Rows[raw.Request] { return sub.asRequests(h.Others, n, injected) }
		control, err1 := sub.readReplies(splice(halves, false, rows), raw.Control)
		treated, err2 := sub.readReplies(splice(halves, true, rows), raw.Treated)
		if err := errors.Join(err1, err2); err != nil {
			return fmt.Errorf("endpoint %s: %w", name, err)
		}
		found.controlFailures, found.treatedFailures = control.failures, treated.failures
		found.latencies = latencies{control: control.latencies(), treated: treated.latencies(), marks: make([]mark, len(own.arrivals))}
		p.others = append(p.others, found)
		if slices.Contains(s.Expect.LatencySlices, name) {
			cut := &slice{latencies: found.latencies, name: "endpoint " + name, foreign: true, judged: true}
			p.placeWindows(cut, own)
			p.latency.slices = append(p.latency.slices, cut)
		}
	}
	return nil
}

// asRequests gives the rows of one other service. An injected failure is the reply
// that the scenario asks for, so it counts as a success that took as long.
func (p *pair) asRequests(rows raw.Rows[raw.Other], service int, injected []bool) raw.Rows[raw.Request] {
	s := p.fleet.Scenario
	return func(each func(*raw.Request)) error {
		return rows.Each(func(o *raw.Other) {
			if of := p.fleet.OtherOf(trace.ClientOf(o.ID)); of != nil && of != &s.Others[service] {
				return
			}
			r := raw.Request{ID: o.ID, Scheduled: o.Scheduled, Latency: o.Latency, Status: o.Status}
			if i := p.position(o.ID); i >= 0 && injected[i] {
				r.Status, r.Latency = raw.OK, min(r.Latency, s.Service.TimeoutMs.Duration())
			}
			each(&r)
		})
	}
}

// reportOthers returns a sentence on the first other service that failed more often with extra work, if any did.
// Its timeouts are left out if the machine times requests out by itself.
func (j *Judge) reportOthers(r *report.Report, slowMachine bool) (harm string) {
	for n, service := range j.pairs[0].fleet.Scenario.Others {
		var all otherService
		for _, p := range j.pairs {
			o := &p.others[n]
			all.control, all.treated, all.injected = append(all.control, o.control...), append(all.treated, o.treated...), all.injected+o.injected
			all.controlFailures.add(o.controlFailures)
			all.treatedFailures.add(o.treatedFailures)
		}
		control, treated := &all.controlFailures, &all.treatedFailures
		r.Others = append(r.Others, report.Other{
			Name: service.Name, Requests: len(all.treated), Control: quantiles(all.control), Treated: quantiles(all.treated),
			Injected: all.injected, ControlFailures: control.count, TreatedFailures: treated.count,
		})
		if harm == "" && treated.count-oneIf(slowMachine)*treated.timeouts > control.count {
			harm = fmt.Sprintf("Beyond the injected failures, %s requests to the endpoint %s failed, against %s in the control. First, %s.",
				report.Count(treated.count), service.Name, report.Count(control.count), treated.first)
		}
	}
	return harm
}
