package sim

import (
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/meter"
	"github.com/lanternfeed/ebb/internal/host/sched"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lanternfeed"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// gate stands where package gate does, round the shipped scheduler.
type gate struct {
	*host
	sched   *sched.Scheduler
	meter   *meter.Gate
	due     *alarm
	session *gateSession
	id      uint64
	lanes   []*gateConn // by the number in a sched.Key; nil once closed
	jobs    map[sched.Key]*job
	leaving bool
}

type job struct {
	task
	payload
	key      sched.Key
	start    mono.Time
	misreply scenario.How
}

func startGate(h *host) *gate {
	g := &gate{host: h, id: h.rand.Uint64() | 1, meter: meter.NewGate(), jobs: map[sched.Key]*job{}}
	g.sched = sched.New(h.now, sched.Config{
		ID: g.id, Pool: pools[h.spec.Pool], Shard: g.shard(),
		Cores: h.cores.count, KeepFree: min(h.cores.count-1, 1), Seed: h.rand.Uint64(),
	}, g, g.meter)
	g.due = h.newAlarm(func() {
		if g.now >= g.sched.Next() {
			g.sched.Advance(g.now)
		}
		g.rearm()
	})
	g.session = startGateSession(g)
	return g
}

// rearm follows every call to the scheduler.
func (g *gate) rearm() { g.due.setLate(g.sched.Next(), hostTimerLate) }

func (g *gate) baselineBegins() (quiet bool) {
	g.loadChanged(g.sched.Load().Begin(g.now))
	return g.sched.Quiet()
}

func (g *gate) baselineEnds(took time.Duration, quiet bool) {
	g.meter.Baseline(took, quiet)
	g.loadChanged(g.sched.Load().End(g.now))
}

func (g *gate) loadChanged(nth int) {
	if nth > g.sched.Room() {
		g.sched.Advance(g.now)
		g.rearm()
	}
}

func (g *gate) reclaim(notice time.Duration) {
	g.announce(true)
	g.sched.Reclaim(g.now, notice)
	g.rearm()
}

func (g *gate) withdrawNotice() {
	g.announce(false)
	g.sched.Resume(g.now)
	g.rearm()
}

func (g *gate) announce(leaving bool) {
	g.leaving = leaving
	g.session.notice(leaving)
}

func (g *gate) shard() string {
	if g.spec.Pool != scenario.Feature {
		return ""
	}
	return lanternfeed.ShardName(g.spec.Shard)
}

func (g *gate) accept(l *gateConn) {
	l.gate, l.number, g.lanes = g, uint64(len(g.lanes)), append(g.lanes, l)
	l.far.onClose = func() {
		g.sched.Hangup(g.now, l.number)
		g.lanes[l.number] = nil
		g.rearm()
	}
	g.sched.Connect(g.now, l.number)
	g.rearm()
}

// end is the handler's return.
func (g *gate) end(j *job, aborted bool) {
	reply := wholeReply
	if j.misreply != "" {
		reply = nil
	}
	if j.misreply != scenario.InstantError {
		g.cell.works.add(raw.Work{
			Request: j.request, Host: g.spec.Index, Plan: j.plan, Stage: j.stage,
			Start: j.start.Sub(origin), CPU: max(0, j.cpu-callCost), Candidates: j.candidates, Part: j.part, Aborted: aborted,
		})
	}
	delete(g.jobs, j.key)
	g.sched.Done(g.now, j.key, reply, !aborted && j.misreply != scenario.InstantError)
	g.rearm()
}

// The methods below are sched.Effects.

func (g *gate) Tell(lane uint64, m *pb.FromGate) {
	if l := g.lanes[lane]; l != nil {
		l.far.send(func() { l.hear(m) })
	}
}

func (g *gate) Run(k sched.Key, m *pb.Job) {
	j := g.jobs[k]
	if j == nil {
		j = &job{payload: decodePayload(m.Call), key: k}
		g.jobs[k] = j
		if j.stage == scenario.StageFeature {
			g.cell.store.take(g.now) // Nor does the plan wait for it, so no late plan tells of the queue.
		}
		j.start, j.extra, j.done = g.now, true, func() { g.end(j, false) }
		if j.left, j.misreply = g.work(j.request, j.plan, j.stage, j.size); j.misreply == scenario.Truncated {
			j.candidates /= 2
		}
	}
	g.cores.start(&j.task)
}

func (g *gate) Pause(k sched.Key) { g.cores.stop(&g.jobs[k].task) }

func (g *gate) Abort(k sched.Key) {
	j := g.jobs[k]
	g.cores.stop(&j.task)
	g.after(abortTakes, func() { g.end(j, true) })
}
