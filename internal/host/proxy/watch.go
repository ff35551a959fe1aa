package proxy

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/base/wait"
)

const (
	probeEvery   = 250 * time.Millisecond
	probeTimeout = 2 * time.Second
	// probeGap keeps a backend that fails every call from also getting a probe for each.
	probeGap = 10 * time.Millisecond
)

// valve is the part of a gate that the watcher turns.
type valve interface {
	Ready()
	Reclaim(notice time.Duration)
	Resume()
}

// watcher keeps the valve open exactly while the backend is warm, no reclaim is announced and
// baseline is not crowded.
//
// A failed call only brings the next probe forward. If it closed the valve, one request that the
// backend chokes on would take the replica away from everybody.
type watcher struct {
	valve       valve
	probe, warm func(context.Context) error
	log         *slog.Logger
	wake        wait.Signal

	mu        sync.Mutex // held while turning the valve, so that turns keep their order
	alive     bool       // the last probe passed
	healthy   bool
	reclaimed bool
	crowded   bool      // extra work has kept too much of baseline waiting
	announced bool      // the valve has been opened at least once
	warned    time.Time // of crowding
	complaint string    // the last failure logged
}

func newWatcher(v valve, probe, warm func(context.Context) error, log *slog.Logger) *watcher {
	return &watcher{valve: v, probe: probe, warm: warm, log: log, wake: wait.NewSignal()}
}

func (w *watcher) run(ctx context.Context) {
	for {
		w.examine(ctx)
		if !wait.Sleep(ctx, probeGap) {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-w.wake:
		case <-time.After(probeEvery - probeGap):
		}
	}
}

func (w *watcher) examine(ctx context.Context) {
	probing, cancel := context.WithTimeout(ctx, probeTimeout)
	err := w.probe(probing)
	cancel()
	w.change(0, func() { w.alive = err == nil })
	cold := err == nil && !w.isHealthy()
	if cold {
		err = w.warm(ctx)
	}
	switch {
	case ctx.Err() != nil, errors.Is(err, errNoRoom):
	case err != nil:
		w.condemn(err)
	case cold:
		w.log.Info("the backend is ready")
		w.change(0, func() { w.healthy, w.complaint = true, "" })
	}
}

// suspect asks for a probe now.
func (w *watcher) suspect() { w.wake.Raise() }

// condemn withdraws the backend until it has passed a probe and warmed up again.
func (w *watcher) condemn(cause error) {
	w.change(0, func() {
		if cause.Error() != w.complaint {
			w.log.Warn("the backend is not ready, so it gets no extra work", "error", cause)
		}
		w.healthy, w.complaint = false, cause.Error()
	})
}

func (w *watcher) setReclaimed(reclaimed bool, notice time.Duration) {
	w.change(notice, func() { w.reclaimed = reclaimed })
}

func (w *watcher) setCrowded(crowded bool, notice time.Duration) {
	w.change(notice, func() {
		if crowded && !w.crowded && time.Since(w.warned) > time.Minute {
			w.warned = time.Now()
			w.log.Warn("baseline's bursts have waited for extra work, which must rest: keep more slots free")
		}
		w.crowded = crowded
	})
}

// change applies update, and turns the valve if that changed what is offered.
func (w *watcher) change(notice time.Duration, update func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	was := w.offeringLocked()
	update()
	switch now := w.offeringLocked(); {
	case now == was:
	case !now:
		w.valve.Reclaim(notice)
	case w.announced:
		w.valve.Resume()
	default:
		w.announced = true
		w.valve.Ready()
	}
}

func (w *watcher) offeringLocked() bool { return w.healthy && !w.reclaimed && !w.crowded }

func (w *watcher) offering() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.offeringLocked()
}

// serving reports whether the backend is fit for baseline, which needs no second warm-up.
func (w *watcher) serving() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.alive && w.announced && !w.reclaimed
}

func (w *watcher) isHealthy() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.healthy
}
