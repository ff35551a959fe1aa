// Package script is how package ebbtest tells a client what to do in place of a lease.
package script

import (
	"google.golang.org/grpc"

	"github.com/lanternfeed/ebb/internal/choose"
)

// Script is the fate of every request of a client under test.
type Script struct {
	// Plan is attempted unless it is empty.
	Plan string
	// Ending is the reason of the reply, provided that the plan itself does not fail.
	Ending choose.Reason
	// Conn serves the plan's stages.
	Conn grpc.ClientConnInterface
}
