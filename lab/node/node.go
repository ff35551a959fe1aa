package node

import (
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"net"
	"os"
	"runtime"
	"runtime/metrics"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/owncpu"
	"github.com/lanternfeed/ebb/lab/fault"
	"github.com/lanternfeed/ebb/lab/feed"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/rig/proc"
	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lanternfeed"
	"github.com/lanternfeed/ebb/transport"
)

const sampleEvery = 2 * time.Second

// Args returns the arguments that make a program which calls Intercept a node.
func Args(name string) []string { return []string{"lab", "node", name} }

// Intercept returns at once, unless the lab started this process as a node. Then
// it plays that part and exits. A program that calls rig.Run must call it first
// thing, in main or TestMain. strategies may be nil.
func Intercept(strategies Strategies) { Rival{Client: strategies}.Intercept() }

// Intercept is the package's Intercept, for a rival that has servers too.
func (r Rival) Intercept() {
	if len(os.Args) != 4 || !slices.Equal(os.Args[1:], Args(os.Args[3])) {
		return
	}
	_ = os.WriteFile("/proc/self/comm", []byte("ebb-node"), 0) // It is only for ps and top.
	play := func() error { return run(r) }
	if os.Args[3] == Waker {
		play = keepAwake
	}
	if err := play(); err != nil {
		fmt.Fprintf(os.Stderr, "%s: %v\n", os.Args[3], err)
		os.Exit(1)
	}
	os.Exit(0)
}

// node is what every role has.
type node struct {
	Spec
	fleet    *scenario.Fleet
	network  *fault.Network
	clock    fault.Clock
	backends lanternfeed.Backends
	callers  fault.Zones
	counters *Counters

	input     *gob.Decoder
	condition atomic.Pointer[Condition]

	outputMu sync.Mutex
	output   *gob.Encoder
}

// pipes returns the node's links to the lab.
func pipes() (io.Reader, io.Writer, error) {
	if sidecar := os.Getenv(sidecarVar); sidecar != "" {
		conn, err := net.Dial("unix", sidecar)
		return conn, conn, err
	}
	// A goroutine that blocks in a read keeps its processor until the runtime notices,
	// up to 20 ms later. Each new condition would freeze a one-core node for that long.
	err := syscall.SetNonblock(syscall.Stdin, true)
	return os.NewFile(uintptr(syscall.Stdin), "conditions"), proc.Output, err
}

func run(rival Rival) error {
	in, out, err := pipes()
	if err != nil {
		return err
	}
	n := &node{input: gob.NewDecoder(in), output: gob.NewEncoder(out)}
	if err := n.input.Decode(&n.Spec); err != nil {
		return fmt.Errorf("only the lab starts nodes: %w", err)
	}
	s, err := scenario.Parse([]byte(n.Scenario))
	if err != nil {
		return err
	}
	if n.fleet, err = s.Size(n.Shape, n.Seed); err != nil {
		return err
	}
	n.backends = feed.Backends(s)
	n.network = fault.NewNetwork(n.Seed+uint64(os.Getpid()), n.PossibleRules)
	if err := n.followPauses(); err != nil {
		return err
	}
	n.readCondition()
	reserveFiles()
	if n.HasNeighbor && !n.Timed {
		proc.LowerPriority()
	}
	if n.ProfileDir != "" {
		go n.profile()
	}
	go n.sample()
	switch n.Role {
	case Host:
		return n.runHost(rival)
	case Copy:
		n.report(Report{CopyPID: os.Getpid()})
		return n.runHost(Rival{})
	case Twin:
		return n.runTwin()
	case Clients:
		return n.runClients(rival.Client)
	case Gateway:
		return n.runGateway(rival)
	case Proxy:
		return n.runProxy()
	case Neighbor:
		return n.runNeighbor()
	case Generator:
		return n.runGenerator()
	default:
		return n.runServer()
	}
}

// readCondition waits for the next condition and applies what all roles share.
// The input ends only when the lab has gone, and then so does the process.
func (n *node) readCondition() {
	c := new(Condition)
	if n.input.Decode(c) != nil {
		os.Exit(1)
	}
	n.network.SetRules(c.Rules)
	n.clock.SetOffset(c.ClockOffset)
	n.condition.Store(c)
}

// follow calls apply with the present condition, and then from another goroutine
// with each new one. The context ends when the node is asked to leave.
func (n *node) follow(apply func(was, now *Condition)) context.Context {
	ctx, leave := context.WithCancel(context.Background())
	apply(&Condition{}, n.condition.Load())
	go func() {
		for {
			was := n.condition.Load()
			if was.Leave {
				leave()
			}
			n.readCondition()
			apply(was, n.condition.Load())
		}
	}()
	return ctx
}

func (n *node) report(r Report) {
	n.outputMu.Lock()
	defer n.outputMu.Unlock()
	if err := n.output.Encode(&r); err != nil {
		panic(err) // A run with rows missing would be misjudged.
	}
}

// now is the time from the run's start, or zero while that is unknown.
func (n *node) now() time.Duration {
	if start := n.condition.Load().Start; start != 0 {
		return mono.Now().Sub(start)
	}
	return 0
}

// transport is how the link end with that name reaches others.
func (n *node) transport(self string, zone int) transport.Config {
	distance := n.distance(zone)
	distance.Callers = &n.callers
	return distance.Apply(transport.Config{Insecure: n.Insecure, Wrap: n.network.Wrap(self)})
}

// ListenOn is what to listen on in order to be reached at addr. A machine's name
// may mean loopback to itself, so between machines that is every interface.
func (s *Setup) ListenOn(addr string) string {
	host, port, _ := net.SplitHostPort(addr)
	if !s.Insecure || net.ParseIP(host).IsLoopback() {
		return addr
	}
	return net.JoinHostPort("", port)
}

// CellName is what Ebb calls a cell. A fleet of one cell has no name, and nor have cells that Ebb forms.
func (s *Setup) CellName(fleet *scenario.Fleet, cell int) string {
	if len(fleet.Cells) == 1 || s.FormCells || fleet.Scenario.Fleet.Cells == scenario.Formed {
		return ""
	}
	return strconv.Itoa(cell)
}

// ClientEnd is a client's name in a fault.Rule.
func ClientEnd(client int) string { return "client-" + strconv.Itoa(client) }

func (n *node) sample() {
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for range time.Tick(sampleEvery) {
		metrics.Read(heap)
		live := heap[0].Value.Uint64()
		live -= min(live, ballastBytes())
		sample := &raw.NodeSample{At: n.now(), Node: n.Name, HeapBytes: live, Goroutines: runtime.NumGoroutine()}
		if n.Role == Copy {
			sample.CPU = owncpu.Used()
		}
		n.report(Report{Sample: sample})
	}
}
