package node

import (
	"runtime"

	"github.com/lanternfeed/ebb/lab/rig/proc"
)

// Waker is the name of a process that keeps one core from sleeping. A virtual
// machine's idle core is handed back to its host, and can take over a millisecond
// to return when a request arrives. That lag is the rig's and not the service's.
const Waker = "waker"

// keepAwake spins until the lab ends the process, and gives way to anything else at once.
func keepAwake() error {
	runtime.LockOSThread()
	if err := proc.RunOnlyWhenIdle(); err != nil {
		return err
	}
	for { //nolint:staticcheck // Spinning is the point.
	}
}
