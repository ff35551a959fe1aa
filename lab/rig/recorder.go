package rig

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/lab/node"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/rig/proc"
	"github.com/lanternfeed/ebb/lab/scenario"
)

// tables are a run's raw files. Only the lab's own process writes them, so no
// node compresses or waits for a disk.
type tables struct {
	requests   *raw.Writer[raw.Request]
	works      *raw.Writer[raw.Work]
	firings    *raw.Writer[raw.Firing]
	gates      *raw.Writer[raw.GateChange]
	records    *raw.Writer[raw.Record]
	resources  *raw.Writer[raw.Resource]
	samples    *raw.Writer[raw.NodeSample]
	traffic    *raw.Writer[raw.Traffic]
	roundTrips *raw.Writer[raw.RoundTrip]
	helds      *raw.Writer[raw.Held]
	others     *raw.Writer[raw.Other]
	payloads   *raw.Writer[raw.Payload]
	guards     *raw.Writer[raw.Guard]
	calls      *raw.Writer[raw.Call]
	closers    []func() error
}

func createTables(dir string) (*tables, error) {
	t := &tables{}
	err := errors.Join(
		create(t, dir, raw.Requests, &t.requests), create(t, dir, raw.Works, &t.works), create(t, dir, raw.Firings, &t.firings),
		create(t, dir, raw.GateChanges, &t.gates), create(t, dir, raw.Records, &t.records),
		create(t, dir, raw.Resources, &t.resources), create(t, dir, raw.NodeSamples, &t.samples),
		create(t, dir, raw.Traffics, &t.traffic), create(t, dir, raw.RoundTrips, &t.roundTrips), create(t, dir, raw.Helds, &t.helds),
		create(t, dir, raw.Others, &t.others), create(t, dir, raw.Payloads, &t.payloads), create(t, dir, raw.Guards, &t.guards),
		create(t, dir, raw.Calls, &t.calls))
	if err != nil {
		return nil, errors.Join(err, t.close())
	}
	return t, nil
}

func create[T any](t *tables, dir string, table *raw.Table[T], w **raw.Writer[T]) (err error) {
	if *w, err = raw.Create(table, dir); err == nil {
		t.closers = append(t.closers, (*w).Close)
	}
	return err
}

func (t *tables) close() (err error) {
	for _, closeOne := range t.closers {
		err = errors.Join(err, closeOne())
	}
	return err
}

// Second is what this machine's clients finished in one second of a run.
type Second struct {
	Pair int
	Arm  raw.Arm
	// At is the second's end, and Of is the run's.
	At, Of           time.Duration
	Requests, Failed int
	// Attempts counts requests that started a plan, and Served counts replies by plan.
	Attempts int
	Served   [scenario.NumPlans]int
	P50, P99 time.Duration
	// Acknowledged counts records.
	Acknowledged int
}

// Enhanced counts the replies that were not baseline.
func (s *Second) Enhanced() int { return s.Requests - s.Failed - s.Served[scenario.Baseline] }

// recorder takes the nodes' reports, from many goroutines.
type recorder struct {
	// tables is nil if nothing is kept.
	tables *tables

	mu        sync.Mutex
	second    Second
	latencies []time.Duration
	attempts  scenario.Watch
}

func (r *recorder) take(report *node.Report, from *proc.Process) {
	r.count(report)
	if r.tables != nil && report.Payload != nil {
		r.tables.payloads.Write(report.Payload)
	}
	switch t := r.tables; {
	case t == nil:
	case report.Request != nil:
		t.requests.Write(report.Request)
		for i := range report.Calls {
			t.calls.Write(&report.Calls[i])
		}
	case report.Work != nil:
		t.works.Write(report.Work)
	case report.Other != nil:
		t.others.Write(report.Other)
	case report.Record != nil:
		t.records.Write(report.Record)
	case report.GateChange != nil:
		t.gates.Write(report.GateChange)
	case report.Traffic != nil:
		t.traffic.Write(report.Traffic)
	case report.RoundTrip != nil:
		t.roundTrips.Write(report.RoundTrip)
	case report.Held != nil:
		t.helds.Write(report.Held)
	case report.Sample != nil && report.Sample.CPU > 0:
		t.samples.Write(report.Sample)
	case report.Sample != nil:
		if f, err := from.Footprint(); err == nil { // Otherwise it has just died.
			report.Sample.CPU, report.Sample.RSSBytes, report.Sample.Connections = f.CPU, f.RSSBytes, f.Files
			t.samples.Write(report.Sample)
		}
	}
}

func (r *recorder) count(report *node.Report) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if report.Record != nil && report.Record.Status == raw.OK {
		r.second.Acknowledged++
	}
	row := report.Request
	if row == nil {
		return
	}
	attempts := min(int(row.Plan), 1)
	r.attempts.Add(row.Scheduled, 1, attempts)
	r.second.Requests++
	r.second.Attempts += attempts
	r.latencies = append(r.latencies, row.Latency)
	switch {
	case row.Status != raw.OK:
		r.second.Failed++
	case row.Label == raw.Enhanced:
		r.second.Served[row.Plan]++
	default:
		r.second.Served[scenario.Baseline]++
	}
}

func (r *recorder) fires(t *scenario.Trigger, now time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.attempts.Fires(t, now)
}

// endSecond returns the figures since the last call.
func (r *recorder) endSecond() Second {
	r.mu.Lock()
	s, latencies := r.second, r.latencies
	r.second, r.latencies = Second{}, nil
	r.mu.Unlock()
	if slices.Sort(latencies); len(latencies) > 0 {
		s.P50, s.P99 = latencies[len(latencies)/2], latencies[len(latencies)*99/100]
	}
	return s
}

func (c *cluster) showSeconds(ctx context.Context) {
	for at := time.Second; c.director.sleepUntil(ctx, at); at += time.Second {
		s := c.recorder.endSecond()
		if s.Pair, s.Arm, s.At, s.Of = c.pair, c.arm, at, c.director.end; c.Observer.Second != nil {
			c.Observer.Second(s)
		}
	}
}
