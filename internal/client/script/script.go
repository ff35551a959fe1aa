// Package script tells a client what to do in place of its lease. Package
// ebbtest, the lab and the ablations under bench/ use it.
package script

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/lanternfeed/ebb/internal/client/choose"
)

// Script replaces a client's decisions.
type Script struct {
	Decide func(*choose.Input) choose.Decision
	// Stub, if set, replaces the gates too.
	Stub *Stub

	// Barred, if set, says whether the request of a context must do without extra work, though its demand is still described.
	Barred func(context.Context) bool
	// Unstalled makes the client ignore its process's stalls, for a test that overloads it on purpose.
	Unstalled bool
	// Decided, if set, is told the request's cutoff, or zero if nothing will be waited for.
	Decided func(ctx context.Context, cutoff time.Duration)
}

// Stub is the fate of every attempt of a client under test.
type Stub struct {
	// Ending is the reason of the reply, provided that the plan itself does not fail.
	Ending choose.Reason
	// Conn serves the plan's stages.
	Conn grpc.ClientConnInterface
}
