package governor

import (
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Across governs the harm that one service's plans do to another's baseline. Each service's own scopes see only
// its own plans and endpoints. This one sees them all, and suspects only the plans that those cannot. It is not safe for concurrent use.
type Across struct{ scope *Scope }

// ServiceStep is one service's part of a step.
type ServiceStep struct {
	// These are as in [Step].
	Covered   time.Duration
	Endpoints []*pb.EndpointReport
	// Probing says that the service's own governor has stopped plans, and Raising that it is bringing some back.
	Probing, Raising bool
}

// Held is what [Across] does to one service.
type Held struct {
	Cuts []*pb.CutStatus
	// Lasting has those that a successor must keep. It takes them as the service's own, and [Across.Restore] takes them too.
	Lasting []*pb.SavedCut
}

// NewAcross takes the lag of [NewScope].
func NewAcross(lag time.Duration) *Across {
	s := NewScope(lag)
	s.services, s.room = map[string]ServiceStep{}, maxEndpointsAcross
	return &Across{s}
}

// Shared returns a step as [Across] needs it. Call it after [Scope.Advance].
func (s *Scope) Shared(step Step) ServiceStep {
	return ServiceStep{
		Covered: step.Covered, Endpoints: step.Endpoints,
		Probing: slices.ContainsFunc(s.works, func(w *work) bool { return w.probes > 0 }), Raising: slices.ContainsFunc(s.works, func(w *work) bool { return w.rising() }),
	}
}

// A service's name may have a slash too.
var escape, unescape = strings.NewReplacer("%", "%25", "/", "%2F"), strings.NewReplacer("%25", "%", "%2F", "/")

// qualified names a service's endpoint among those of all.
func qualified(service, endpoint string) string { return escape.Replace(service) + "/" + endpoint }

// unqualified undoes qualified.
func unqualified(name string) (service, endpoint string) {
	service, endpoint, _ = strings.Cut(name, "/")
	return unescape.Replace(service), endpoint
}

// Advance takes a step of each service that has had one, by its name. It is urgent as [Scope.Advance] is.
func (a *Across) Advance(elapsed time.Duration, services map[string]ServiceStep) (urgent bool) {
	step := Step{Elapsed: elapsed}
	for _, name := range slices.Sorted(maps.Keys(services)) {
		for _, e := range services[name].Endpoints {
			step.Endpoints = append(step.Endpoints, &pb.EndpointReport{
				Name: qualified(name, e.Name), Baseline: e.Baseline, Failed: e.Failed, Plans: e.Plans,
				ClientSeconds: e.ClientSeconds, Troubled: e.Troubled, TroubledFailed: e.TroubledFailed, InCells: e.InCells,
			})
		}
	}
	for name, last := range a.scope.services {
		a.scope.services[name] = ServiceStep{Probing: last.Probing, Raising: last.Raising}
	}
	maps.Copy(a.scope.services, services)
	return a.scope.Advance(step)
}

// Held returns the cuts of each service that has any.
func (a *Across) Held() map[string]Held {
	all := map[string]Held{}
	for _, w := range a.scope.works {
		if math.IsInf(w.most(), 1) {
			continue
		}
		service, endpoint := unqualified(w.at.name)
		held, cut := all[service], w.cut()
		cut.Endpoint, held.Cuts = endpoint, append(held.Cuts, cut)
		if saved := w.save(); saved != nil {
			if w.cause != nil {
				saved.Victim = w.cause.endpoint
			}
			saved.Endpoint, held.Lasting = endpoint, append(held.Lasting, saved)
		}
		all[service] = held
	}
	return all
}

// RestoreLevels takes the usual levels that a service's own scope has saved.
func (a *Across) RestoreLevels(service string, saved *pb.SavedScope) {
	levels := proto.CloneOf(&pb.SavedScope{Signals: saved.GetSignals()})
	for _, u := range levels.Signals {
		u.Endpoint = qualified(service, u.Endpoint)
	}
	a.scope.Restore(levels)
}

// Restore takes those of a service's lasting cuts that name a victim, without which a relapse would not be known for one.
// A victim that is in the same service by now is left to that one's own governor. Of two equal cuts, the later counts.
func (a *Across) Restore(service string, cuts []*pb.SavedCut) {
	s := a.scope
	for _, cut := range slices.Backward(cuts) {
		if other, _ := unqualified(cut.Victim); cut.Victim == "" || other == service {
			continue
		}
		cut = proto.CloneOf(cut)
		cut.Endpoint = qualified(service, cut.Endpoint)
		s.Restore(&pb.SavedScope{Cuts: []*pb.SavedCut{cut}})
		if at, victim := s.byName[cut.Endpoint], s.endpoint(cut.Victim, true); at != nil && victim != nil {
			s.work(at, cut.Plan).cause = victim.signals[latency]
		}
	}
}

// Forget lifts the cuts of the plans that are gone, have moved or have a new version.
func (a *Across) Forget(gone func(plan string) bool) {
	a.scope.drop(func(w *work) bool { return gone(w.plan) })
}

// covered is the time that a step's reports of an endpoint are of.
func (s *Scope) covered(e *endpoint, step Step) time.Duration {
	if s.services == nil {
		return step.Covered
	}
	service, _ := unqualified(e.name)
	return s.services[service].Covered
}

// strangers returns the running plans of other services than an endpoint's. Its own service has the first
// turn at any trouble, since two probes at once would each take the credit for the other's effect.
func (s *Scope) strangers(e *endpoint, g *signal, trouble *spell) []*work {
	victim, _ := unqualified(e.name)
	own := s.services[victim]
	inCells := min(e.unnoticed, e.unwatched) < cellsFirst && trouble.lasted < cellsFirst
	trying := own.Raising || e.throttled() > 0
	if !s.onTrial(g) && (own.Probing || inCells || trying && trouble.lasted < bystanderWaits) {
		return nil
	}
	return those(s.works, func(w *work) bool {
		service, _ := unqualified(w.at.name)
		return w.active() && service != victim
	})
}
