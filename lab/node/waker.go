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
// The idle class is not enough for that: now and then the kernel picks it over a
// client that has been busy, and leaves it there until the next tick or longer.
func keepAwake() error {
	runtime.LockOSThread()
	if err := proc.RunOnlyWhenIdle(); err != nil {
		return err
	}
	for {
		proc.GiveWay()
	}
}
