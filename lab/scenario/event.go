package scenario

// Kind names what an event does.
type Kind string

// The kinds of event.
const (
	Reclaim     Kind = "reclaim"
	FalseNotice Kind = "false_notice"
	Stall       Kind = "stall"
	Slow        Kind = "slow"
	Misreply    Kind = "misreply"
	Hot         Kind = "hot"
	Cost        Kind = "cost"
	Budget      Kind = "budget"
	Network     Kind = "network"
	Partition   Kind = "partition"
	Crash       Kind = "crash"
	Clock       Kind = "clock"
	Disk        Kind = "disk"
	Neighbor    Kind = "neighbor"
	Other       Kind = "other"
	Steal       Kind = "steal"
)

// How is the manner of a reclaim, a misreply or a crash.
type How string

// The manners: two of Reclaim, two of Misreply and five of Crash.
const (
	Reset        How = "reset"
	Silent       How = "silent"
	InstantError How = "instant_error"
	Truncated    How = "truncated"
	Kill         How = "kill"
	PowerLoss    How = "power_loss"
	EmptyDisk    How = "empty_disk"
	OldDisk      How = "old_disk"
	Graceful     How = "graceful"
)

// Role is a target in the control plane. Which instance is the leader, a
// follower or the one relay is decided when the event fires.
type Role string

// The roles. In a partition, Controller stands for the relays too. Every relay can
// dispatch, so Dispatcher stands for them all, and OneDispatcher for one that a cell uses.
const (
	Controller         Role = "controller"
	ControllerLeader   Role = "controller_leader"
	Relay              Role = "relay"
	OneRelay           Role = "one_relay"
	Dispatcher         Role = "dispatcher"
	OneDispatcher      Role = "one_dispatcher"
	ValueStore         Role = "value_store"
	ValueStoreLeader   Role = "value_store_leader"
	ValueStoreFollower Role = "value_store_follower"
)

var roles = []Role{Controller, ControllerLeader, Relay, OneRelay, Dispatcher, OneDispatcher, ValueStore, ValueStoreLeader, ValueStoreFollower}

// IsLedger reports whether r names ledger nodes.
func (r Role) IsLedger() bool {
	return r == ValueStore || r == ValueStoreLeader || r == ValueStoreFollower
}

// DeliverLate is the Event.OnHeal that releases what a partition held.
const DeliverLate = "deliver_late"

// Event is one entry of a scenario's events, as written. Timeline resolves its
// times and targets. Only the fields of its Kind are set.
type Event struct {
	ID      string   `yaml:"id"`
	Kind    Kind     `yaml:"kind"`
	AtS     Seconds  `yaml:"at_s"`
	After   string   `yaml:"after"`
	DelayS  Seconds  `yaml:"delay_s"`
	ForS    Seconds  `yaml:"for_s"`
	UntilS  Seconds  `yaml:"until_s"`
	Repeat  *Repeat  `yaml:"repeat"`
	Trigger *Trigger `yaml:"trigger"`
	Target  []string `yaml:"target"`
	// Pick, if not zero, is how many of the target each occurrence takes: a count, or
	// under 1 a fraction. With Rolling, none is taken twice until all have been.
	Pick    float64 `yaml:"pick"`
	Rolling bool    `yaml:"rolling"`

	// How is Reset for a reclaim and Kill for a crash unless the file says otherwise.
	How      How    `yaml:"how"`
	NoticeMs Millis `yaml:"notice_ms"`
	SpreadMs Millis `yaml:"spread_ms"`
	Cold     *Cold  `yaml:"cold"`

	Speed       float64 `yaml:"speed"`
	RampS       Seconds `yaml:"ramp_s"`
	Probability float64 `yaml:"probability"`
	Share       float64 `yaml:"share"`

	// Plans is every extra plan unless the file lists some.
	Plans    []Plan  `yaml:"plans"`
	Resource Stage   `yaml:"resource"`
	Factor   float64 `yaml:"factor"`

	DelayMs  Millis  `yaml:"delay_ms"`
	JitterMs Millis  `yaml:"jitter_ms"`
	Loss     float64 `yaml:"loss"`

	From     []string `yaml:"from"`
	To       []string `yaml:"to"`
	BothWays bool     `yaml:"both_ways"`
	OnHeal   string   `yaml:"on_heal"`

	StepS   Seconds `yaml:"step_s"`
	FsyncMs Millis  `yaml:"fsync_ms"`
	Full    bool    `yaml:"full"`

	// FailoverS is how long a crashed zone's requests take to move to the other zones.
	FailoverS Seconds `yaml:"failover_s"`

	// Name is the other service that fails with Probability, or waits Slow times as long.
	// Slow is 1 unless the file says otherwise.
	Name string  `yaml:"name"`
	Slow float64 `yaml:"slow"`

	Theft `yaml:",inline"`
}

// Repeat makes an event occur Times times in all. Each occurrence after the
// first is moved by up to JitterS either way.
type Repeat struct {
	EveryS  Seconds `yaml:"every_s"`
	Times   int     `yaml:"times"`
	JitterS Seconds `yaml:"jitter_s"`
}

// Trigger starts an event before its AtS when attempts rise. See Watch.
type Trigger struct {
	When  string  `yaml:"when"`
	By    float64 `yaml:"by"`
	FromS Seconds `yaml:"from_s"`
}

// Cold is the speed of a host for a while after it returns from a reclaim.
type Cold struct {
	Speed float64 `yaml:"speed"`
	ForS  Seconds `yaml:"for_s"`
}

// Stops reports whether events of this kind stop their targets from working.
func (k Kind) Stops() bool { return k == Reclaim || k == Stall || k == Crash }
