// Package twin runs a second, unmodified copy of a server for extra work alone, on the CPU that baseline's copy leaves.
//
// The kernel's idle class does most of the protecting. The sidecar watches both copies from outside. It measures
// how well that works, and freezes its own copy when it may not run. It never touches baseline's.
package twin

import (
	"os"

	"github.com/lanternfeed/ebb/internal/host/proxy"
)

// Config describes one twin.
type Config struct {
	// Proxy describes the copy as a backend. Its gate's Cores and Slots may be zero, for as many as baseline has cores.
	// Its Timeout counts only time in which the copy could run.
	Proxy proxy.Config
	// Beside is baseline's process. Its descendants count as baseline too.
	Beside int
	// Command starts the copy, which writes to Output.
	Command []string
	Output  *os.File
}

// Reason is why a twin does no extra work, though it may have a lease.
type Reason string

// The reasons.
const (
	// Misplaced is a cgroup or a session in which the idle class would not count.
	Misplaced Reason = "misplaced"
	// Harmful is a twin that was measured to keep baseline waiting.
	Harmful Reason = "harmful"
	// Slowing is a twin that was measured to make baseline's calls take more CPU.
	Slowing Reason = "slowing"
	// Spinning is a server whose threads compute while they wait.
	Spinning Reason = "spinning"
	// Full is a baseline that leaves no CPU.
	Full Reason = "full"
	// Quota is a shared CPU quota that baseline's peaks use up.
	Quota Reason = "quota"
)

// Reasons lists them all.
var Reasons = []Reason{Misplaced, Harmful, Slowing, Spinning, Full, Quota}

const stopSpinning = "turn spinning off in both copies (OMP_WAIT_POLICY=passive, KMP_BLOCKTIME=0, or ONNX Runtime's session.intra_op.allow_spinning=0), or give each call one thread"

// advice says what to change. That for Misplaced depends on the place.
var advice = map[Reason]string{
	Harmful:  "baseline's threads waited for cores that extra work had: give the twin a cgroup beside baseline's with cpu.idle, and give baseline no more busy threads than cores",
	Slowing:  "baseline took more CPU beside extra work, so the two compete for the memory's bandwidth, for caches or for hardware threads: lower --slots",
	Spinning: "the copy computes while it has no call, so its threads spin, and baseline's probably do too: " + stopSpinning,
	Full:     "baseline leaves too little CPU. If it is not that busy, its threads spin: " + stopSpinning,
	Quota:    "the twin shares a CPU quota with baseline, whose busiest periods leave none of it: raise the quota, or give the twin a cgroup or container outside it",
}

// Stats is a twin's state, and its counts since it started.
type Stats struct {
	// Held is empty unless the twin is holding back.
	Held Reason
	// Copy is the copy's process, or zero.
	Copy   int
	Frozen bool
	// Free is how many cores the guard has extra work keep free.
	Free int
	// With and Without sum the spells that the guard's coin gave extra work, and those that it did not.
	// Most of the latter fall in bad times, so the former are weighted to match.
	With, Without     Spells
	Freezes, Restarts int64
}
