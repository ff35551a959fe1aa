// Package sched decides which extra work runs on one host, and when. It is a
// state machine: time comes in as an argument, and decisions leave as Effects.
//
// Dispatchers send it jobs, and it tells them how soon it could start another. It trusts
// none of them: it checks each job against its own lease, budget and caps. Baseline is
// never queued here: it is only counted, and extra work gives way to the count.
package sched

import (
	"cmp"
	"container/heap"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/lease"
	"github.com/lanternfeed/ebb/internal/control/meter"
	"github.com/lanternfeed/ebb/internal/host/capacity"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Never is what Next returns when nothing is due.
const Never = mono.Time(math.MaxInt64)

// Key names a job: its dispatcher's connection, and its id there.
type Key struct{ Lane, Job uint64 }

// Effects carries out decisions. Its methods must not call the Scheduler.
type Effects interface {
	// Tell sends a frame to a dispatcher.
	Tell(lane uint64, m *pb.FromGate)
	// Run starts or resumes a job.
	Run(k Key, job *pb.Job)
	// Pause asks a job to give up its core until the next Run.
	Pause(k Key)
	// Abort ends a job that has been Run. It keeps its core until Done is called.
	Abort(k Key)
}

// Config describes a host.
type Config struct {
	// ID, Pool, Shard and Version are as the gate announces them.
	ID                   uint64
	Pool, Shard, Version string
	// Cores is the number of cores, or of slots if Unsliced.
	Cores int
	// KeepFree cores are never given to extra work.
	KeepFree int
	// Unsliced work cannot be paused once it has started.
	Unsliced bool
	Seed     uint64
	// CPU reads the core-time that the process has used. It is nil where baseline cannot wait for extra work.
	CPU func() time.Duration
	// Timed says that each whole baseline call is given to Load.Took. It needs CPU.
	Timed bool
	// Admits, if set, is asked as each job is about to start. One that it turns down is refused.
	Admits func(plan string) bool
	// Sight, if set, takes the place of the Load's counts. It needs Unsliced, and no CPU. Advance is due when its Taken changes.
	Sight func() Sight
}

// Scheduler is not safe for concurrent use, but for its Load. After any call,
// Advance is due at Next, and also when the load changes beyond its Room.
type Scheduler struct {
	cfg   Config
	fx    Effects
	meter *meter.Gate
	load  Load
	usage usage
	sight Sight // the last
	rand  *rand.Rand

	grant    lease.Grant
	buckets  lease.Buckets
	off      bool
	leaveAt  mono.Time // when a reclaim ends this host; zero if none is announced
	budget   budget
	quiet    quiet
	health   health
	guard    guard
	garbage  garbage
	starved  starvation
	courtesy courtesy
	pauses   pauses
	crowded  bool
	news     news
	// server is nil unless the host has slots, all of them for extra work.
	server *capacity.Server

	lanes []*lane
	queue
	// unanswered has the jobs between Returned and Done.
	unanswered []*item

	next   mono.Time
	totals Totals
	report struct {
		since        mono.Time
		busy, usable time.Duration
	}
}

// Totals counts from the scheduler's start.
type Totals struct {
	BaselineBusy                 time.Duration
	Finished, Abandoned, Refused int64
	ExtraCPU, WastedCPU          time.Duration
}

// Totals returns the counts as of the last call.
func (s *Scheduler) Totals() Totals { return s.totals }

// New returns a scheduler with no lease, which admits nothing.
func New(now mono.Time, cfg Config, fx Effects, m *meter.Gate) *Scheduler {
	s := &Scheduler{cfg: cfg, fx: fx, meter: m, rand: rand.New(rand.NewPCG(cfg.Seed, 0)), next: Never}
	s.load.cores, s.load.shared = int64(cfg.Cores), int64(cfg.Cores-max(cfg.KeepFree, 1))
	s.waiting = newWaiting()
	s.usage.at, s.report.since, s.starved.at = now, now, now
	s.guard.share, s.garbage.share, s.courtesy.share = 1, 1, 1
	if s.pauses = newPauses(cfg); cfg.Timed {
		s.load.long = make(chan interval, mostUntold)
	}
	if cfg.Unsliced && cfg.KeepFree == 0 && cfg.Cores > 1 && cfg.Sight == nil {
		s.server = capacity.New(cfg.Cores)
	}
	s.quiet.plan(now, s.rand)
	return s
}

// Cores is how many cores or slots the host has now.
func (s *Scheduler) Cores() int { return s.cfg.Cores }

// Shared is how many of them extra work may use beside baseline.
func (s *Scheduler) Shared() int { return s.cfg.Cores - s.cfg.KeepFree }

// Resize changes the cores of a host that keeps at most one free. Jobs that no longer have a core are paused.
func (s *Scheduler) Resize(now mono.Time, cores, keepFree int) {
	s.account(now)
	s.cfg.Cores, s.cfg.KeepFree, s.pauses.cores = cores, keepFree, cores
	s.load.resize(now, cores)
	s.Advance(now)
}

// Load is where baseline calls are counted.
func (s *Scheduler) Load() *Load { return &s.load }

// Room is the most baseline calls that can be in flight with no effect on extra
// work. Changes of the load that stay within it need no Advance.
func (s *Scheduler) Room() int {
	room := s.cfg.Cores - s.cfg.KeepFree - len(s.jobs)
	switch {
	case s.news.watching:
		return room - mostOpen
	case len(s.jobs) == 0:
		return math.MaxInt
	}
	return room
}

// ServesBaseline reports whether this host has had baseline calls lately.
func (s *Scheduler) ServesBaseline() bool { return s.usage.servesBaseline() }

// IdleShare is the share of the host that baseline has left idle lately, or less
// if its queue is long now. An overload shows in the queue a second before it does
// in the average, and whatever is spent on extra work meanwhile is added to the queue.
func (s *Scheduler) IdleShare() float64 {
	waiting := max(0, s.load.InFlight()-s.cfg.Cores)
	return min(s.usage.idleShare(s.cfg.Cores), queueIdle/float64(1+waiting))
}

// Jobs is how many jobs are here, running or not.
func (s *Scheduler) Jobs() int { return len(s.jobs) + len(s.unanswered) }

// Next is when Advance is due if nothing else happens.
func (s *Scheduler) Next() mono.Time { return s.next }

// Quiet reports whether baseline has the host to itself by design, so that its
// latency serves as the reference.
func (s *Scheduler) Quiet() bool { return s.quiet.on && len(s.jobs) == 0 }

// Stopped reports whether the last grant, expired or not, told of the operator's stop.
func (s *Scheduler) Stopped() bool { return s.grant.Stopped }

// Share is the part of the spare CPU that extra work may use now.
func (s *Scheduler) Share(now mono.Time) float64 {
	if s.off || now >= s.grant.Expires || s.cfg.Sight != nil && s.sight.Usable == 0 {
		return 0
	}
	return s.grant.Share * s.ownShare()
}

// ownShare is the part of its grant that the host itself finds safe. The grant may
// be cut already, so starvation takes only what is over its own limit.
func (s *Scheduler) ownShare() float64 {
	if s.usage.servesBaseline() {
		return min(s.guard.share, s.courtesy.share, s.garbage.share, s.starved.share()/cmp.Or(s.grant.Share, 1))
	}
	return min(s.guard.share, s.courtesy.share)
}

// Grant takes a new lease.
func (s *Scheduler) Grant(now mono.Time, g lease.Grant) {
	s.account(now)
	s.grant, s.sweep = g, s.sweep || len(g.StoppedPlans)+len(g.StoppedZones) > 0
	s.buckets.Set(now, g)
	s.Advance(now)
}

// SetOff is the local switch. Off drops all extra work, whatever the lease says.
func (s *Scheduler) SetOff(now mono.Time, off bool) {
	s.off = off
	s.Advance(now)
}

// Reclaim admits nothing more, and keeps only the jobs that can end within the notice.
func (s *Scheduler) Reclaim(now mono.Time, notice time.Duration) {
	s.leaveAt = now.Add(max(notice, 1))
	slices.SortStableFunc(s.jobs, byValue)
	s.head = len(s.jobs)
	for _, j := range s.jobs {
		j.finishBy = min(j.finishBy, s.leaveAt)
	}
	heap.Init(&s.waiting.urgent)
	s.Advance(now)
}

// Resume withdraws a Reclaim.
func (s *Scheduler) Resume(now mono.Time) {
	s.leaveAt = 0
	s.Advance(now)
}

// Stolen reports the share of the machine's time that a hypervisor has taken since the last call.
func (s *Scheduler) Stolen(now mono.Time, loss float64) { s.starved.observe(now, loss) }

// Contended reports, about twice a second, whether neighbors want CPU that this host was not given and is using.
func (s *Scheduler) Contended(contended bool) { s.courtesy.observe(contended) }

// Squeezed reports whether others take more of the host than baseline leaves. Dispatchers are told, as they are of stolen time.
func (s *Scheduler) Squeezed(squeezed bool) { s.starved.squeezed = squeezed }

// Slice reports how long a job ran between two chances to give way.
func (s *Scheduler) Slice(took time.Duration) {
	if s.usage.servesBaseline() {
		s.guard.observe(took)
	}
}

// LongSlice reports whether a slice is long enough for Slice to care.
func LongSlice(took time.Duration) bool { return took > longSlice }

// Report drains the meter.
func (s *Scheduler) Report(now mono.Time) *pb.GateReport {
	s.Advance(now)
	r := s.meter.Drain(now.Sub(s.report.since), max(0, s.report.busy), s.ofWorkers(max(0, s.report.usable)), s.Workers())
	s.report.since, s.report.busy, s.report.usable = now, 0, 0
	if s.sight.Held != "" {
		r.Use.Held = []*pb.HeldTime{{Reason: s.sight.Held, Seconds: r.Use.Total}}
	}
	return r
}

// Advance does what is due at now.
func (s *Scheduler) Advance(now mono.Time) {
	s.account(now)
	s.quiet.note(now, len(s.jobs) == 0, s.rand)
	s.next = s.quiet.advance(now, s.usage.servesBaseline(), s.rand)
	s.guard.advance(now)
	s.checkCrowding()
	if now < s.grant.Expires {
		s.due(s.grant.Expires)
	}
	if s.runJobs(now, s.free()); s.cfg.Sight != nil {
		s.reportStarved(now)
	}
	s.spread(now)
}

// free is how many cores extra work may have now. Below zero, baseline is queueing.
func (s *Scheduler) free() int {
	return s.cfg.Cores - s.cfg.KeepFree + s.unkept() - s.load.InFlight()
}

// unkept is the cores that need not be kept free after all, on a replica that serves no baseline.
func (s *Scheduler) unkept() int {
	if s.cfg.Unsliced || !s.grant.Opportunistic || s.usage.servesBaseline() {
		return 0
	}
	return s.cfg.KeepFree
}

func (s *Scheduler) due(t mono.Time) { s.next = min(s.next, t) }

// account charges the time since the last call to the jobs, the budget and the report.
func (s *Scheduler) account(now mono.Time) {
	dt := now.Sub(s.usage.at)
	if dt <= 0 {
		return
	}
	// Advance is due often while a job runs, so any time long past that is time in which the process stood still.
	if s.next < now {
		dt = min(dt, max(0, s.next.Sub(s.usage.at))+mostLate)
	}
	var busy, free, ran time.Duration
	if s.cfg.Sight != nil {
		busy, free, ran = s.look(now)
	} else {
		busy, free = s.usage.update(now, &s.load, s.cfg.KeepFree, s.unkept())
		for _, j := range s.started() {
			if j.running {
				j.ran += dt
				ran += dt
			}
		}
	}
	s.totals.BaselineBusy += busy
	s.report.busy += busy
	if s.leaveAt == 0 && !s.health.resting(now) {
		s.report.usable += time.Duration(float64(free) * s.ownShare())
	}
	if s.server != nil && (s.ServesBaseline() || s.load.InFlight() > 0) {
		s.server.Forget()
	}
	if s.server.Known() {
		ran = dt * time.Duration(s.server.Busy())
	}
	s.totals.ExtraCPU += ran
	s.garbage.ran += ran
	for len(s.load.long) > 0 {
		s.pauses.judge(<-s.load.long)
	}
	s.pauses.note(now, busy, ran, s.usage.lastCalls-s.load.partial.Load())
	s.news.settle(dt, s.IdleShare()*float64(s.cfg.Cores))
	s.budget.settle(s.Share(now), s.ofWorkers(free), ran, s.Workers())
}

// intake is the work that the host takes now.
func (s *Scheduler) intake(now mono.Time) pb.Intake {
	switch {
	case s.Share(now) == 0 || s.leaveAt != 0 || s.health.resting(now) || s.crowded || !s.budget.allows(true):
		return pb.Intake_INTAKE_NONE
	case s.quiet.on || !s.budget.allows(false):
		return pb.Intake_INTAKE_BEGUN
	}
	return pb.Intake_INTAKE_ALL
}

// checkCrowding closes a host that baseline nearly fills. It has little to give, and its
// queue grows by a tenth for every 1% of a core that is spent on frames.
func (s *Scheduler) checkCrowding() {
	// The idle share of a one-core host whose queue would be as easily lengthened.
	headroom := s.IdleShare() * math.Sqrt(float64(s.cfg.Cores))
	s.crowded = (!s.cfg.Unsliced || s.cfg.Sight != nil) && s.ServesBaseline() && (headroom < fullHeadroom || s.crowded && headroom < roomyHeadroom)
}
