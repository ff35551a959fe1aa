package main

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lab/trace"
)

// run is the first pair of a lab run in which each cell has a machine.
type run struct {
	fleet    *scenario.Fleet
	timeline scenario.Timeline
	trace    *trace.Trace
	origins  map[raw.Arm]time.Time
	machines []*machine
	// changes holds what the dispatchers made of each replica, in order of time.
	changes map[int][]raw.GateChange
	relays  map[int]*machine
}

// machine is what one machine recorded. All but requests and cores are of the treated half.
type machine struct {
	// role is "cell", or the kind of the machine's first server.
	role     string
	readings readings
	requests map[raw.Arm][]request
	// cores is the mean CPU of each kind of process, while the load lasted.
	cores   map[raw.Arm]map[string]float64
	firings []raw.Firing
	changes []raw.GateChange
	relays  []int
	// acknowledged is how long each record took, and lastRecord is when the last was done.
	acknowledged []time.Duration
	lastRecord   time.Duration
}

// request is one reply, and the parts of its time that the lab knows.
type request struct {
	id                     uint64
	at, latency, lag, work time.Duration
	attempted, enhanced    bool
	failed                 bool
}

var arms = []raw.Arm{raw.Control, raw.Treated}

func readRun(dir string) (*run, error) {
	pairs, err := raw.Open(dir)
	if err != nil {
		return nil, err
	}
	if pairs[0].Treated == nil || pairs[0].Treated.Run.Origin.IsZero() {
		return nil, fmt.Errorf("%s has no treated half that ran on many machines", dir)
	}
	treated := pairs[0].Treated.Run
	s, err := scenario.Parse([]byte(treated.Scenario))
	if err != nil {
		return nil, err
	}
	fleet, err := s.Size(treated.Shape, treated.Seed)
	if err != nil {
		return nil, err
	}
	r := &run{
		fleet: fleet, timeline: fleet.Timeline(treated.Triggered), machines: make([]*machine, treated.Machines),
		origins: map[raw.Arm]time.Time{raw.Control: pairs[0].Control.Run.Origin, raw.Treated: treated.Origin},
		changes: map[int][]raw.GateChange{}, relays: map[int]*machine{},
	}
	r.trace = trace.New(fleet, r.timeline)
	var readers errgroup.Group
	readers.SetLimit(runtime.GOMAXPROCS(0))
	for i := range r.machines {
		readers.Go(func() (err error) {
			r.machines[i], err = r.readMachine(dir, i, treated.Pair)
			return err
		})
	}
	if err := readers.Wait(); err != nil {
		return nil, err
	}
	for _, m := range r.machines {
		for _, c := range m.changes {
			r.changes[c.Host] = append(r.changes[c.Host], c)
		}
		for _, relay := range m.relays {
			r.relays[relay] = m
		}
	}
	for _, changes := range r.changes {
		slices.SortStableFunc(changes, func(a, b raw.GateChange) int { return cmp.Compare(a.At, b.At) })
	}
	return r, nil
}

func (r *run) readMachine(dir string, index, pair int) (m *machine, err error) {
	m = &machine{requests: map[raw.Arm][]request{}, cores: map[raw.Arm]map[string]float64{}}
	if m.readings, err = loadReadings(filepath.Join(dir, fmt.Sprintf("usage-%d.jsonl", index))); err != nil {
		return nil, err
	}
	folder := func(arm raw.Arm) string { return raw.Dir(filepath.Join(dir, fmt.Sprint("machine-", index)), pair, arm) }
	for _, arm := range arms {
		if err := errors.Join(r.readRequests(m, arm, folder(arm)), r.readProcesses(m, arm, folder(arm))); err != nil {
			return nil, err
		}
	}
	if len(m.requests[raw.Treated]) > 0 {
		m.role = "cell"
	}
	treated := folder(raw.Treated)
	return m, errors.Join(
		raw.Read(raw.Firings, treated).Each(func(f *raw.Firing) { m.firings = append(m.firings, *f) }),
		raw.Read(raw.GateChanges, treated).Each(func(c *raw.GateChange) { m.changes = append(m.changes, *c) }),
		raw.Read(raw.Records, treated).Each(func(record *raw.Record) {
			if record.Status == raw.OK {
				m.acknowledged, m.lastRecord = append(m.acknowledged, record.Done-record.Sent), max(m.lastRecord, record.Done)
			}
		}))
}

func (r *run) readRequests(m *machine, arm raw.Arm, folder string) error {
	var work time.Duration
	for _, stage := range []scenario.Stage{scenario.StageUpstream, scenario.StageFeature, scenario.StageLight} {
		work += r.fleet.Scenario.Service.CPU(scenario.Baseline, stage)
	}
	return raw.Read(raw.Requests, folder).Each(func(row *raw.Request) {
		m.requests[arm] = append(m.requests[arm], request{
			id: row.ID, at: row.Scheduled, latency: row.Latency, lag: row.SendLag + row.PickupLag,
			work:      time.Duration(float64(work) * r.trace.Request(row.ID, row.Scheduled).Size),
			attempted: row.Plan != scenario.Baseline, enhanced: row.Label == raw.Enhanced, failed: row.Status != raw.OK,
		})
	})
}

func (r *run) readProcesses(m *machine, arm raw.Arm, folder string) error {
	m.cores[arm] = map[string]float64{}
	before, duration := map[string]raw.NodeSample{}, r.duration()
	return raw.Read(raw.NodeSamples, folder).Each(func(s *raw.NodeSample) {
		kind := strings.TrimRight(s.Node, "-0123456789")
		last, seen := before[s.Node]
		if before[s.Node] = *s; seen && last.At >= 0 && s.At <= duration {
			m.cores[arm][kind] += max(0, s.CPU-last.CPU).Seconds() / duration.Seconds() // A restart counts from 0 again.
		}
		if !seen && arm == raw.Treated {
			m.role = cmp.Or(m.role, kind)
			var number int
			if _, err := fmt.Sscanf(s.Node, "relay-%d", &number); err == nil {
				m.relays = append(m.relays, number)
			}
		}
	})
}

func (r *run) duration() time.Duration { return r.fleet.Scenario.DurationS.Duration() }

func (r *run) withRole(role string) []*machine {
	return slices.DeleteFunc(slices.Clone(r.machines), func(m *machine) bool { return m.role != role })
}

// used sums what machines used between two times of one half.
func (r *run) used(machines []*machine, arm raw.Arm, from, to time.Duration) (sum usage) {
	for _, m := range machines {
		sum.add(m.readings.between(r.origins[arm].Add(from), r.origins[arm].Add(to)))
	}
	return sum
}
