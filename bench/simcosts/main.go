// Command simcosts measures, in a lab's first pair, the costs that the simulator assumes.
// Run it on a real and a simulated folder of one scenario and seed, and compare the lines:
//
//	go run -C bench ./simcosts /tmp/real /tmp/sim
package main

import (
	"cmp"
	"errors"
	"fmt"
	"log"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/lanternfeed/ebb/lab/check"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lab/trace"
)

func main() {
	for _, dir := range os.Args[1:] {
		if err := show(dir); err != nil {
			log.Fatal(err)
		}
	}
}

// pair is the part of a pair between its warm-up and its first event.
type pair struct {
	raw.Pair
	fleet    *scenario.Fleet
	from, to time.Duration
	requests map[uint64]*request
}

type request struct {
	raw.Request
	size    float64
	control time.Duration
	works   []raw.Work
}

func show(dir string) error {
	pairs, err := raw.Open(dir)
	if err != nil {
		return err
	}
	p, err := read(pairs[0])
	if err != nil {
		return err
	}
	var judge check.Judge
	if err := judge.Add(p.Pair); err != nil {
		return err
	}
	r := judge.Report()
	l := &r.Latency
	fmt.Printf("%s %s seed %d: %s harvest %.3f waste %.3f p50 %.2f/%.2f p99 %.1f/%.1f trip %.2f stolen %v/%v\n", r.Scenario, r.Mode, r.Seeds[0], r.Verdict, r.HarvestIgnoringLatency, r.WastedShare,
		l.Control.P50Ms, l.Treated.P50Ms, l.Control.P99Ms, l.Treated.P99Ms, r.RoundTrip.ControlMs, p.Control.Run.Stolen.Total, p.Treated.Run.Stolen.Total)
	for _, plan := range r.Plans {
		fmt.Printf("%s %.3f/%.3f ", plan.Plan, plan.Attempted, plan.Coverage)
	}
	fmt.Println()
	for _, loss := range r.Losses.Shown() {
		if loss.Share > 0.008 {
			fmt.Printf("%s %.3f ", strings.TrimPrefix(loss.Cause, "request_"), loss.Share)
		}
	}
	fmt.Println()
	p.showDelays()
	return p.showCPU()
}

func read(runs raw.Pair) (*pair, error) {
	run := runs.Treated.Run
	s, err := scenario.Parse([]byte(run.Scenario))
	if err != nil {
		return nil, err
	}
	p := &pair{Pair: runs, from: s.WarmupS.Duration(), to: s.DurationS.Duration(), requests: map[uint64]*request{}}
	if p.fleet, err = s.Size(run.Shape, run.Seed); err != nil {
		return nil, err
	}
	timeline := p.fleet.Timeline(run.Triggered)
	if i := slices.IndexFunc(timeline, func(o scenario.Occurrence) bool { return o.Start > p.from }); i >= 0 {
		p.to = timeline[i].Start
	}
	t := trace.New(p.fleet, timeline)
	return p, errors.Join(runs.Treated.Requests.Each(func(r *raw.Request) {
		if p.from <= r.Scheduled && r.Scheduled < p.to {
			p.requests[r.ID] = &request{Request: *r, size: t.Request(r.ID, r.Scheduled).Size}
		}
	}), runs.Control.Requests.Each(func(row *raw.Request) {
		if r := p.requests[row.ID]; r != nil {
			r.control = row.Latency
		}
	}), runs.Treated.Works.Each(func(w *raw.Work) {
		if r := p.requests[w.Request]; r != nil {
			r.works = append(r.works, *w)
		}
	}))
}

// showDelays gives the 10th, 50th and 90th percentiles, in microseconds.
func (p *pair) showDelays() {
	service := &p.fleet.Scenario.Service
	var unqueued, slowed, toFirst, between, back []time.Duration
	for _, r := range p.requests {
		feature := service.CPU(scenario.Baseline, scenario.StageFeature)
		if service.FanOut == scenario.AllShards {
			feature /= time.Duration(p.fleet.Shards)
		}
		path := service.CPU(scenario.Baseline, scenario.StageUpstream) + feature + service.CPU(scenario.Baseline, scenario.StageLight)
		if unqueued = append(unqueued, r.control-time.Duration(r.size*float64(path))); r.Plan == scenario.Baseline {
			slowed = append(slowed, r.Latency-r.control)
		}
		if r.Label != raw.Enhanced || len(r.works) == 0 {
			continue
		}
		slices.SortFunc(r.works, func(a, b raw.Work) int { return cmp.Compare(a.Start, b.Start) })
		first, last := r.works[0], slices.MaxFunc(r.works, func(a, b raw.Work) int { return cmp.Compare(a.Start+a.CPU, b.Start+b.CPU) })
		if r.Plan == scenario.Heavy {
			back = append(back, r.Scheduled+r.LastPart-last.Start-last.CPU)
			continue
		}
		toFirst = append(toFirst, first.Start-r.Scheduled)
		if i := slices.IndexFunc(r.works, func(w raw.Work) bool { return w.Stage == scenario.StageFeature && w.Part == first.Part }); i > 0 {
			between = append(between, r.works[i].Start-first.Start-first.CPU)
		}
	}
	fmt.Println("us: control over its work", spread(unqueued), "untouched slowed", spread(slowed), "to first job", spread(toFirst), "between jobs", spread(between), "last job to client", spread(back))
}

func spread(all []time.Duration) string {
	if slices.Sort(all); len(all) == 0 {
		return "-"
	}
	return fmt.Sprintf("%d/%d/%d", all[len(all)/10].Microseconds(), all[len(all)/2].Microseconds(), all[len(all)*9/10].Microseconds())
}

// cores is by kind of process.
func (p *pair) cores(run *raw.Recording) (map[string]float64, error) {
	first, last := map[string]raw.NodeSample{}, map[string]raw.NodeSample{}
	err := run.NodeSamples.Each(func(s *raw.NodeSample) {
		if was, seen := first[s.Node]; s.At >= p.from && (!seen || s.At < was.At) {
			first[s.Node] = *s
		}
		if s.At <= p.to && s.At > last[s.Node].At {
			last[s.Node] = *s
		}
	})
	byKind := map[string]float64{}
	for node, a := range first {
		if b := last[node]; b.At > a.At {
			byKind[strings.TrimRight(node, "-0123456789")] += float64(b.CPU-a.CPU) / float64(b.At-a.At)
		}
	}
	return byKind, err
}

func (p *pair) showCPU() error {
	control, err1 := p.cores(p.Control)
	treated, err2 := p.cores(p.Treated)
	service, span := &p.fleet.Scenario.Service, (p.to - p.from).Seconds()
	type use struct{ calls, demand, jobs, aborted, work float64 }
	pools := map[scenario.Pool]*use{scenario.Serving: {}, scenario.Feature: {}, scenario.Opportunistic: {}}
	reads := map[bool]float64{false: 1, true: float64(p.fleet.Shards)}[service.FanOut == scenario.AllShards]
	var jobs, attempts float64
	for _, r := range p.requests {
		cost := func(stage scenario.Stage) float64 { return r.size * service.CPU(scenario.Baseline, stage).Seconds() }
		serving, feature := pools[scenario.Serving], pools[scenario.Feature]
		serving.calls, serving.demand = serving.calls+2, serving.demand+cost(scenario.StageUpstream)+cost(scenario.StageLight)
		feature.calls, feature.demand = feature.calls+reads, feature.demand+cost(scenario.StageFeature)
		attempts += float64(min(r.Plan, 1))
		for _, w := range r.works {
			u := pools[p.fleet.Hosts[w.Host].Pool]
			if u.jobs, u.work, jobs = u.jobs+1, u.work+w.CPU.Seconds(), jobs+1; w.Aborted {
				u.aborted++
			}
		}
	}
	for _, pool := range []scenario.Pool{scenario.Serving, scenario.Feature, scenario.Opportunistic} {
		u, was, is := pools[pool], control[string(pool)]*span, treated[string(pool)]*span
		fmt.Printf("%s: cores %.2f/%.2f, %.0f us a call; %.0f jobs/s of %.0f us, %.0f%% aborted, add %.0f us\n",
			pool, was/span, is/span, 1e6*(was-u.demand)/u.calls, u.jobs/span, 1e6*u.work/u.jobs, 100*u.aborted/u.jobs, 1e6*(is-was-u.work)/u.jobs)
	}
	fmt.Printf("clients %.2f/%.2f cores for %.0f requests/s and %.0f attempts/s; relays %.2f/%.2f for %.0f jobs/s; ledger %.2f/%.2f; controllers %.2f/%.2f\n",
		control["clients"], treated["clients"], float64(len(p.requests))/span, attempts/span, control["relay"], treated["relay"], jobs/span,
		control["ledger"], treated["ledger"], control["controller"], treated["controller"])
	return errors.Join(err1, err2)
}
