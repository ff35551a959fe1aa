package dispatch

import (
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/directory"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const ms = time.Millisecond

// The gates of a rig. Gate n's clock is n hours ahead of the cell's.
const (
	replica1, replica2, reserved1, reserved2, shardA, shardB = 1, 2, 3, 4, 5, 6
)

var fleet = []directory.Member{
	{ID: replica1, Pool: "model", Cores: 1, Opportunistic: true, Usable: true},
	{ID: replica2, Pool: "model", Cores: 1, Opportunistic: true, Usable: true},
	{ID: reserved1, Pool: "serving", Cores: 1, Usable: true},
	{ID: reserved2, Pool: "serving", Cores: 1, Usable: true},
	{ID: shardA, Pool: "store", Shard: "a", Cores: 1, Usable: true},
	{ID: shardB, Pool: "store", Shard: "b", Cores: 1, Usable: true},
}

// rig is a cell on virtual time, with one client and gates that a test speaks for.
type rig struct {
	*Cell
	t      *testing.T
	time   mono.Time
	client *Client
	gates  map[uint64]*peer
	told   []*pb.ToClient
	// onJob, if set, sees each job as it leaves.
	onJob func(*Host, *pb.Job)
}

// peer is a gate's end of its connection.
type peer struct {
	*Host
	intake pb.Intake
	// A deaf gate gets none of what is sent to it.
	deaf   bool
	pinged bool
	seen   uint64
	jobs   []*pb.Job
}

func newRig(t *testing.T) *rig {
	r := &rig{t: t, time: mono.Time(time.Hour), gates: map[uint64]*peer{}}
	r.Cell = New(Config{}, r)
	r.Renew(r.time, r.time.Add(time.Hour))
	r.SetGates(r.time, fleet)
	for _, m := range fleet {
		r.say(m.ID, &pb.FromGate{Gate: m.ID})
	}
	r.client = r.Join(r.time, nil, "")
	return r
}

func (r *rig) ToClient(_ *Client, m *pb.ToClient) { r.told = append(r.told, m) }
func (r *rig) Dial(h *Host)                       { r.gates[h.ID] = &peer{Host: h, intake: pb.Intake_INTAKE_ALL} }
func (r *rig) Forget(h *Host)                     { delete(r.gates, h.ID) }
func (r *rig) Using(*Host, bool)                  {}

func (r *rig) ToGate(h *Host, m *pb.ToGate) {
	if m.Job != nil && r.onJob != nil {
		r.onJob(h, m.Job)
	}
	g := r.gates[h.ID]
	if g.deaf {
		return
	}
	if g.pinged = g.pinged || m.Ping; m.Job != nil {
		g.jobs, g.seen = append(g.jobs, m.Job), m.Job.Id
	}
}

func skew(gate uint64) time.Duration { return time.Duration(gate) * time.Hour }

// say sends a frame from a gate that has a core free.
func (r *rig) say(gate uint64, m *pb.FromGate) bool {
	g := r.gates[gate]
	m.Clock, m.Intake, m.Seen, m.Open, m.Spare = int64(r.time.Add(skew(gate))), g.intake, g.seen, 1, 1
	return r.FromGate(r.time, g.Host, m)
}

// wait passes time, in which gates answer pings.
func (r *rig) wait(d time.Duration) {
	for end := r.time.Add(d); ; {
		if r.Next() <= r.time {
			if r.Advance(r.time); r.Next() <= r.time {
				r.t.Fatalf("Next is %v before now after Advance, so a timer would spin", r.time.Sub(r.Next()))
			}
		}
		for _, m := range fleet {
			if g := r.gates[m.ID]; g != nil && g.pinged {
				g.pinged = false
				r.say(m.ID, &pb.FromGate{Pong: true})
			}
		}
		if r.time == end {
			return
		}
		r.time = min(max(r.Next(), r.time), end)
	}
}

func on(pool string) *pb.OrderStage {
	return &pb.OrderStage{Name: pool, Pool: pool, Sharded: pool == "store", CostNs: int64(ms)}
}

// order is worth much, and has ample time.
func (r *rig) order(stages ...*pb.OrderStage) *pb.Order {
	return &pb.Order{Plan: "plan", Stages: stages, Shard: "a", Value: 100, Size: 1, Sent: int64(r.time), Cutoff: int64(r.time.Add(100 * ms))}
}

func through(stages ...uint32) *pb.Part {
	p := &pb.Part{Share: 1}
	for _, stage := range stages {
		p.Steps = append(p.Steps, &pb.Step{Stage: stage, Call: []byte("call")})
	}
	return p
}

func (r *rig) send(id uint64, o *pb.Order, p *pb.Part) {
	r.FromClient(r.time, r.client, &pb.FromClient{Id: id, Order: o, Part: p})
	r.wait(0)
}

// report gives news of the one job that some gates have between them.
func (r *rig) report(m *pb.FromGate, gates ...uint64) *pb.Job {
	r.t.Helper()
	for _, id := range gates {
		if g := r.gates[id]; len(g.jobs) > 0 {
			j := g.jobs[0]
			g.jobs, m.Job = g.jobs[1:], j.Id
			r.say(id, m)
			r.wait(0)
			return j
		}
	}
	r.t.Fatalf("none of the gates %v has a job, and the client was told %v", gates, r.told)
	return nil
}

func answer(reply string) *pb.FromGate {
	return &pb.FromGate{News: pb.JobNews_JOB_NEWS_ANSWERED, Reply: []byte(reply), RanNs: int64(ms)}
}

func refusal() *pb.FromGate { return &pb.FromGate{News: pb.JobNews_JOB_NEWS_REFUSED} }

// about returns the last frame on an order, or nil.
func (r *rig) about(id uint64) (last *pb.ToClient) {
	for _, m := range r.told {
		if m.Id == id {
			last = m
		}
	}
	return last
}

func (r *rig) expectNoJobs(gates ...uint64) {
	r.t.Helper()
	for _, id := range gates {
		if jobs := r.gates[id].jobs; len(jobs) > 0 {
			r.t.Errorf("gate %d got %v", id, jobs)
		}
	}
}

func (r *rig) expectEmpty() {
	r.t.Helper()
	left := len(r.orders) + len(r.client.orders)
	for _, s := range r.sites {
		left += len(s.queue) + len(s.booked)
	}
	for _, h := range r.hosts {
		left += len(h.jobs)
	}
	if held := r.cfg.Held.Load(); left > 0 || held != 0 || r.client.held != 0 {
		r.t.Fatalf("%d orders, parts, bookings and jobs are left, and %d bytes", left, held)
	}
}
