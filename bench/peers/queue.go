package peers

import (
	"context"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// sheddableKey marks an extra call. A call without it is baseline.
const sheddableKey = "sheddable-bin"

var errShed = status.Error(codes.ResourceExhausted, "shed")

// sheddable is what an extra call says of itself, beside its deadline.
type sheddable struct {
	// worth is the plan's value for each second of CPU that it needs of this pool.
	worth float64
	cost  time.Duration
}

func (s sheddable) mark(ctx context.Context) context.Context {
	b := binary.LittleEndian.AppendUint64(nil, math.Float64bits(s.worth))
	b = binary.LittleEndian.AppendUint64(b, uint64(s.cost))
	return metadata.NewOutgoingContext(ctx, metadata.MD{sheddableKey: {string(b)}})
}

func sheddableOf(ctx context.Context) (s sheddable, ok bool) {
	values := metadata.ValueFromIncomingContext(ctx, sheddableKey)
	if len(values) != 1 || len(values[0]) != 16 {
		return s, false
	}
	b := []byte(values[0])
	return sheddable{math.Float64frombits(binary.LittleEndian.Uint64(b)), time.Duration(binary.LittleEndian.Uint64(b[8:]))}, true
}

// waiter is a call in a queue.
type waiter struct {
	sheddable
	arrived, turn, lastStart time.Time
	// admitted gets the one answer.
	admitted chan bool
	// host is where a gateway sends the call.
	host *host
}

// queue orders sheddable calls by deadline with a lean to worth, and sheds those
// that cannot finish. Its owner locks it.
type queue struct {
	lean time.Duration
	// travel is the part of a deadline that goes on the network. A timeout starts again on arrival.
	travel  time.Duration
	waiting []*waiter
}

// offer returns nil if the work ahead of the call, shared by the cores, leaves it too little time.
func (q *queue) offer(s sheddable, deadline, now time.Time, cores int) *waiter {
	w := &waiter{
		sheddable: s, arrived: now, lastStart: deadline.Add(-s.cost - q.travel), admitted: make(chan bool, 1),
		turn: deadline.Add(-time.Duration(float64(q.lean) * math.Log(s.worth))),
	}
	place, ahead := 0, time.Duration(0)
	for ; place < len(q.waiting) && !q.waiting[place].turn.After(w.turn); place++ {
		ahead += q.waiting[place].cost
	}
	if cores == 0 || now.Add(ahead/time.Duration(cores)).After(w.lastStart) {
		return nil
	}
	q.waiting = slices.Insert(q.waiting, place, w)
	return w
}

// shed turns away the calls that can no longer finish.
func (q *queue) shed(now time.Time) {
	q.waiting = slices.DeleteFunc(q.waiting, func(w *waiter) bool {
		late := now.After(w.lastStart)
		if late {
			w.admitted <- false
		}
		return late
	})
}

// admit lets the first call go, to a host if the queue is a gateway's.
func (q *queue) admit(to *host) {
	w := q.waiting[0]
	q.waiting, w.host = slices.Delete(q.waiting, 0, 1), to
	w.admitted <- true
}

// await reports whether the call was admitted. withdraw is queue.withdraw under the owner's lock.
func (w *waiter) await(ctx context.Context, withdraw func(*waiter)) bool {
	defer context.AfterFunc(ctx, func() { withdraw(w) })()
	return <-w.admitted
}

// withdraw turns a call away, unless it has had its answer.
func (q *queue) withdraw(w *waiter) {
	if i := slices.Index(q.waiting, w); i >= 0 {
		q.waiting = slices.Delete(q.waiting, i, i+1)
		w.admitted <- false
	}
}
