package proxy

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/base/wait"
)

// failureStands is how long a failed warm-up keeps a backend from baseline while no other can run.
// It outlasts a controller's restart. It has to end, since the model may have loaded meanwhile.
const failureStands = time.Minute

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
	valve valve
	probe func(context.Context) finding
	warm  func(context.Context) error
	log   *slog.Logger
	// wake is raised by a failed call, and asks by a caller that wants a probe.
	wake, asks wait.Signal
	// doubt is whether Ebb has made a call, or one has failed, since the last probe began.
	doubt atomic.Bool

	mu        sync.Mutex // held while turning the valve, so that turns keep their order
	alive     bool       // as the last probe found
	healthy   bool
	reclaimed bool
	leaving   bool // the notice is for good
	crowded   bool // extra work must stay out for baseline's sake
	announced bool // the valve has been opened at least once
	everWarm  bool
	warmed    bool   // the backend has been, and cannot have restarted since
	excused   bool   // a warm-up could not go on
	complaint string // the last failure logged
	// failed is when a warm-up last failed. It stays zero if the excuse came first, or a wrong
	// --warmup would take a whole fleet from baseline at the end of a stop.
	failed time.Time
	// unanswered is whether that failure was a call with no answer.
	unanswered bool
	// spoil is set during a warm-up, and keeps it from counting.
	spoil context.CancelFunc
	// answer is set while callers want a probe, and is closed when one has ended.
	answer chan struct{}
}

func newWatcher(v valve, probe func(context.Context) finding, warm func(context.Context) error, log *slog.Logger) *watcher {
	return &watcher{valve: v, probe: probe, warm: warm, log: log, wake: wait.NewSignal(), asks: wait.NewSignal()}
}

func (w *watcher) run(ctx context.Context) {
	for ctx.Err() == nil {
		w.rest(ctx, w.examine(ctx))
	}
}

func (w *watcher) rest(ctx context.Context, found finding) {
	least, most := time.After(found.leastRest), time.After(found.rest)
	wait.Sleep(ctx, probeGap)
	for wake := wait.Signal(nil); ctx.Err() == nil && !w.isAsked(); {
		select {
		case <-ctx.Done():
		case <-w.asks:
		case <-least:
			wake = w.wake
		case <-wake:
			return
		case <-most:
			return
		}
	}
}

// ask has the backend probed, unless that is under way or could not make it ready, and waits up to checkWait for the finding.
func (w *watcher) ask() {
	w.mu.Lock()
	if w.reclaimed {
		w.mu.Unlock()
		return
	}
	if w.answer == nil {
		w.answer = make(chan struct{})
	}
	answer := w.answer
	w.mu.Unlock()
	w.asks.Raise()
	select {
	case <-answer:
	case <-time.After(checkWait):
	}
}

func (w *watcher) isAsked() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.answer != nil
}

// isInDoubt reports whether extra work needs a probe, to begin or to go on.
func (w *watcher) isInDoubt() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.doubt.Load() || !w.healthy && w.spoil == nil
}

func (w *watcher) examine(ctx context.Context) finding {
	found := w.probe(ctx)
	if ctx.Err() != nil || found.skipped {
		return found
	}
	w.change(0, func() {
		if w.answer != nil {
			close(w.answer)
			w.answer = nil
		}
		switch w.alive = found.alive; {
		case found.err != nil:
			w.warmed, w.unanswered = w.warmed && found.timedOut, w.unanswered && found.timedOut
			w.condemnLocked(found.err)
		case !w.healthy && w.spoil == nil:
			var warming context.Context
			warming, w.spoil = context.WithCancel(ctx)
			go w.warmUp(warming)
		}
	})
	return found
}

// warmUp runs beside the probes, which baseline's readiness goes by.
func (w *watcher) warmUp(ctx context.Context) {
	err := w.warm(ctx)
	w.change(0, func() {
		switch {
		case ctx.Err() != nil:
		case err != nil:
			w.condemnLocked(err)
			if !w.failed.IsZero() || !w.excused && !errors.Is(err, errHeld) {
				w.excused, w.failed, w.unanswered = false, time.Now(), errors.Is(err, errHung)
			}
		default:
			w.log.Info("the backend is ready")
			w.healthy, w.everWarm, w.warmed, w.unanswered, w.complaint = true, true, true, false, ""
		}
		w.spoil()
		w.spoil = nil
	})
}

// excuse stops baseline's readiness from waiting for a warm-up, which may never get a slot, unless one has failed lately.
// A failure stands for as long as a call hangs, since the model cannot have loaded meanwhile.
func (w *watcher) excuse(hanging bool) {
	w.change(0, func() { w.excused = w.failed.IsZero() || !hanging && time.Since(w.failed) > failureStands })
}

// hungLast reports whether a warm-up has hung, and since then none has passed, nor can the backend have restarted.
func (w *watcher) hungLast() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.unanswered
}

// suspect asks for a probe now.
func (w *watcher) suspect() {
	w.doubt.Store(true)
	w.wake.Raise()
}

// condemn withdraws the backend until it has passed a probe and warmed up again.
func (w *watcher) condemn(cause error) { w.change(0, func() { w.condemnLocked(cause) }) }

func (w *watcher) condemnLocked(cause error) {
	if cause.Error() != w.complaint {
		w.log.Warn("the backend is not ready, so it gets no extra work", "error", cause)
	}
	w.healthy, w.complaint = false, cause.Error()
	if w.spoil != nil {
		w.spoil()
	}
}

func (w *watcher) setReclaimed(reclaimed bool, notice time.Duration) {
	w.change(notice, func() {
		if reclaimed && !w.reclaimed && w.healthy && w.crowded {
			w.valve.Reclaim(notice) // A rest has closed it already, but with a longer notice.
		}
		w.reclaimed = reclaimed || w.leaving
	})
}

// leave gives a notice that cannot be withdrawn.
func (w *watcher) leave(notice time.Duration) {
	w.change(notice, func() { w.leaving = true })
	w.setReclaimed(true, notice)
}

func (w *watcher) setCrowded(crowded bool, notice time.Duration) {
	w.change(notice, func() { w.crowded = crowded })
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

// serving reports whether the backend is fit for baseline, which needs no second warm-up, nor one that cannot run.
func (w *watcher) serving() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.alive && (w.everWarm || w.excused) && !w.reclaimed
}

func (w *watcher) wasWarm() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.warmed
}

func (w *watcher) wasReady() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.everWarm || w.excused
}
