package services

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/control/lease"
	"github.com/lanternfeed/ebb/internal/control/policy"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// mostListed bounds the names in an error, and the notes of all services together.
const mostListed = 20

// ErrBusy says that a service's turn has gone on for too long to wait for.
var ErrBusy = errors.New("the leader is busy")

// Status describes one service, or all together if name is "". It also lists the services described, if any has a name.
// It reads each between two of its turns, and only names one that stays busy for a second.
// Past mostValues, plans are described by segment only in the status of one service.
func (a *All) Status(now mono.Time, name string) (*pb.PolicyStatus, []*pb.ServiceStatus, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	described, settings, several := a.list, a.settings, len(a.list) > 1
	if name != "" {
		if described = []*service{a.byName[spelling.Key(name)]}; described[0] == nil {
			return nil, nil, fmt.Errorf("there is no service %q; the configuration has %s", name, some(slices.Sorted(maps.Keys(a.byName))[1:]))
		}
	}
	var each []*pb.PolicyStatus
	var list []*pb.ServiceStatus
	var overview policy.Overview
	brief := len(described) > 1 && a.values() > mostValues
	joint, left := map[string][]*pb.Advice{}, patience
	for _, s := range described {
		status, shared := &pb.PolicyStatus{Stopped: settings.Stopped, Limit: settings.Limit}, a.jointAdvice(s)
		if !a.read(s, &left, func() {
			status = s.Status(now)
			for i := 0; brief && i < len(status.Plans); i++ {
				status.Plans[i].Segments = nil
			}
			overview.Add(s.Overview())
			for pool, advice := range shared {
				joint[pool] = s.WithCores(pool, advice)
			}
		}) {
			status.Notes = []string{"The leader is " + s.delay(now) + "."}
			for _, p := range s.config.Plans { // A stop checks its plan's name against these.
				status.Plans = append(status.Plans, &pb.PlanStatus{Name: p.Name, Version: p.Version, Mode: p.Mode, Users: p.Users})
			}
		}
		if each = append(each, status); several {
			list = append(list, s.summary(status))
		}
		if len(described) > 1 && s.name != "" {
			s.sign(status)
		}
	}
	a.mu.Unlock()
	all := join(each)
	a.mu.Lock()
	if len(described) > 1 {
		all.Advice = slices.DeleteFunc(all.Advice, func(own *pb.Advice) bool { return a.joint[own.Pool] != nil })
		for _, pool := range slices.Sorted(maps.Keys(joint)) {
			all.Advice = append(all.Advice, joint[pool]...)
		}
		all.WastedShare = overview.WastedShare()
	}
	if several {
		all.Notes = append(all.Notes, a.unusedNames(&overview, described)...)
	}
	for _, stray := range slices.Sorted(maps.Keys(a.strays)) {
		all.Notes = append(all.Notes, fmt.Sprintf("Clients state the service %q, which no plan names, so they count as the default service.", stray))
	}
	return all, list, nil
}

// unusedNames first adds the services that were not described to the overview of those that were.
func (a *All) unusedNames(overview *policy.Overview, described []*service) []string {
	for _, s := range a.list {
		if len(described) == 1 && s != described[0] && !s.busy {
			overview.Add(s.Overview())
		}
	}
	return overview.UnusedNames(a.settings.Config)
}

func (s *service) delay(now mono.Time) string {
	return fmt.Sprintf("still working on the prices that it began %.1f s ago, so it cannot say more. Clients do no extra work once their prices are %.1f s old",
		now.Sub(s.turnAt).Seconds(), lease.Max.Seconds())
}

func some(names []string) string {
	if more := len(names) - mostListed; more > 0 {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:mostListed], ", "), more)
	}
	return cmp.Or(strings.Join(names, ", "), "none")
}

func (s *service) summary(status *pb.PolicyStatus) *pb.ServiceStatus {
	sum := &pb.ServiceStatus{Name: s.name, Clients: status.Clients, RequestsPerS: status.RequestsPerS, Coverage: status.Coverage, Portions: map[string]float64{}}
	for _, p := range status.Plans {
		sum.Plans = append(sum.Plans, p.Name)
	}
	for key, part := range s.portion.Of {
		if key.Pool != "" {
			sum.Portions[key.Pool] = part
		}
	}
	return sum
}

// sign marks what would be ambiguous beside other services' statuses.
func (s *service) sign(status *pb.PolicyStatus) {
	for _, e := range status.Endpoints {
		e.Name = s.name + "/" + e.Name
	}
	for i, note := range status.Notes {
		status.Notes[i] = s.name + ": " + note
	}
}

// join sums up the services. A plan's shares stay those of its own service's requests.
// A shared pool or cap is shown as the busiest of its services sees it.
func join(each []*pb.PolicyStatus) *pb.PolicyStatus {
	if len(each) == 1 {
		return each[0]
	}
	slices.SortStableFunc(each, func(a, b *pb.PolicyStatus) int { return cmp.Compare(b.RequestsPerS, a.RequestsPerS) })
	all, sum := &pb.PolicyStatus{}, &pb.PolicyStatus{Reasons: map[string]float64{}}
	for _, s := range each {
		proto.Merge(all, s)
		sum.Clients, sum.RequestsPerS = sum.Clients+s.Clients, sum.RequestsPerS+s.RequestsPerS
		sum.Stolen = max(sum.Stolen, s.Stolen)
	}
	for _, s := range each {
		weight := s.RequestsPerS / max(sum.RequestsPerS, 1e-9)
		sum.Coverage += weight * s.Coverage
		for reason, share := range s.Reasons {
			sum.Reasons[reason] += weight * share
		}
	}
	all.Clients, all.RequestsPerS, all.Stolen = sum.Clients, sum.RequestsPerS, sum.Stolen
	all.Coverage, all.Reasons = sum.Coverage, sum.Reasons

	all.Endpoints = distinct(all.Endpoints, func(e *pb.EndpointStatus) [2]string { return [2]string{e.Name} })
	all.Resources = distinct(all.Resources, func(r *pb.ResourceStatus) [2]string { return [2]string{r.Pool, r.Shard} })
	all.Stores = distinct(all.Stores, func(s *pb.StoreStatus) [2]string { return [2]string{s.Name} })
	all.Caps = distinct(all.Caps, func(c *pb.CapStatus) [2]string { return [2]string{c.Name} })
	all.ZonePools = distinct(all.ZonePools, func(p *pb.ZonePoolStatus) [2]string { return [2]string{p.Pool, p.Zone} })
	return all
}

// distinct sorts a list by key, and keeps the first entry of each.
func distinct[T any](list []T, key func(T) [2]string) []T {
	slices.SortStableFunc(list, func(a, b T) int { x, y := key(a), key(b); return slices.Compare(x[:], y[:]) })
	return slices.CompactFunc(list, func(a, b T) bool { return key(a) == key(b) })
}

// Explain says what keeps a plan's coverage from being higher.
func (a *All) Explain(now mono.Time, plan string) (*pb.Explanation, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	s := a.byPlan[spelling.Key(plan)]
	if s == nil && len(a.list) > 1 {
		return nil, fmt.Errorf("there is no plan %q; the configuration has %s", plan, some(slices.Sorted(maps.Keys(a.byPlan))))
	}
	var e *pb.Explanation
	var err error
	if s = a.owner(plan); !a.read(s, new(patience), func() { e, err = s.Explain(now, plan) }) {
		return nil, fmt.Errorf("%w: it is %s", ErrBusy, s.delay(now))
	}
	if err == nil && a.settings.StopOf(plan, "") != nil {
		e.Constraints = []*pb.Constraint{{Kind: "stop", Name: e.Plan, Share: 1, Detail: fmt.Sprintf("An operator has stopped this plan. `ebb resume --plan %s` lifts that.", e.Plan)}}
	}
	for _, c := range e.GetConstraints() {
		if part, short := s.partWhereShort(sharedOf(c)); short {
			c.Detail += fmt.Sprintf(" This service has %.3g%% of it where it wants more, and other services have the rest.", 100*part)
		}
	}
	return e, err
}

func sharedOf(c *pb.Constraint) (key policy.Shared) {
	switch c.Kind {
	case "pool":
		key.Pool = c.Name
	case "cap":
		key.Cap = c.Name
	}
	return key
}
