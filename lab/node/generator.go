package node

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/lanternfeed/ebb/internal/mono"
	"github.com/lanternfeed/ebb/lab/load"
	"github.com/lanternfeed/ebb/lab/trace"
)

// followTrace keeps current the trace, which changes when a trigger fires.
func (n *node) followTrace(current *atomic.Pointer[trace.Trace], was, now *Condition) {
	if current.Load() == nil || !maps.Equal(was.Triggered, now.Triggered) {
		current.Store(trace.New(n.fleet, n.fleet.Timeline(now.Triggered)))
	}
}

func (n *node) runGenerator() error {
	var current atomic.Pointer[trace.Trace]
	started := make(chan mono.Time, 1)
	n.follow(func(was, now *Condition) {
		n.followTrace(&current, was, now)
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
		outlets[n.route(home[trace.ClientOf(id)], id)].Send(load.Order{ID: id, Scheduled: at, Sent: mono.Now().Sub(start)})
		stream.Switch(current.Load())
	}
	for _, outlet := range outlets {
		outlet.End()
	}
	return nil
}

// route returns a request's own target, or another while that one is avoided.
func (n *node) route(home int, id uint64) int {
	avoid := n.condition.Load().Avoid
	if !slices.Contains(avoid, n.Targets[home].Addr) {
		return home
	}
	for i := range n.Targets {
		if other := int((id + uint64(i)) % uint64(len(n.Targets))); !slices.Contains(avoid, n.Targets[other].Addr) {
			return other
		}
	}
	return home
}
