package front

import (
	"sync"
	"time"
)

// workers keeps held answers from making new HTTP/1 connections wait at a backend that has a worker for each.
// A new connection that goes unanswered is given the worker of the oldest hold, whose connection is closed.
// Each takes one at a time, and one that only replaces another takes none unless it is unusually slow, so
// the reconnects that follow die out. It is safe for concurrent use.
type workers struct {
	// A connection that waits sends on these. It takes from any hold on the first, and from one that is ending on the second.
	overdue, expected chan struct{}

	mu            sync.Mutex
	served, await int           // open connections that the backend has answered, and that it has not
	proven        int           // how many it has been seen to serve at once
	usual         time.Duration // follows the 90th percentile of answers that needed no new worker
}

func newWorkers() *workers {
	return &workers{overdue: make(chan struct{}), expected: make(chan struct{})}
}

// worker is one connection's share of the backend.
type worker struct {
	of      *workers
	settled chan struct{} // closed once it waits no longer
	counted *int          // nil once it is free
}

// ask is for a connection that is about to be dialled. It waits for grace before it takes a hold's
// worker, and for the usual time of an answer too if the backend is known to have one for it.
func (ws *workers) ask(grace time.Duration) *worker {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	ws.await++
	w := &worker{of: ws, settled: make(chan struct{}), counted: &ws.await}
	go w.press(grace, ws.usual, ws.served+ws.await > ws.proven)
	return w
}

func (w *worker) press(grace, usual time.Duration, unproven bool) {
	wait, early := grace+usual, chan struct{}(nil)
	if unproven {
		// A hold that ends now may be why the caller needed one more connection, and would leave its own idle.
		wait, early = grace, w.of.expected
	}
	// Another client of the backend may get the worker, so it asks again.
	for again := grace + usual; ; wait, early = again, nil {
		again *= 2
		select {
		case <-w.settled:
			return
		case early <- struct{}{}:
			continue
		case <-time.After(wait):
		}
		if !unproven {
			w.of.doubt()
		}
		select {
		case <-w.settled:
			return
		case w.of.overdue <- struct{}{}:
		}
	}
}

// doubt forgets workers that are not in sight, since the backend may have lost them or given them to others.
func (ws *workers) doubt() {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	ws.proven = ws.served
}

// took notes the time of an answer on a connection that had its worker.
func (ws *workers) took(d time.Duration) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	switch {
	case ws.usual == 0:
		ws.usual = d
	case d > ws.usual:
		ws.usual += ws.usual * 9 / 100
	default:
		ws.usual -= ws.usual / 100
	}
}

// needed waits out a hold, and reports whether it has to give up its worker: to a connection that waits, or at its limit.
func (ws *workers) needed(limit time.Duration, ended <-chan struct{}) bool {
	select {
	case <-ws.overdue:
	case <-time.After(limit):
	case <-ended:
		select {
		case <-ws.expected:
		default:
			return false
		}
	}
	return true
}

// answers notes that the backend has spoken on the connection.
func (w *worker) answers() { w.move(&w.of.served) }

// free notes that the connection has ended, or that the backend is ending it. It may be called again.
func (w *worker) free() { w.move(nil) }

func (w *worker) move(to *int) {
	ws := w.of
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if w.counted == nil {
		return
	}
	if *w.counted--; w.counted == &ws.await {
		close(w.settled)
	}
	if w.counted = to; to != nil {
		*to++
	}
	ws.proven = max(ws.proven, ws.served)
}
