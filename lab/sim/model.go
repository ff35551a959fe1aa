package sim

import (
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/lab/scenario"
)

// This file and costs.go are every number that the simulator assumes about machines.
// journal/before-dispatch.md and journal/simulating-real-fleets.md compare the result with real processes.

// The network.
const (
	// A message takes hopLeast and an exponential extra, the sender's and receiver's wake-ups included.
	hopLeast = 50 * time.Microsecond
	hopExtra = 30 * time.Microsecond
	// retransmitAfter is TCP's wait after a loss. It doubles for each further loss.
	retransmitAfter = 200 * time.Millisecond
	maxRetransmits  = 6
)

// Hosts.
const (
	// messageCost is the CPU that a host spends on each message in or out, at baseline's priority.
	// farMessageCost is that at a distance, where each message that arrives also interrupts the host.
	messageCost, farMessageCost = 16 * time.Microsecond, 32 * time.Microsecond
	// proxyCallCost is what `ebb proxy` adds to a call.
	proxyCallCost = 260 * time.Microsecond
	// A host whose cores are all busy reads the network only this often.
	pollBehindExtra    = 100 * time.Microsecond
	pollBehindBaseline = 400 * time.Microsecond
	// abortTakes is how long aborted work keeps its core.
	abortTakes = 40 * time.Microsecond
	// hostTimerLate and clientTimerLate are how late timers fire.
	hostTimerLate   = 100 * time.Microsecond
	clientTimerLate = 300 * time.Microsecond
	// A twin looks at both copies this often while its own has a call, for a second after that, and otherwise.
	twinBusyLook, twinReadyLook, twinIdleLook = 4 * time.Millisecond, 8 * time.Millisecond, 100 * time.Millisecond
	// twinCallCost is what its sidecar spends on a call, apart from those looks.
	twinCallCost = 450 * time.Microsecond
	// twinLooks is the share of the copy's time that those looks take.
	twinLooks = 0.02
	// twinFull is the share of its cores at which a twin takes baseline to leave nothing.
	twinFull = 0.9
	// bootTakes is how long a process takes to start.
	bootTakes = 50 * time.Millisecond
)

// Payloads, in nanoseconds for each byte of bulk.
const (
	// wireByteTakes is 10 Gbit/s.
	wireByteTakes = 0.8
	// endByteCost is the CPU of a front end that makes a call.
	endByteCost = 0.9
	// hopByteCost is that of a relay that passes it on.
	hopByteCost = 0.9
	// hostByteCost is that of a host that receives it. Using the bytes is part of the call's declared cost.
	hostByteCost = 0.3
	// proxyByteCost is what `ebb proxy` and its model server add, which talk gRPC.
	proxyByteCost = 2.7
)

// Front ends.
const (
	// clientMessageCost is how long each message in or out holds the core that some clients share.
	clientMessageCost = 26 * time.Microsecond
	// clientRequestCost is the rest of the CPU that a request takes there.
	clientRequestCost = 240 * time.Microsecond
)

// serverMessageCost is the CPU that a server spends on each message in or out. It delays nothing.
const serverMessageCost = clientMessageCost

// The two Raft groups.
const (
	groupSize = scenario.Voters
	// An election takes from one to two electionTimeouts.
	electionTimeout = 300 * time.Millisecond
	// commitTakes is a round of replication with a healthy disk.
	commitTakes = 3 * time.Millisecond
	// rebuildTakes is how long a node with an empty or old disk needs to catch up.
	rebuildTakes = time.Second
)

// A run.
const (
	// origin is the start of the run on the virtual clock, far from the zero that means "never".
	origin = mono.Time(time.Hour)
	// settle is how long the cluster runs before the first request.
	settle = 3 * time.Second
	// aftermath is how long it runs after the last reply is due, for outcomes to be recorded.
	aftermath = 5 * time.Second
)
