package check

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lab/trace"
	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

const ms = time.Millisecond

// story has a reclaim, a loss of the controllers and a ledger crash.
const story = `
schema: 1
name: toy
seed: 7
duration_s: 24
warmup_s: 2
groups:
  busy: {pool: clients, fraction: 0.1}
  left: {pool: opportunistic, fraction: 0.4}
  top: {pool: feature, fraction: 0.25}
  west: {pool: serving, fraction: 0.5}
traffic: {load: 0.4}
events:
  - {at_s: 5, kind: reclaim, target: [opportunistic], notice_ms: 0, for_s: 2}
  - {at_s: 14, kind: crash, target: [controller], for_s: 8}
  - {at_s: 20, kind: crash, target: [value_store], for_s: 2}
`

// toy is the record of a made-up system that keeps every promise. Tests break it
// by editing its rows.
type toy struct {
	fleet            *scenario.Fleet
	trace            *trace.Trace
	run              raw.Run
	requests         []trace.Request
	control, treated []raw.Request
	bare             []raw.Request
	works            []raw.Work
	firings          []raw.Firing
	gates            []raw.GateChange
	records          []raw.Record
	readBacks        []raw.ReadBack
	helds            []raw.Held
	// others has the control's rows, and then the treated run's.
	others   [2][]raw.Other
	payloads []raw.Payload
	guards   []raw.Guard
}

func newToy(t testing.TB, text string, hosts, pair int, mode raw.Mode) *toy {
	t.Helper()
	s, err := scenario.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	f, err := s.Size(scenario.Shape{Hosts: hosts}, s.Seed+uint64(pair))
	if err != nil {
		t.Fatal(err)
	}
	timeline := f.Timeline(nil)
	y := &toy{fleet: f, trace: trace.New(f, timeline)}
	y.run = raw.Run{Pair: pair, Mode: mode, Seed: f.Seed, Shape: f.Shape, LedgerNodes: 3, LogsHeld: true, Scenario: s.Source}
	y.requests = slices.Collect(y.trace.All())
	rng := rand.New(rand.NewPCG(f.Seed, 0))
	outages := timeline.Outages()
	for i := range y.requests {
		r := &y.requests[i]
		row := raw.NewRequest(s, r)
		row.Latency, row.Digest = time.Duration(float64(20*ms)*math.Exp(0.4*rng.NormFloat64())), y.digest(r, scenario.Baseline)
		y.control, y.treated = append(y.control, row), append(y.treated, row)
		start, _, cut := outages.OfClient(r.Client, r.At)
		reclaimed := slices.ContainsFunc(timeline, func(o scenario.Occurrence) bool { return o.Kind == scenario.Reclaim && o.Active(r.At) })
		switch {
		case cut && r.At > start+4*time.Second:
		case i%4 == 0 && !reclaimed:
			y.enhance(i, scenario.Heavy)
		case i%8 == 1:
			y.enhance(i, scenario.Deep)
		}
		if i%10 == 0 {
			id := raw.RecordID{Source: uint64(r.Client), Seq: uint64(i)}
			y.records = append(y.records, raw.Record{ID: id, Request: r.ID, Outcome: 0.1 * float64(i), Sent: r.At, Done: r.At + 5*ms, Status: raw.OK})
			for node := range 3 {
				y.readBacks = append(y.readBacks, raw.ReadBack{Node: node, ID: id, Outcome: 0.1 * float64(i)})
			}
		}
	}
	for r := range y.trace.Requests(slices.Concat(f.OtherClients...)) {
		wait, fails := y.trace.OtherFate(&r)
		row := raw.Other{ID: r.ID, Scheduled: r.At, Latency: wait, Status: map[bool]string{false: raw.OK, true: "its own fault"}[fails]}
		y.others[0], y.others[1] = append(y.others[0], row), append(y.others[1], row)
	}
	return y
}

func (y *toy) digest(r *trace.Request, plan scenario.Plan) uint64 {
	if y.run.Mode == raw.Simulated {
		return 0
	}
	return ranking.Rank(ranking.Request{ID: r.ID, User: r.User, Size: r.Size}, ranking.Plan(plan)).Digest()
}

// attempt starts 10 ms of work for request i: heavy on the first replica, deep on
// the first serving host.
func (y *toy) attempt(i int, plan scenario.Plan) {
	r := &y.requests[i]
	y.treated[i].Plan, y.treated[i].Reason = plan, "late"
	w := raw.Work{Request: r.ID, Host: y.fleet.Pool(scenario.Opportunistic)[0], Plan: plan, Stage: scenario.StageHeavy, Start: r.At + ms, CPU: 10 * ms}
	if plan.Includes(scenario.Deep) {
		w.Host, w.Stage, w.Candidates = 0, scenario.StageUpstream, int(1500*r.Size)
	}
	y.works = append(y.works, w)
}

func (y *toy) enhance(i int, plan scenario.Plan) {
	y.attempt(i, plan)
	row := &y.treated[i]
	row.Label, row.Reason, row.Digest, row.Parts, row.LastPart = raw.Enhanced, "enhanced", y.digest(&y.requests[i], plan), 2, 30*ms
	row.Latency = max(row.Latency, row.LastPart)
}

// each edits the treated rows scheduled between two times, in seconds.
func (y *toy) each(from, to float64, edit func(i int, row *raw.Request)) {
	for i := range y.treated {
		if at := y.treated[i].Scheduled.Seconds(); from <= at && at < to {
			edit(i, &y.treated[i])
		}
	}
}

func (y *toy) first(label string) *raw.Request {
	return &y.treated[slices.IndexFunc(y.treated, func(r raw.Request) bool { return r.Label == label })]
}

func (y *toy) clone() *toy {
	c := *y
	c.control, c.treated, c.works = slices.Clone(y.control), slices.Clone(y.treated), slices.Clone(y.works)
	c.records, c.readBacks = slices.Clone(y.records), slices.Clone(y.readBacks)
	return &c
}

func (y *toy) pair() raw.Pair {
	arm := func(arm raw.Arm, rows []raw.Request) *raw.Recording {
		r := &raw.Recording{Run: y.run, Requests: raw.Slice(rows)}
		r.Run.Arm = arm
		return r
	}
	p := raw.Pair{Control: arm(raw.Control, y.control), Treated: arm(raw.Treated, y.treated)}
	p.Treated.Works, p.Treated.Firings, p.Treated.GateChanges = raw.Slice(y.works), raw.Slice(y.firings), raw.Slice(y.gates)
	p.Treated.Records, p.Treated.ReadBacks = raw.Slice(y.records), raw.Slice(y.readBacks)
	p.Treated.Helds = raw.Slice(y.helds)
	p.Control.Others, p.Treated.Others = raw.Slice(y.others[0]), raw.Slice(y.others[1])
	p.Treated.Payloads, p.Treated.Guards = raw.Slice(y.payloads), raw.Slice(y.guards)
	if y.bare != nil {
		p.Bare = arm(raw.Bare, y.bare)
	}
	return p
}

func judge(t testing.TB, toys ...*toy) *report.Report {
	t.Helper()
	var j Judge
	for _, y := range toys {
		if err := j.Add(y.pair()); err != nil {
			t.Fatal(err)
		}
	}
	return j.Report()
}
