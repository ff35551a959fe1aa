package ebb

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/choose"
	"github.com/lanternfeed/ebb/internal/extra"
	"github.com/lanternfeed/ebb/internal/lanewire"
	"github.com/lanternfeed/ebb/internal/link"
	"github.com/lanternfeed/ebb/internal/mono"
	"github.com/lanternfeed/ebb/internal/place"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// attempt is the I/O around one plan's placement.
type attempt struct {
	client *Client
	// ctx is the plan's. It ends at the cutoff, or as soon as the ending is known.
	ctx    context.Context
	cancel context.CancelFunc

	mu     sync.Mutex // guards the rest; sends on lanes never block, so they are made under it
	place  *place.Attempt[*gateLane]
	out    link.Batch // sent before mu is released
	calls  []*call
	timer  *time.Timer
	booked chan struct{} // set while a booking is awaited
	due    mono.Time
	ending choose.Reason // Chosen until it is known
}

// call is one Invoke. done is closed once reply and from are set.
type call struct {
	request *pb.LaneCall
	reply   *pb.LaneReply
	from    *gateLane
	done    chan struct{}
}

func (c *Client) newAttempt(ctx context.Context, o place.Order) *attempt {
	o.Serial, o.Random = c.serial.Add(1), rand.Uint32()
	a := &attempt{client: c, due: place.Never, ending: choose.Chosen}
	ctx = extra.With(ctx, extra.Mark{Plan: o.Plan.Name, FinishBy: o.Cutoff})
	a.ctx, a.cancel = context.WithTimeout(ctx, o.Cutoff.Sub(mono.Now()))
	a.place = place.New(o, c.lanes.directory(), a)
	c.attempts.Store(o.Serial, a)
	if c.script.Stub != nil {
		a.follow(c.script.Stub)
	}
	return a
}

// attemptOf returns the attempt that an id on a lane belongs to, unless it is over.
func (c *Client) attemptOf(id uint64) (*attempt, bool) {
	v, _ := c.attempts.Load(id >> place.IDBits)
	a, ok := v.(*attempt)
	return a, ok
}

// step runs f on the placement, and keeps its timer set.
func (a *attempt) step(f func(now mono.Time)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := mono.Now()
	f(now)
	a.out.Flush()
	if a.booked != nil && a.place.Booked() {
		close(a.booked)
		a.booked = nil
	}
	next := a.place.Next()
	if next >= a.due {
		return
	}
	a.due = next
	if a.timer == nil {
		a.timer = time.AfterFunc(next.Sub(now), a.tick)
	} else {
		a.timer.Reset(next.Sub(now))
	}
}

func (a *attempt) tick() {
	a.step(func(now mono.Time) {
		a.due = place.Never
		a.place.Advance(now)
	})
}

// book books the plan's shards, and reports whether they took it.
func (a *attempt) book(limit time.Duration) bool {
	booked := make(chan struct{})
	a.step(func(now mono.Time) {
		a.booked = booked
		a.place.Book(now, limit)
	})
	select {
	case <-booked:
		return true
	case <-a.ctx.Done():
		return false
	}
}

// succeed notes that the plan has returned a result. It counts only if nothing
// has gone wrong before, and neither the cutoff nor the caller can have cut it short.
func (a *attempt) succeed() {
	a.step(func(now mono.Time) {
		if now <= a.place.Cutoff && a.ctx.Err() == nil {
			a.endLocked(choose.Enhanced)
		}
		a.Fail()
	})
}

// fail notes an error. One that follows from the end of the context is not the plan's fault.
func (a *attempt) fail() {
	a.step(func(mono.Time) {
		if a.ctx.Err() == nil {
			a.endLocked(choose.Failed)
		}
		a.Fail()
	})
}

// end gives the plan up unless it is over already, and returns how it ended.
func (a *attempt) end() choose.Reason {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.Fail()
	a.out.Flush()
	return a.ending
}

func (a *attempt) endLocked(ending choose.Reason) {
	if a.ending != choose.Chosen {
		return
	}
	a.ending = ending
	a.cancel()
	a.place.End()
	a.client.attempts.Delete(a.place.Serial)
	if a.timer != nil {
		a.timer.Stop()
	}
}

// answer delivers a gate's reply to the call that waits for it.
func (a *attempt) answer(from *gateLane, reply *pb.LaneReply) {
	a.step(func(mono.Time) {
		if n, ok := a.place.Reply(from, reply.Id); ok {
			k := a.calls[n]
			lanewire.Recycle(k.request) // An answered call is never sent again.
			k.request, k.reply, k.from = nil, reply, from
			close(k.done)
		}
	})
}

// send queues a frame. One step often has several for a gate, and each write costs both ends a system call.
func (a *attempt) send(to *gateLane, kind byte, m proto.Message) {
	if l := to.link.Load(); l != nil {
		_ = a.out.Add(l, kind, m) // A call too large to send was refused before it was placed.
	}
}

// The methods below are place.Effects, and are called with mu held.

func (a *attempt) Ticket(to *gateLane, t *pb.LaneTicket) { a.send(to, lanewire.Ticket, t) }

func (a *attempt) Book(to *gateLane, t *pb.LaneTicket) { a.send(to, lanewire.Book, t) }

func (a *attempt) Cancel(to *gateLane, id uint64) {
	a.send(to, lanewire.Cancel, &pb.LaneSignal{Id: id})
}

func (a *attempt) Send(to *gateLane, n int, id uint64, t *pb.LaneTicket) {
	request := a.calls[n].request
	request.Id, request.Ticket = id, t
	a.send(to, lanewire.Call, request)
}

func (a *attempt) Resting(gate *gateLane, now mono.Time) bool {
	return now < mono.Time(gate.restUntil.Load())
}

func (a *attempt) Fail() {
	if a.place.Begun {
		a.endLocked(choose.Late)
	}
	a.endLocked(choose.Refused)
}
