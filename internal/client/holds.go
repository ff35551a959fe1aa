package client

import (
	"context"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/room"
)

// Room is a room.Room for concurrent use. The zero value is ready.
type Room struct {
	mu   sync.Mutex
	room room.Room
}

// Enter counts a request, and ends a hold if the request needs its place.
func (r *Room) Enter(now, start mono.Time, endpoint string, signs room.Signs) room.Seat {
	r.mu.Lock()
	seat, hold := r.room.Enter(now, start, endpoint, signs)
	r.mu.Unlock()
	if hold != nil {
		hold.End()
	}
	return seat
}

// Leave notes that a request's reply left at the given time.
func (r *Room) Leave(at mono.Time, seat *room.Seat, held time.Duration) {
	r.with(func(r *room.Room) { r.Leave(at, seat, held) })
}

func (r *Room) with(f func(*room.Room)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f(&r.room)
}

// signsOf is for a request of this process, whose arrival may be zero.
func signsOf(ctx context.Context, user string, arrived time.Time) room.Signs {
	signs := room.Signs{User: user}
	if ctx.Value(vetoKey{}) != nil { // The front's contexts and starts are its own, and not its callers'.
		return signs
	}
	if signs.Context = ctx.Done(); !arrived.IsZero() {
		signs.Start = arrived.UnixNano()
	}
	return signs
}

// roomOf returns the room of the process that serves a request. remote may be nil.
func (c *Client) roomOf(remote *Remote) *Room {
	if remote == nil {
		return &c.room
	}
	return &remote.Process.Room
}

// takeRoom is for a baseline that has just finished. It returns a channel that is closed when hold ends, or the process needs the reply to leave.
func (r *race[T]) takeRoom(hold context.Context, a *attempt, now mono.Time, pastPeak bool) (giveUp <-chan struct{}, giveBack func()) {
	remote, _ := r.ctx.(*Remote)
	in := r.client.roomOf(remote)
	if a.returned.Load() != 0 {
		if !pastPeak {
			in.with(func(in *room.Room) { in.Ahead(r.place) })
		}
		return hold.Done(), func() {}
	}
	hold, end := context.WithCancel(hold)
	h, held := &room.Hold{Start: r.start, Place: r.place, PastPeak: pastPeak, End: end}, false
	if in.with(func(r *room.Room) { held = r.Hold(now, h) }); !held {
		end()
		return hold.Done(), end
	}
	return hold.Done(), func() {
		end()
		in.with(func(r *room.Room) { r.Unhold(mono.Now(), h) })
	}
}
