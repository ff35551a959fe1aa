package ration

import (
	"bytes"
	"hash/maphash"
)

const (
	// A route queues while its evidence is at least proof. A call that passed the others takes more off than one that waited adds.
	proof, mostEvidence, passedBy = 4, 16, 2
	// mostRoutes is how many idle routes keep their evidence.
	mostRoutes = 1024
)

// Route stands for a method and a path. The zero value is an unknown one, which never shows a queue.
type Route uint64

var routeSeed = maphash.MakeSeed()

// RouteOf takes an HTTP method and target. Those of a gRPC call are POST and its full method.
func RouteOf(method, target []byte) Route {
	path, _, _ := bytes.Cut(target, []byte("?"))
	return Route(maphash.Bytes(routeSeed, path) + 2*maphash.Bytes(routeSeed, method) | 1)
}

// queue is what the calls of one route have shown, Ebb's own included.
//
// Servers exempt some routes from their limit, so a call that is served behind the calls of others proves nothing. Each route is
// judged by its own calls, and speaks only for itself. If it is an exempt one, extra work on it takes no slot from baseline.
type queue struct {
	open, evidence int
	ended          uint64
}

type queues map[Route]queue

// place is where a call stands among those of its route.
type place struct {
	route  Route
	behind int
	ended  uint64
}

func (qs queues) join(r Route) place {
	q := qs[r]
	at := place{r, q.open, q.ended}
	q.open++
	qs[r] = q
	return at
}

// leave takes a call that found every slot taken for evidence, if it was served after another had ended. One that is
// answered sooner was refused, or needed no slot, as with a cache or a bad request.
func (qs queues) leave(at place, slots int, outcome Outcome) {
	q := qs[at.route]
	switch {
	case at.behind < slots || outcome == Unknown:
	case outcome == Served && q.ended > at.ended:
		q.evidence = min(q.evidence+1, mostEvidence)
	default:
		q.evidence = max(q.evidence-passedBy, 0)
	}
	q.open, q.ended = q.open-1, q.ended+1
	if qs[at.route] = q; q.open == 0 && (q.evidence == 0 || len(qs) > mostRoutes) {
		delete(qs, at.route)
	}
}

func (qs queues) shown(r Route) bool { return qs[r].evidence >= proof }

// anyShown returns a route that queues, or the zero one.
func (qs queues) anyShown() Route {
	for r := range qs {
		if qs.shown(r) {
			return r
		}
	}
	return 0
}

// forget drops all evidence.
func (qs queues) forget() {
	for r, q := range qs {
		if q.evidence = 0; q.open > 0 {
			qs[r] = q
		} else {
			delete(qs, r)
		}
	}
}
