package admin

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// mostOvertaking is far more changes than are made while one command waits.
	mostOvertaking = 100
	// mostQuestions is how many tries an answer gets to come back quickly.
	mostQuestions = 16
)

// start is when a command began, before it sent anything, and the change that its client had then made last.
type start struct {
	time.Time
	made uint64
}

func (c *Client) begin() start { return start{time.Now(), c.made.Load()} }

// lastSeen returns the last change that is known to have come before a command. The question can stall on its way
// like any request, so the answer may have later ones.
//
// This machine's time of day plays no part. The leader's time in an answer, less the time that has passed here, is
// the earliest that the command can have begun. It is too early by the answer's way back, so a change that seems later is asked about again.
func (c *Client) lastSeen(ctx context.Context, began start) (uint64, error) {
	controls, err := c.leadersControls(ctx)
	if err != nil {
		return 0, err
	}
	beganMs := controls.GetUnixMs() - time.Since(began.Time).Milliseconds()
	last := controls.GetLastChange()
	changes, err := c.History(ctx, last+1, mostOvertaking)
	for questions := 1; err == nil && len(changes) > 0; {
		switch change := changes[0]; {
		case change.GetNumber() == began.made || change.GetUnixMs() <= beganMs:
			return last, nil
		case change.GetUnixMs() > controls.GetUnixMs(): // It was timed by a clock that ran ahead.
			return last, nil
		case questions < mostQuestions:
			var again *ebbv1.Controls
			again, err = c.rpc.GetControls(ctx, &ebbv1.GetControlsRequest{})
			beganMs, questions = max(beganMs, again.GetUnixMs()-time.Since(began.Time).Milliseconds()), questions+1
		default:
			last, changes = change.GetNumber()-1, changes[1:]
		}
	}
	return last, err
}

// leadersControls fails with Unimplemented only if the leader is of 0.4. A follower of 0.4 gives that answer too, and names
// the leader only in answer to a call that it knows.
func (c *Client) leadersControls(ctx context.Context) (*ebbv1.Controls, error) {
	controls, err := c.rpc.GetControls(ctx, &ebbv1.GetControlsRequest{})
	if status.Code(err) != codes.Unimplemented {
		return controls, err
	}
	if _, err := c.Config(ctx, 0); err != nil && status.Code(err) != codes.NotFound {
		return nil, err
	}
	return c.rpc.GetControls(ctx, &ebbv1.GetControlsRequest{})
}
