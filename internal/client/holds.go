package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/room"
)

const (
	// Requests that come less than rushGap apart would queue for the room's lock. Unless one has wanted a plan
	// within wantLasts, they pass it by for passLasts at a time, and are only counted.
	rushGap              = 50 * time.Microsecond
	wantLasts, passLasts = 10 * time.Second, 100 * time.Millisecond
)

// ErrReleased is the cause with which to cancel Do's context to end a hold, though the caller still waits.
var ErrReleased = errors.New("the held reply was released")

// Room is a room.Room for concurrent use. The zero value is ready.
type Room struct {
	// passUntil and wantedUntil are mono.Times.
	passUntil, wantedUntil atomic.Int64
	_                      [64]byte // Every request reads those, and writes what follows.
	passing                atomic.Int64

	mu   sync.Mutex
	room room.Room
}

// SetMaxHeld states the process's room for held replies, before its first request. Zero states none.
func (r *Room) SetMaxHeld(n int) { r.room.MaxHeld = n }

// Enter counts a request, and ends a hold if the request needs its place.
func (r *Room) Enter(now, start mono.Time, endpoint string, signs room.Signs) room.Seat {
	r.lock()
	seat, hold := r.room.Enter(now, start, endpoint, signs)
	if r.room.ComeWithin(rushGap) && now >= mono.Time(r.wantedUntil.Load()) {
		r.passUntil.Store(int64(now.Add(passLasts)))
	}
	r.mu.Unlock()
	if hold != nil {
		hold.End()
	}
	return seat
}

// pass reports whether a request may do without a seat, as long as it wants no plan. If so, passed is due.
func (r *Room) pass(now mono.Time) bool {
	if now >= mono.Time(r.passUntil.Load()) {
		return false
	}
	r.passing.Add(1)
	return true
}

func (r *Room) passed() { r.passing.Add(-1) }

// want notes that a request has a plan, or would have had one but for the room.
func (r *Room) want(now mono.Time) {
	if mono.Time(r.wantedUntil.Load()).Sub(now) < wantLasts/2 {
		r.with(func(*room.Room) {
			r.wantedUntil.Store(int64(now.Add(wantLasts)))
			r.passUntil.Store(0)
		})
	}
}

// Leave notes that a request's call returned at the given time. It reports whether its context should be watched.
func (r *Room) Leave(at mono.Time, seat *room.Seat, held time.Duration) (watch bool) {
	r.lock()
	defer r.mu.Unlock()
	return r.room.Leave(at, seat, held)
}

// Rested notes that one of an endpoint's requests went on for so long after its call.
func (r *Room) Rested(endpoint string, took time.Duration) {
	r.with(func(r *room.Room) { r.Rested(r.PlaceOf(endpoint), took) })
}

// Deserted notes that a request's caller left at the given time.
func (r *Room) Deserted(at mono.Time, p room.Place, how room.Departure) {
	r.with(func(r *room.Room) { r.Deserted(at, p, how) })
}

func (r *Room) lock() {
	r.mu.Lock()
	r.room.Unseated = int(r.passing.Load())
}

func (r *Room) with(f func(*room.Room)) {
	r.lock()
	defer r.mu.Unlock()
	f(&r.room)
}

// takeRoom is for a baseline that has just finished. It returns a channel that is closed when hold ends, or the process needs the reply to leave.
func (r *race[T]) takeRoom(hold context.Context, a *attempt, now mono.Time, pastPeak bool) (giveUp <-chan struct{}, giveBack func()) {
	in := &r.client.room
	if remote, ok := r.ctx.(*Remote); ok {
		in = &remote.Process.Room
	}
	if a.returned.Load() != 0 {
		in.with(func(in *room.Room) {
			if !pastPeak || !in.Searches() {
				in.Ahead(r.place)
			}
		})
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
