package governor

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/control/meter"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Scope governs the plans of one cell, or of the fleet. It is not safe for concurrent use.
type Scope struct {
	lag, age          time.Duration
	endpoints         []*endpoint
	byName            map[string]*endpoint
	room              int // for endpoints that have no plans
	works             []*work
	hosts             *signal
	losses            []hostLoss // the latest, oldest first
	checksFirstLevels bool
	// tried is as in the latest step that had requests.
	tried bool
	// shaky is for how much longer any slowdown may be a hypervisor's doing.
	shaky time.Duration
	// credit is the time that probes for bystanders may still take.
	credit time.Duration
	// services has the latest step of each. It is nil except in [Across].
	services map[string]ServiceStep
}

// NewScope returns a scope with no cuts. lag is the time from a decision until reports are wholly of requests that followed it.
func NewScope(lag time.Duration) *Scope {
	return &Scope{lag: lag, hosts: newSignal(starvation, ""), credit: lag, byName: map[string]*endpoint{}, room: maxEndpoints}
}

// Step is what was reported since the last one.
type Step struct {
	// Elapsed is the time that has passed, and Covered the time that the reports are of. They differ where reports come in lumps.
	Elapsed, Covered time.Duration
	// Endpoints must have been through a [meter.Merger].
	Endpoints []*pb.EndpointReport
	// Tried says that a trial covers the requests. Stolen time, and slowdowns that it can judge, are then left to it.
	Tried bool
	// Stolen is the share of reserved cores' time that hypervisors take.
	Stolen float64
	// Hosts is nil if the scope has no reserved hosts.
	Hosts *Hosts
}

// Advance takes a step. It reports whether a probe began or ended, which clients should hear of at once.
func (s *Scope) Advance(step Step) (urgent bool) {
	s.file(step.Endpoints)
	elapsed := step.Elapsed
	s.age += elapsed
	if len(step.Endpoints) > 0 {
		s.tried = step.Tried
	}
	if s.shaky -= elapsed; step.Stolen > shakyFrom {
		s.shaky = shakyFor
	}
	s.credit = min(s.credit+inSeconds(probeDuty*elapsed.Seconds()), s.lag)
	for _, w := range s.works {
		w.observe(elapsed, s.covered(w.at, step).Seconds(), s.lag)
	}
	working := slices.ContainsFunc(s.works, (*work).active)
	observe := func(g *signal, level sample) {
		if g.probe == nil {
			g.least = s.leastSlowdown(g)
			g.observe(elapsed, level, working)
		} else if g.followProbe(elapsed, level) {
			s.judge(g)
			urgent = true
		}
	}
	for _, e := range s.endpoints {
		own := step
		own.Covered = s.covered(e, step)
		levels := e.observe(own, s.lag)
		for k, g := range e.signals {
			if s.checksFirstLevels && !g.checked && s.isBare(e) {
				g.bare = g.bare.plus(levels[k])
			}
			observe(g, levels[k])
		}
	}
	observe(s.hosts, s.starvation(elapsed, step.Hosts))
	urgent = s.checkFirstLevels() || urgent
	for e, g := range s.signals() {
		urgent = g.probe == nil && s.answer(e, g) || urgent
	}
	s.raise(step)
	return urgent
}

// leastSlowdown is the least that begins a spell of a signal. A trial needs some tosses of its coin, for which gross trouble cannot wait.
// But a hypervisor can cause that too, and end it just as a probe begins, so on a shaky machine only the coin counts.
func (s *Scope) leastSlowdown(g *signal) float64 {
	switch {
	case !s.tried || g.kind != latency:
		return 0
	case s.shaky > 0:
		return math.Inf(1)
	case s.onTrial(g):
		return 0
	}
	return gross
}

// file hands each endpoint and plan its report, and forgets those that are long out of use.
func (s *Scope) file(reports []*pb.EndpointReport) {
	s.drop(func(w *work) bool { return !w.active() && w.unused > liftAfter })
	s.endpoints = slices.DeleteFunc(s.endpoints, func(e *endpoint) bool {
		idle := e.unused > forgetAfter || e.unused > workMemory && len(s.endpoints) >= s.room
		if idle && e.signals[latency].probe == nil && e.signals[failures].probe == nil && !slices.ContainsFunc(s.works, func(w *work) bool { return w.at == e }) {
			delete(s.byName, e.name)
		}
		return s.byName[e.name] == nil
	})
	for _, e := range s.endpoints {
		e.step = nil
	}
	for _, w := range s.works {
		w.step = nil
	}
	for _, r := range reports {
		// An endpoint with plans always has room, so stray names cannot hide its harm.
		if e := s.endpoint(r.Name, len(r.Plans) > 0 && len(s.works) < maxWorks); e != nil {
			e.step = r
			for _, c := range r.Plans {
				s.drop(func(w *work) bool { return w.at == e && w.replacedBy(c) })
				w := s.work(e, c.Plan)
				w.step, w.version = c, cmp.Or(c.Version, w.version)
			}
		}
	}
}

// endpoint returns nil for one that there is no room for.
func (s *Scope) endpoint(name string, needed bool) *endpoint {
	if e := s.byName[name]; e != nil {
		return e
	}
	if name == meter.BadName || len(s.endpoints) >= s.room && !needed {
		return nil
	}
	e := newEndpoint(name)
	s.endpoints, s.byName[name] = append(s.endpoints, e), e
	return e
}

// work returns one that is not kept, if there is no room.
func (s *Scope) work(e *endpoint, plan string) *work {
	if i := slices.IndexFunc(s.works, func(w *work) bool { return w.at == e && w.plan == plan }); i >= 0 {
		return s.works[i]
	}
	w := &work{plan: plan, at: e, recent: sample{seconds: min(e.signals[failures].recent.seconds, workMemory.Seconds())}}
	if len(s.works) < maxWorks {
		s.works = append(s.works, w)
	}
	return w
}

// signals yields each with its endpoint, which is nil for the hosts'.
func (s *Scope) signals() iter.Seq2[*endpoint, *signal] {
	return func(yield func(*endpoint, *signal) bool) {
		for _, e := range s.endpoints {
			if !yield(e, e.signals[latency]) || !yield(e, e.signals[failures]) {
				return
			}
		}
		yield(nil, s.hosts)
	}
}

// raise moves every limit. Plans that were cut for the same trouble grow one at a time, so that a relapse
// names its cause. After a first cut for mild trouble they grow together, so that a wrong one is soon over.
func (s *Scope) raise(step Step) {
	for _, w := range s.works {
		hasTurn := func(other *work) bool {
			return other != w && other.cause == w.cause && other.state == growing && other.rising() && (!w.mild || max(w.strikes, other.strikes) > 1)
		}
		switch seconds := s.covered(w.at, step).Seconds(); {
		case w.state != free && w.cause != nil && w.cause.unheard: // Nothing would show a relapse.
		case w.state == growing && !w.rising() && slices.ContainsFunc(s.works, hasTurn):
			w.wait()
		case w.state == growing && w.rising() && w.probes == 0 && w.slowsAgain() && (!w.mild || w.clearlySlower()):
			w.backOff()
		case w.state == growing && !w.rising() && !w.wanted(seconds) && w.barred(seconds):
			w.advance(step.Elapsed/(liftBarredAfter/liftAfter), false, 1)
		default:
			w.advance(step.Elapsed, w.wanted(seconds), ratio(w.at.requests.rate(), w.load))
		}
	}
}

// Cuts returns the limits that hold now. The caller may change them.
func (s *Scope) Cuts() (cuts []*pb.CutStatus) {
	for _, w := range s.works {
		if !math.IsInf(w.most(), 1) {
			cuts = append(cuts, w.cut())
		}
	}
	return cuts
}

// Limit is the most attempts a second that a plan may have in all. It is infinite unless the plan is cut wherever it runs.
func (s *Scope) Limit(plan string) (most float64) {
	runs := false
	for _, w := range s.works {
		if w.plan == plan && w.active() {
			most, runs = most+w.most(), true
		}
	}
	if !runs {
		return math.Inf(1)
	}
	return most
}

// Deepest is the least of a plan's limits, which may be infinite.
func (s *Scope) Deepest(plan string) float64 {
	least := math.Inf(1)
	for _, w := range s.works {
		if w.plan == plan {
			least = min(least, w.most())
		}
	}
	return least
}

// Troubled lists the endpoints whose trouble the scope is dealing with. One that has no plans can deal with none.
func (s *Scope) Troubled() (names []string) {
	if !slices.ContainsFunc(s.works, (*work).active) {
		return nil
	}
	for e, g := range s.signals() {
		if e != nil && (g.spell != nil || g.probe != nil || g.own != nil || s.onTrial(g)) {
			names = append(names, e.name)
		}
	}
	return slices.Compact(names)
}

// Forget lifts a plan's cuts, as for a new version of it.
func (s *Scope) Forget(plan string) {
	s.drop(func(w *work) bool { return w.plan == plan })
}

func (s *Scope) drop(gone func(*work) bool) {
	s.works = slices.DeleteFunc(s.works, gone)
}
