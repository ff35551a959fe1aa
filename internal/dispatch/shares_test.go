package dispatch

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/lease"
	"github.com/lanternfeed/ebb/internal/control/meter"
	"github.com/lanternfeed/ebb/internal/host/sched"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// replicas is a cell whose gates are real schedulers. Messages take a millisecond, and jobs their cost.
type replicas struct {
	*Cell
	now     mono.Time
	gates   map[uint64]*replica
	due     map[mono.Time][]func()
	refused map[*Client]float64
	// longestWait is the longest that an answered order was queued.
	longestWait time.Duration
}

type replica struct {
	*sched.Scheduler
	*replicas
	host *Host
}

func (r *replicas) after(d time.Duration, do func()) {
	r.due[r.now.Add(d)] = append(r.due[r.now.Add(d)], do)
}
func (r *replicas) Forget(*Host)      {}
func (r *replicas) Using(*Host, bool) {}
func (r *replicas) ToGate(h *Host, m *pb.ToGate) {
	r.after(ms, func() { r.gates[h.ID].Hear(r.now, 0, m) })
}

func (r *replicas) ToClient(c *Client, m *pb.ToClient) {
	if r.longestWait = max(r.longestWait, time.Duration(m.QueuedNs)); m.Verdict == pb.Verdict_VERDICT_BUSY {
		r.refused[c]++
	}
}

func (r *replicas) Dial(h *Host) {
	g := &replica{replicas: r, host: h}
	g.Scheduler = sched.New(r.now, sched.Config{ID: h.ID, Pool: "model", Cores: 1, Unsliced: true}, g, meter.NewGate())
	r.gates[h.ID] = g
	g.Connect(r.now, 0)
}

func (g *replica) Tell(_ uint64, m *pb.FromGate) {
	g.after(ms, func() { g.FromGate(g.now, g.host, m) })
}
func (g *replica) Pause(sched.Key) {}
func (g *replica) Abort(sched.Key) {}

func (g *replica) Run(k sched.Key, _ *pb.Job) {
	g.after(20*ms, func() { g.Done(g.now, k, []byte("reply"), true) })
}

func newReplicas() *replicas {
	r := &replicas{now: mono.Time(time.Hour), gates: map[uint64]*replica{}, due: map[mono.Time][]func(){}, refused: map[*Client]float64{}}
	r.Cell = New(Config{}, r)
	r.Renew(r.now, r.now.Add(time.Hour))
	r.SetGates(r.now, fleet[:2])
	return r
}

// run passes time, and calls offer in each millisecond after the first second.
func (r *replicas) run(lasts time.Duration, offer func(at time.Duration)) {
	for at := time.Duration(0); at < lasts; at, r.now = at+ms, r.now.Add(ms) {
		for _, do := range r.due[r.now] {
			do()
		}
		for _, m := range fleet[:2] {
			r.gates[m.ID].Grant(r.now, lease.Grant{Expires: r.now.Add(4 * time.Second), Share: 1})
			r.gates[m.ID].Advance(r.now)
		}
		if r.Advance(r.now); at > time.Second {
			offer(at)
		}
	}
}

// refusedBeside is the share of its orders that are refused a service, which wants 30 of the 100 a second that a pool can serve.
func refusedBeside(othersPerSecond float64) float64 {
	r := newReplicas()
	owner, other, random := r.Join(r.now, nil, "owner"), r.Join(r.now, nil, "other"), rand.New(rand.NewPCG(1, 2))
	sent := map[*Client]uint64{}
	offer := func(from *Client, perSecond float64) {
		if random.Float64() < perSecond*ms.Seconds() {
			sent[from]++
			stages := []*pb.OrderStage{{Name: "model", Pool: "model", CostNs: int64(20 * ms)}}
			order := &pb.Order{Plan: "plan", Stages: stages, Value: random.ExpFloat64(), Size: 1, Sent: int64(r.now), Cutoff: int64(r.now.Add(100 * ms))}
			r.FromClient(r.now, from, &pb.FromClient{Id: sent[from], Order: order, Part: through(0)})
		}
	}
	r.run(time.Minute, func(time.Duration) {
		offer(owner, 30)
		offer(other, othersPerSecond)
	})
	return r.refused[owner] / float64(sent[owner])
}

// This is expected to fail: journal/bugs/bug-shares-advice-and-loans-under-limits.md. Prices give the other service the rest of the pool.
func TestAServiceInsideItsShareOfASmallFullPoolIsNotRefused(t *testing.T) {
	if alone := refusedBeside(0); alone > 0.005 {
		t.Fatalf("alone, %.1f%% of its orders are refused", 100*alone)
	}
	refused := refusedBeside(70)
	knownbug.Shows(t, refused > 0.01, fmt.Sprintf("%.1f%% of its orders are refused", 100*refused))
}
