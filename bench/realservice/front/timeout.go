package main

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"
)

// withTimeout is what one writes without Ebb: a semaphore for each plan, and a timeout.
type withTimeout struct {
	Feeds      feeds         `embed:""`
	Replicas   []string      `required:"" help:"The heavy model's."`
	DeepHosts  []string      `help:"The deeper list's retrieval and ranking hosts."`
	Settings   []setting     `required:"" help:"One for each turn, as TIMEOUT/PATIENCE/SIZE: the timeout over baseline's p99, the share of it in which a request may wait for a replica, and the largest user to get a plan."`
	MeasureFor time.Duration `required:"" help:"Baseline's p99 is measured for this long, and then stands."`

	free     chan string
	deepFree chan struct{}

	mu    sync.Mutex
	times []time.Duration
	p99   time.Duration
}

type setting struct{ timeout, patience, size float64 }

func (s *setting) UnmarshalText(text []byte) error {
	_, err := fmt.Sscanf(string(text), "%g/%g/%g", &s.timeout, &s.patience, &s.size)
	return err
}

func (t *withTimeout) Run(s *site) error {
	t.free, t.deepFree = make(chan string, len(t.Replicas)), make(chan struct{}, 1)
	for _, replica := range t.Replicas {
		t.free <- replica
	}
	if len(t.DeepHosts) > 0 {
		t.deepFree <- struct{}{}
	}
	time.AfterFunc(t.MeasureFor, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		slices.Sort(t.times)
		t.p99 = t.times[len(t.times)*99/100]
	})
	return t.Feeds.serve(s.Address, func(ctx context.Context, r request) (reply, error) { return t.answer(ctx, r, s.users[r.User].Size) })
}

func (t *withTimeout) answer(ctx context.Context, r request, size float64) (reply, error) {
	t.mu.Lock()
	p99 := t.p99
	t.mu.Unlock()
	start, out, better := time.Now(), reply{Plan: "baseline", Reason: "skipped"}, make(chan reply, 1)
	found, planned := func([]int) {}, false
	if r.Turn > 0 && p99 > 0 {
		s := t.Settings[r.Turn-1]
		if out.Cutoff, planned = time.Duration(s.timeout*float64(p99)), size <= s.size; planned {
			startBy := start.Add(time.Duration(s.patience * float64(out.Cutoff)))
			found = func(candidates []int) { go func() { better <- t.plan(r.User, candidates, startBy) }() }
		}
	}
	var err error
	if out.IDs, err = t.Feeds.baseline(ctx, r, found); err != nil {
		return out, err
	}
	if out.Baseline = time.Since(start); p99 == 0 {
		t.mu.Lock()
		t.times = append(t.times, out.Baseline)
		t.mu.Unlock()
	}
	if !planned {
		return out, nil
	}
	got, inTime := receive(better, start.Add(out.Cutoff))
	if out.Reason = got.Reason; !inTime {
		out.Reason = "late"
	} else if got.IDs != nil {
		out.IDs, out.Plan = got.IDs, got.Plan
	}
	return out, nil
}

// plan runs the heavy model if a replica is free by startBy, and otherwise the deeper list if its hosts are.
// Neither call is canceled, since its server would go on with it.
func (t *withTimeout) plan(user int, candidates []int, startBy time.Time) reply {
	if replica, ok := receive(t.free, startBy); ok {
		top, err := t.Feeds.heavy(context.Background(), backend{direct, replica}, user, candidates)
		if err != nil {
			time.AfterFunc(time.Second, func() { t.free <- replica })
			return reply{Reason: "failed"}
		}
		t.free <- replica
		return reply{IDs: top, Plan: "heavy", Reason: "enhanced"}
	}
	if _, ok := receive(t.deepFree, startBy); ok {
		top, err := deep(context.Background(), backend{direct, t.DeepHosts[0]}, backend{direct, t.DeepHosts[1]}, user)
		if t.deepFree <- struct{}{}; err != nil {
			return reply{Reason: "failed"}
		}
		return reply{IDs: top, Plan: "deep", Reason: "enhanced"}
	}
	return reply{Reason: "refused"}
}

// receive takes a value that is there already, even past the deadline.
func receive[T any](from <-chan T, deadline time.Time) (value T, ok bool) {
	select {
	case value = <-from:
		return value, true
	default:
	}
	select {
	case value = <-from:
		return value, true
	case <-time.After(time.Until(deadline)):
		return value, false
	}
}
