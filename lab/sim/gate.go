package sim

import (
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/meter"
	"github.com/lanternfeed/ebb/internal/host/sched"
	"github.com/lanternfeed/ebb/internal/host/squeeze"
	"github.com/lanternfeed/ebb/lab/feed"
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
	// batcher is nil unless the gate is a proxy in front of a model server.
	batcher *batcher
	// twin is nil unless the host is an unmodified server.
	twin    *twin
	squeeze squeeze.Watch
	// stolen is the cores' count at the last report.
	stolen   time.Duration
	reported mono.Time
}

type job struct {
	task
	payload
	key      sched.Key
	start    mono.Time
	misreply scenario.How
}

func startGate(h *host) *gate {
	g := &gate{host: h, reported: h.now, id: h.rand.Uint64() | 1, meter: meter.NewGate(), jobs: map[sched.Key]*job{}}
	cfg := sched.Config{
		ID: g.id, Pool: pools[h.spec.Pool], Shard: g.shard(),
		Cores: h.cores.count, KeepFree: min(h.cores.count-1, 1), Seed: h.rand.Uint64(),
	}
	if s := h.cell.fleet.Scenario; s.Service.Batch != nil && h.spec.Pool == scenario.Opportunistic {
		cfg.Cores, cfg.KeepFree, cfg.Unsliced = feed.Backends(s).Batch.Slots(h.cores.count), 0, true
		g.batcher = newBatcher(g, *s.Service.Batch)
	}
	if h.cell.fleet.IsUnmodified(h.spec.Index) {
		g.twin = newTwin(g)
		cfg.KeepFree, cfg.Unsliced, cfg.Sight = 0, true, g.twin.sight
	}
	g.sched = sched.New(h.now, cfg, g, g.meter)
	g.due = h.newAlarm(func() {
		if g.now >= g.sched.Next() {
			g.sched.Advance(g.now)
		}
		g.rearm()
	})
	g.session, h.onThaw = startGateSession(g), g.thawed
	return g
}

// thawed tells the scheduler of the long slice that each running job has had, since a gate times them by the wall clock.
func (g *gate) thawed() {
	for _, t := range g.cores.running {
		if t.extra && g.twin == nil && sched.LongSlice(g.frozen.stopped) {
			g.sched.Slice(g.frozen.stopped)
		}
	}
}

// rearm follows every call to the scheduler.
func (g *gate) rearm() { g.due.setLate(g.sched.Next(), hostTimerLate) }

// report adds to the scheduler's report what a real gate reads from the kernel. A neighbor
// shows as stolen time, which is counted only while the process has something to run. A pause counts on every core.
func (g *gate) report() *pb.GateReport {
	c := g.cores
	c.tallyAll()
	stolen := min(1, (c.stolen-g.stolen).Seconds()/max(g.now.Sub(g.reported), 1).Seconds()/float64(c.count))
	g.stolen, g.reported = c.stolen, g.now
	g.sched.Stolen(g.now, stolen)
	r := g.sched.Report(g.now)
	r.Use.Stolen, r.Use.Surplus = r.Use.Total*stolen, r.Use.Total*(1-float64(c.count)/float64(g.sched.Workers()))
	all := time.Duration(g.now).Seconds() * float64(c.count)
	reading := squeeze.Reading{At: g.now, All: all, Idle: all - (c.ran + c.stolen).Seconds(), Process: c.ran.Seconds(), Baseline: r.Use.Baseline, Extra: r.Use.Extra}
	if g.twin == nil && g.squeeze.Observe(reading) { // A twin's own process runs no baseline.
		r.Use.Squeezed = r.Use.Total
	}
	g.sched.Squeezed(r.Use.Squeezed > 0)
	g.rearm()
	return r
}

func (g *gate) baselineBegins() (quiet bool) {
	if g.twin != nil {
		return false
	}
	g.loadChanged(g.sched.Load().Begin(g.now))
	return g.sched.Quiet()
}

func (g *gate) baselineEnds(took time.Duration, quiet bool) {
	if g.twin != nil {
		g.twin.baselineEnds()
		return
	}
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
	reply := g.cell.replies.of(j.replyBytes)
	if j.misreply != "" {
		reply = nil
	}
	if j.misreply != scenario.InstantError {
		g.cell.works.add(raw.Work{
			Request: j.request, Host: g.spec.Index, Plan: j.plan, Stage: j.stage,
			Start: j.start.Sub(origin), CPU: max(0, j.cpu-g.net.costs.overhead(j.bulk)), Candidates: j.candidates, Part: j.part, Aborted: aborted,
		})
	}
	delete(g.jobs, j.key)
	g.sched.Done(g.now, j.key, reply, !aborted && j.misreply != scenario.InstantError)
	g.spareJobs.put(j)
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
		j = g.spareJobs.get()
		*j = job{payload: decodePayload(m.Call), key: k}
		g.jobs[k] = j
		if j.stage == scenario.StageFeature {
			g.cell.store.take(g.now) // Nor does the plan wait for it, so no late plan tells of the queue.
		}
		if g.cores.count > 1 && g.spec.Pool != scenario.Opportunistic {
			g.cores.besides += g.net.costs.wideJob
		}
		j.luck = luckOf(j.request, g.spec.Index, j.plan, j.stage, j.part)
		j.start, j.extra, j.forPlan, j.finished = g.now, true, true, func() { g.end(j, false) }
		if j.left, j.misreply = g.work(j.request, j.plan, j.stage, j.cost, j.bulk); j.misreply == scenario.Truncated {
			j.candidates /= 2
		}
	}
	switch {
	case g.twin != nil:
		g.twin.add(j)
	case g.batcher == nil:
		g.cores.start(&j.task)
	case j.misreply == scenario.InstantError:
		g.after(g.net.costs.call, j.finished)
	default:
		g.batcher.add(j)
	}
}

func (g *gate) Pause(k sched.Key) { g.cores.stop(&g.jobs[k].task) }

func (g *gate) Abort(k sched.Key) {
	if g.batcher != nil || g.twin != nil {
		return // It keeps its slot until the server answers.
	}
	j := g.jobs[k]
	g.cores.stop(&j.task)
	g.after(abortTakes, func() { g.end(j, true) })
}
