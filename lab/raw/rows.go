package raw

import (
	"time"

	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lab/trace"
)

// The words of Request.Status and Request.Label.
const (
	OK       = "ok"
	Baseline = "baseline"
	Enhanced = "enhanced"
)

// Request is one scheduled request and its reply. A scheduled request with no
// row counts as a missing reply.
type Request struct {
	ID        uint64
	Client    int
	User      uint64
	Segment   string
	Scheduled time.Duration
	// Latency runs from Scheduled to the complete reply, or to the failure.
	Latency time.Duration
	// Status is OK or the error.
	Status string
	// Label is Baseline or Enhanced, and may be empty after a failure.
	Label string
	// Plan is the one attempted, delivered or not.
	Plan scenario.Plan
	// TrueValue is the value delivered. The checker works it out for itself.
	TrueValue float64
	// Digest is the ranking's. Simulated runs rank nothing and leave it 0.
	Digest uint64
	// Reason is the SDK's account of the reply.
	Reason string
	// Parts counts the parts of extra work in an enhanced reply, and LastPart is
	// how long after Scheduled the last of them arrived.
	Parts    int
	LastPart time.Duration
	// SendLag is how long after Scheduled the load generator sent the request, and
	// PickupLag how much longer the client took to begin it.
	SendLag, PickupLag time.Duration
	// Paused is set if PickupLag may be due to a pause that the scenario gave the client.
	Paused bool
	// Diverted is the number of the client that served it, less Client. It is 0 unless that one was away.
	Diverted int
	// Zone is that of the client that served it, and empty in a scenario without zones.
	Zone string
	// Hosts are those that baseline used. It may be left empty if they were all the trace's first choices.
	Hosts Hosts
}

// NewRequest starts the row of a successful reply to r.
func NewRequest(s *scenario.Scenario, r *trace.Request) Request {
	return Request{ID: r.ID, Client: r.Client, User: r.User, Segment: s.Segments[r.Segment].Name, Scheduled: r.At, Status: OK, Label: Baseline}
}

// Requests is the table of Request.
var Requests = &Table[Request]{name: "requests", columns: []column[Request]{
	unsigned("id", func(r *Request) *uint64 { return &r.ID }),
	integer("client", func(r *Request) *int { return &r.Client }),
	unsigned("user", func(r *Request) *uint64 { return &r.User }),
	text("segment", func(r *Request) *string { return &r.Segment }),
	micros("scheduled_us", func(r *Request) *time.Duration { return &r.Scheduled }),
	micros("latency_us", func(r *Request) *time.Duration { return &r.Latency }),
	text("status", func(r *Request) *string { return &r.Status }),
	text("label", func(r *Request) *string { return &r.Label }),
	named("plan", scenario.ParsePlan, func(r *Request) *scenario.Plan { return &r.Plan }),
	decimal("true_value", func(r *Request) *float64 { return &r.TrueValue }),
	unsigned("digest", func(r *Request) *uint64 { return &r.Digest }),
	text("reason", func(r *Request) *string { return &r.Reason }),
	integer("parts", func(r *Request) *int { return &r.Parts }),
	micros("last_part_us", func(r *Request) *time.Duration { return &r.LastPart }),
	micros("send_lag_us", func(r *Request) *time.Duration { return &r.SendLag }),
	micros("pickup_lag_us", func(r *Request) *time.Duration { return &r.PickupLag }),
	optional(integer("diverted", func(r *Request) *int { return &r.Diverted })),
	optional(text("zone", func(r *Request) *string { return &r.Zone })),
	optional(named("hosts", parseHosts, func(r *Request) *Hosts { return &r.Hosts })),
	optional(flag("paused", func(r *Request) *bool { return &r.Paused })),
}}

// Work is one piece of extra work as the worker saw it, finished or not.
type Work struct {
	Request uint64
	Host    int
	Plan    scenario.Plan
	Stage   scenario.Stage
	Start   time.Duration
	// CPU is how long it held a core.
	CPU time.Duration
	// Candidates is how many extra candidates it generated. Only those of
	// StageUpstream count against the cap.
	Candidates int
	// Part counts from 1, and is 0 if it is not known. Rows of one request, plan, stage and part are copies.
	Part int
	// Aborted is set if it was stopped before its end.
	Aborted bool
}

// Works is the table of Work.
var Works = &Table[Work]{name: "work", columns: []column[Work]{
	unsigned("request", func(w *Work) *uint64 { return &w.Request }),
	integer("host", func(w *Work) *int { return &w.Host }),
	named("plan", scenario.ParsePlan, func(w *Work) *scenario.Plan { return &w.Plan }),
	named("stage", scenario.ParseStage, func(w *Work) *scenario.Stage { return &w.Stage }),
	micros("start_us", func(w *Work) *time.Duration { return &w.Start }),
	micros("cpu_us", func(w *Work) *time.Duration { return &w.CPU }),
	integer("candidates", func(w *Work) *int { return &w.Candidates }),
	optional(integer("part", func(w *Work) *int { return &w.Part })),
	optional(flag("aborted", func(w *Work) *bool { return &w.Aborted })),
}}

// Firing is the moment at which an occurrence really began or ended on one node.
// A reclaim begins with its notice, and ends when the new process is started.
type Firing struct {
	// Event and Round are the occurrence's Index and Round.
	Event, Round int
	Ends         bool
	// Node is the kind of node and a number, such as "controller-1".
	Node string
	// Host is the node's index in the fleet, or -1 if it is not a host.
	Host int
	At   time.Duration
}

// Firings is the table of Firing. An occurrence with no row is taken to have
// happened as scheduled.
var Firings = &Table[Firing]{name: "events", columns: []column[Firing]{
	integer("event", func(f *Firing) *int { return &f.Event }),
	integer("round", func(f *Firing) *int { return &f.Round }),
	flag("ends", func(f *Firing) *bool { return &f.Ends }),
	text("node", func(f *Firing) *string { return &f.Node }),
	integer("host", func(f *Firing) *int { return &f.Host }),
	micros("at_us", func(f *Firing) *time.Duration { return &f.At }),
}}

// GateChange is a client starting or stopping to use a host's gate. Only
// replicas' rows are needed, from the first time that each is usable.
type GateChange struct {
	Client, Host int
	Usable       bool
	At           time.Duration
}

// GateChanges is the table of GateChange.
var GateChanges = &Table[GateChange]{name: "gates", columns: []column[GateChange]{
	integer("client", func(g *GateChange) *int { return &g.Client }),
	integer("host", func(g *GateChange) *int { return &g.Host }),
	flag("usable", func(g *GateChange) *bool { return &g.Usable }),
	micros("at_us", func(g *GateChange) *time.Duration { return &g.At }),
}}

// RecordID is the id of the assignment that a token names.
type RecordID struct{ Source, Seq uint64 }

// Record is one call that recorded an outcome. A duplicate outcome is a second
// row with the same ID.
type Record struct {
	ID      RecordID
	Request uint64
	Outcome float64
	Sent    time.Duration
	// Done is when the call returned, and Status is OK if it was acknowledged.
	Done   time.Duration
	Status string
}

// Records is the table of Record.
var Records = &Table[Record]{name: "records", columns: []column[Record]{
	unsigned("source", func(r *Record) *uint64 { return &r.ID.Source }),
	unsigned("seq", func(r *Record) *uint64 { return &r.ID.Seq }),
	unsigned("request", func(r *Record) *uint64 { return &r.Request }),
	decimal("outcome", func(r *Record) *float64 { return &r.Outcome }),
	micros("sent_us", func(r *Record) *time.Duration { return &r.Sent }),
	micros("done_us", func(r *Record) *time.Duration { return &r.Done }),
	text("status", func(r *Record) *string { return &r.Status }),
}}

// ReadBack is one outcome that one ledger node held after the run.
type ReadBack struct {
	// Node counts from 0 up to Run.LedgerNodes.
	Node    int
	ID      RecordID
	Outcome float64
}

// ReadBacks is the table of ReadBack.
var ReadBacks = &Table[ReadBack]{name: "readback", columns: []column[ReadBack]{
	integer("node", func(r *ReadBack) *int { return &r.Node }),
	unsigned("source", func(r *ReadBack) *uint64 { return &r.ID.Source }),
	unsigned("seq", func(r *ReadBack) *uint64 { return &r.ID.Seq }),
	decimal("outcome", func(r *ReadBack) *float64 { return &r.Outcome }),
}}

// Resource is the controller's view of one resource, taken about once a second.
type Resource struct {
	At   time.Duration
	Name string
	// Baseline and Extra are the shares of its cores in use.
	Baseline, Extra float64
	Price           float64
}

// Resources is the table of Resource.
var Resources = &Table[Resource]{name: "resources", columns: []column[Resource]{
	micros("at_us", func(r *Resource) *time.Duration { return &r.At }),
	text("resource", func(r *Resource) *string { return &r.Name }),
	decimal("baseline_use", func(r *Resource) *float64 { return &r.Baseline }),
	decimal("extra_use", func(r *Resource) *float64 { return &r.Extra }),
	decimal("price", func(r *Resource) *float64 { return &r.Price }),
}}

// NodeSample is one process's footprint at one time.
type NodeSample struct {
	At   time.Duration
	Node string
	// CPU is all that the process has used so far.
	CPU                     time.Duration
	HeapBytes, RSSBytes     uint64
	Goroutines, Connections int
}

// NodeSamples is the table of NodeSample.
var NodeSamples = &Table[NodeSample]{name: "nodes", columns: []column[NodeSample]{
	micros("at_us", func(n *NodeSample) *time.Duration { return &n.At }),
	text("node", func(n *NodeSample) *string { return &n.Node }),
	micros("cpu_us", func(n *NodeSample) *time.Duration { return &n.CPU }),
	unsigned("heap_bytes", func(n *NodeSample) *uint64 { return &n.HeapBytes }),
	unsigned("rss_bytes", func(n *NodeSample) *uint64 { return &n.RSSBytes }),
	integer("goroutines", func(n *NodeSample) *int { return &n.Goroutines }),
	integer("connections", func(n *NodeSample) *int { return &n.Connections }),
}}

// TrafficStep is how long a Traffic row covers.
const TrafficStep = 2 * time.Second

// Traffic is the frames that one client sent and received in the TrafficStep from a time.
type Traffic struct {
	From             time.Duration
	Client, Messages int
}

// Traffics is the table of Traffic.
var Traffics = &Table[Traffic]{name: "traffic", optional: true, columns: []column[Traffic]{
	micros("from_us", func(t *Traffic) *time.Duration { return &t.From }),
	integer("client", func(t *Traffic) *int { return &t.Client }),
	integer("messages", func(t *Traffic) *int { return &t.Messages }),
}}

// RoundTrip is how long a host took to answer a client's call that asks for no work.
type RoundTrip struct{ At, Took time.Duration }

// RoundTrips is the table of RoundTrip.
var RoundTrips = &Table[RoundTrip]{name: "roundtrips", optional: true, columns: []column[RoundTrip]{
	micros("at_us", func(r *RoundTrip) *time.Duration { return &r.At }),
	micros("took_us", func(r *RoundTrip) *time.Duration { return &r.Took }),
}}

// Held is a request whose baseline was done, in a client that an event kills. It is written before the
// reply, which may never come. Both times count from the scheduled send.
type Held struct {
	ID                   uint64
	BaselineDone, Cutoff time.Duration
}

// Helds is the table of Held.
var Helds = &Table[Held]{name: "held", optional: true, columns: []column[Held]{
	unsigned("id", func(h *Held) *uint64 { return &h.ID }),
	micros("baseline_done_us", func(h *Held) *time.Duration { return &h.BaselineDone }),
	micros("cutoff_us", func(h *Held) *time.Duration { return &h.Cutoff }),
}}
