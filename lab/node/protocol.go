// Package node is the inside of each process that the lab starts: a host, some
// clients, a load generator or a server.
//
// The lab writes a Spec to a node's standard input, and then a Condition whenever
// that changes. The node writes Reports to its standard output. All are gobs,
// which is safe because both ends are the same build.
package node

import (
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/lab/fault"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/transport"
)

// Role is what a node does.
type Role string

// The roles.
const (
	Host       Role = "host"
	Clients    Role = "clients"
	Generator  Role = "generator"
	Controller Role = "controller"
	Relay      Role = "relay"
	Ledger     Role = "ledger"
	// Proxy, Twin and Neighbor share the cores of a host. So does the Copy of it that a twin starts.
	Proxy    Role = "proxy"
	Twin     Role = "twin"
	Copy     Role = "copy"
	Neighbor Role = "neighbor"
	// Gateway is a rival's central server.
	Gateway Role = "gateway"
)

// Setup is what all the nodes of a run are told.
type Setup struct {
	// Scenario is the file's text. With Shape and Seed it gives the fleet and the trace.
	Scenario string
	Shape    scenario.Shape
	Seed     uint64

	// RoundTrip is added to every link but the generator's, which stands for no network.
	RoundTrip scenario.RoundTrip
	// Zoned says that there are several zones. ZoneDelay is added on top between them, each way.
	Zoned     bool
	ZoneDelay time.Duration

	// Timed, GRPC and LeastLoaded are as in package lanternfeed.
	Timed, GRPC, LeastLoaded bool
	// ClientProcesses gives each client a process of its own.
	ClientProcesses bool
	// FormCells has no process name its cell.
	FormCells bool
	// Bare leaves Ebb out: no gates, no SDK and no servers.
	Bare bool
	// Off keeps Ebb in, with the SDK's off switch on.
	Off bool
	// InterleavedAs, if set, is the arm of an interleaved pair that this run is.
	InterleavedAs raw.Arm
	// Strategy names what the program's Strategies puts in place of Ebb's. Empty is Ebb.
	Strategy    string
	NoDetection bool
	// Config is Ebb's configuration.
	Config []byte
	// ProfileDir, if set, gets CPU and allocation profiles from each node.
	ProfileDir string
	// Insecure allows plain TCP between machines.
	Insecure bool
	// PossibleRules cover every link that an event may act on, and FaultyDisks is
	// set if one may act on a disk. The rest runs without those layers.
	PossibleRules []fault.Rule
	FaultyDisks   bool

	// Cluster is the id that the servers and the lab are given, if any.
	Cluster string
	// Hosts are by index in the fleet.
	Hosts                        []HostAddrs
	Controllers, Relays, Ledgers []string
	// Gateways has an address for each zone if a rival runs with no Ebb in the service.
	Gateways []string
}

// Transport is how the lab itself reaches nodes. It is in no zone, and its links have no faults.
func (s *Setup) Transport() transport.Config {
	return s.distance(fault.NoZone).Apply(transport.Config{Insecure: s.Insecure, Cluster: s.Cluster})
}

func (s *Setup) distance(zone int) fault.Distance {
	delay, jitter := s.RoundTrip.OneWay()
	return fault.Distance{Delay: delay, Jitter: jitter, Zoned: s.Zoned, Zone: zone, BetweenZones: s.ZoneDelay}
}

// HostAddrs are where a host takes baseline and extra work.
type HostAddrs struct{ Baseline, Gate string }

// Spec tells one process what it is.
type Spec struct {
	Setup
	Name string
	Role Role
	// Addr is where a server, a process of clients or a twin's copy listens.
	Addr string
	// Host is the fleet's index of a host, or of the host whose cores the node shares.
	Host int
	// HasNeighbor is set on a host, and on its proxy, if an event may give it one.
	HasNeighbor bool
	// Zone is that of any node but a generator or a process of clients.
	Zone int
	// Clients are those in a process of clients, and HTTP is where, if anywhere,
	// the first of them also serves Lanternfeed's feed.
	Clients []int
	HTTP    string
	// Targets are the processes that a generator sends to, and Spin says that it
	// has a core to itself.
	Targets []Target
	Spin    bool
	// Dir is a server's data folder.
	Dir string
	// CountersAt is where its Counters are, in a run with pauses.
	CountersAt string
}

// Target is a process of clients.
type Target struct {
	Addr    string
	Clients []int
}

// Condition is all that the lab is doing to a node at one time. It is sent whole,
// so a process that replaces another needs no history.
type Condition struct {
	// Start is when the run starts, or zero while that is unknown. The lab and its
	// nodes share one machine, whose boot is the clock's origin.
	Start     mono.Time
	Triggered scenario.Triggered
	// Leave asks the node to finish what it has in hand, and then exit.
	Leave bool
	// GiveUp ends clients' wait for records to be acknowledged.
	GiveUp bool
	// Avoid lists the addresses that load is routed round.
	Avoid       []string
	Rules       []fault.Rule
	ClockOffset time.Duration

	// Hosts only.
	Speed       float64
	CostFactors [scenario.NumPlans][scenario.NumStages]float64
	Misreply    scenario.How
	Probability float64
	// Reclaimed says that the host has been told that it dies after Notice.
	Reclaimed bool
	Notice    time.Duration

	// Servers only. Copies lists folders, each of which gets a copy of the disk
	// when it is first listed.
	SyncDelay time.Duration
	DiskFull  bool
	Copies    []string
}

// Report is one message from a node. It has one field set, or Work and its Payload, or Request and its Calls.
type Report struct {
	// Ready says that the node can take work.
	Ready bool
	// CopyPID is the process of a twin's new copy.
	CopyPID int
	// Sample has only what cannot be seen from outside: the heap and goroutines, and a copy's CPU.
	Sample     *raw.NodeSample
	Request    *raw.Request
	Calls      []raw.Call
	Work       *raw.Work
	Record     *raw.Record
	GateChange *raw.GateChange
	Traffic    *raw.Traffic
	RoundTrip  *raw.RoundTrip
	Held       *raw.Held
	Other      *raw.Other
	Payload    *raw.Payload
}
