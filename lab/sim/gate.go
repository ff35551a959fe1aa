package sim

import (
	"time"

	"github.com/lanternfeed/ebb/internal/meter"
	"github.com/lanternfeed/ebb/internal/mono"
	"github.com/lanternfeed/ebb/internal/sched"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/scenario"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// gate stands where package gate does, round the shipped scheduler.
type gate struct {
	*host
	sched   *sched.Scheduler
	meter   *meter.Gate
	due     *alarm
	session *gateSession
	lanes   []*laneConn // by the number in a sched.Key; nil once closed
	jobs    map[sched.Key]*job
	leaving bool
}

// payload is all that a worker needs to know of one call of extra work.
type payload struct {
	request    uint64
	plan       scenario.Plan
	stage      scenario.Stage
	size       float64
	candidates int
}

type job struct {
	task
	payload
	key      sched.Key
	start    mono.Time // zero until it has had a core
	misreply scenario.How
}

func startGate(h *host) *gate {
	g := &gate{host: h, meter: meter.NewGate(), jobs: map[sched.Key]*job{}}
	g.sched = sched.New(h.now, sched.Config{Cores: h.cores.count, KeepFree: min(h.cores.count-1, 1), Seed: h.rand.Uint64()}, g, g.meter)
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
	g.sched.Load().Begin(g.now)
	g.loadChanged()
	return g.sched.Quiet()
}

func (g *gate) baselineEnds(took time.Duration, quiet bool) {
	g.meter.Baseline(took, quiet)
	g.sched.Load().End(g.now)
	g.loadChanged()
}

func (g *gate) loadChanged() {
	if g.sched.Engaged() {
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
	for _, l := range g.lanes {
		if l != nil {
			l.greet()
		}
	}
	g.session.notice(leaving)
}

func (g *gate) accept(l *laneConn) {
	l.gate, l.number, g.lanes = g, uint64(len(g.lanes)), append(g.lanes, l)
	l.far.onClose = func() {
		g.sched.Hangup(g.now, l.number)
		g.lanes[l.number] = nil
		g.rearm()
	}
	l.greet()
}

func (g *gate) take(k sched.Key, p payload, t *pb.LaneTicket) {
	if g.jobs[k] == nil {
		g.jobs[k] = &job{payload: p, key: k}
		g.sched.Work(g.now, k, t)
	}
}

// end is the handler's return.
func (g *gate) end(j *job, aborted bool) {
	if l := g.lanes[j.key.Lane]; l != nil && !aborted {
		l.reply(j.key.Call, j.misreply == "")
	}
	if j.misreply != scenario.InstantError {
		g.cell.works.add(raw.Work{
			Request: j.request, Host: g.spec.Index, Plan: j.plan, Stage: j.stage,
			Start: j.start.Sub(origin), CPU: max(0, j.cpu-callCost), Candidates: j.candidates,
		})
	}
	g.sched.Done(g.now, j.key, !aborted && j.misreply != scenario.InstantError)
	delete(g.jobs, j.key)
	g.rearm()
}

// The methods below are sched.Effects.

func (g *gate) Offer(k sched.Key, held, run time.Duration) {
	if l := g.lanes[k.Lane]; l != nil {
		l.offer(k.Call, held, run)
	}
}

func (g *gate) Refuse(k sched.Key, stayAway time.Duration) {
	if l := g.lanes[k.Lane]; l != nil {
		l.refuse(k.Call, stayAway)
	}
}

func (g *gate) Run(k sched.Key, _ *pb.LaneTicket, _ mono.Time) {
	j := g.jobs[k]
	if j.start == 0 {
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
	if j.start == 0 {
		delete(g.jobs, k)
		return
	}
	g.cores.stop(&j.task)
	g.after(abortTakes, func() { g.end(j, true) })
}
