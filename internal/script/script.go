// Package script tells a client what to do in place of its lease. Package
// ebbtest and the ablations under bench/ use it.
package script

import (
	"google.golang.org/grpc"

	"github.com/lanternfeed/ebb/internal/choose"
)

// Script replaces a client's decisions.
type Script struct {
	Decide func(*choose.Input) choose.Decision
	// Stub, if set, replaces the gates too.
	Stub *Stub
}

// Stub is the fate of every attempt of a client under test.
type Stub struct {
	// Ending is the reason of the reply, provided that the plan itself does not fail.
	Ending choose.Reason
	// Conn serves the plan's stages.
	Conn grpc.ClientConnInterface
}
