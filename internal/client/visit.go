package client

import (
	"context"
	"errors"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/client/room"
)

// visit is a request's stay in the room of this process.
type visit struct {
	room.Seat
	client *Client
	// seated is false for a request that passes the room by, and gone is set once its caller is known to have left.
	seated, gone bool
}

// begin seats the request, unless it may pass. Either way, end is due. arrived may be zero.
func (v *visit) begin(ctx context.Context, in *choose.Input, now, start mono.Time, arrived time.Time, mayPass bool) {
	if mayPass && v.client.room.pass(now) {
		return
	}
	v.Seat, v.seated = v.client.room.Enter(now, start, in.MeasuredAs(), signsOf(ctx, in.User, arrived)), true
	v.tell(ctx, in, now.Sub(start))
}

// tell gives a decision the seat, and takes the work after the call from the time that its caller will wait.
func (v *visit) tell(ctx context.Context, in *choose.Input, elapsed time.Duration) {
	if v.Tell(in); v.Rest > 0 {
		in.Deadline = deadline(ctx, in.Deadline, elapsed-v.Rest)
	}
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

// check tells the room if the caller has left since the last check. A deadline that has passed is no news.
func (v *visit) check(ctx context.Context, now mono.Time, how room.Departure) {
	if v.seated && !v.gone && errors.Is(ctx.Err(), context.Canceled) && !errors.Is(context.Cause(ctx), ErrReleased) {
		v.gone = true
		v.client.room.Deserted(now, v.Place, how)
	}
}

// end is for a call that is returning.
func (v *visit) end(ctx context.Context, held time.Duration, leased bool) {
	if !v.seated {
		v.client.room.passed()
	} else if now := mono.Quick(); v.client.room.Leave(now, &v.Seat, held) && leased && ctx.Err() == nil {
		deadline, _ := ctx.Deadline()
		go v.client.timeRest(v.Place, now, held, ctx.Done(), deadline)
	}
}

// timeRest waits for the end of a request's context, unless that is its deadline's doing.
// It is not given the context itself, which some servers use again for another request.
func (c *Client) timeRest(p room.Place, since mono.Time, held time.Duration, done <-chan struct{}, deadline time.Time) {
	tooLong := time.NewTimer(room.LongestRest)
	defer tooLong.Stop()
	select {
	case <-done:
		if deadline.IsZero() || time.Now().Before(deadline) {
			now := mono.Quick()
			c.room.with(func(r *room.Room) { r.Ended(now, p, now.Sub(since), held) })
		}
	case <-tooLong.C:
	case <-c.closed.Done():
	}
}
