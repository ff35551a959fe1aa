package node

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/lab/load"
	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lab/trace"
)

// RouteAfter is how long after its return a process is still routed round.
const RouteAfter = time.Second

// followTrace keeps current the trace, which changes when a trigger fires.
func (n *node) followTrace(current *atomic.Pointer[trace.Trace], was, now *Condition) {
	if current.Load() == nil || !maps.Equal(was.Triggered, now.Triggered) {
		current.Store(trace.New(n.fleet, n.fleet.Timeline(now.Triggered)))
	}
}

func (n *node) runGenerator() error {
	var current atomic.Pointer[trace.Trace]
	var timeline atomic.Pointer[scenario.Timeline]
	started := make(chan mono.Time, 1)
	n.follow(func(was, now *Condition) {
		n.followTrace(&current, was, now)
		if timeline.Load() == nil || !maps.Equal(was.Triggered, now.Triggered) {
			timeline.Store(new(n.fleet.Timeline(now.Triggered)))
		}
		if now.Start != was.Start {
			started <- now.Start
		}
	})
	outlets := make([]*load.Outlet, len(n.Targets))
	home := map[int]int{}
	for i, target := range n.Targets {
		var err error
		if outlets[i], err = load.Dial(context.Background(), target.Addr); err != nil {
			return err
		}
		for _, client := range target.Clients {
			home[client] = i
		}
	}
	stream := current.Load().Stream(slices.Sorted(maps.Keys(home)))
	collectAfter(hostGarbage)
	n.report(Report{Ready: true})

	start := <-started
	for id, at, ok := stream.NextArrival(); ok; id, at, ok = stream.NextArrival() {
		load.Wait(start.Add(at), n.Spin)
		if to, ok := route(n.fleet, n.Targets, home[trace.ClientOf(id)], id, at, *timeline.Load(), n.condition.Load().Avoid); ok {
			outlets[to].Send(load.Order{ID: id, Scheduled: at, Sent: mono.Now().Sub(start)})
		}
		stream.Switch(current.Load())
	}
	for _, outlet := range outlets {
		outlet.End()
	}
	return nil
}

// route returns a request's own target, or another while that one is avoided or starting again.
// That one is of the same service and, if it can be, of the same zone.
// A request for a killed target is lost. That goes by the schedule, so that both halves of a pair
// lose the same ones, however long a kill or a start takes.
func route(f *scenario.Fleet, targets []Target, home int, id uint64, at time.Duration, events scenario.Timeline, avoid []string) (to int, ok bool) {
	killed := func(target int, within time.Duration) bool {
		o := events.Kill(targets[target].Clients[0], at-within)
		return o != nil && o.Start < at
	}
	usable := func(target int) bool {
		return !killed(target, RouteAfter) && !slices.Contains(avoid, targets[target].Addr)
	}
	if usable(home) {
		return home, true
	} else if killed(home, 0) {
		return 0, false
	}
	client := trace.ClientOf(id)
	for _, anyZone := range [...]bool{false, true} {
		suits := func(c int) bool {
			return Sends(f, c) && f.OtherOf(c) == f.OtherOf(client) && (anyZone || f.ClientZone(c) == f.ClientZone(client))
		}
		for i := range targets {
			if other := int((id + uint64(i)) % uint64(len(targets))); slices.ContainsFunc(targets[other].Clients, suits) && usable(other) {
				return other, true
			}
		}
	}
	return home, !killed(home, RouteAfter)
}

// Sends reports whether a client gets requests, of any service.
func Sends(f *scenario.Fleet, client int) bool { return client < f.Clients || f.OtherOf(client) != nil }
