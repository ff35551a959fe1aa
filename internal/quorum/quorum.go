// Package quorum replicates a state machine over a Raft group of one, three or
// five nodes, and keeps what it acknowledged when a minority of disks come back
// empty or old. docs/replication.md states the rules and what they cost.
//
// A [Node] owns a folder with the Raft log and a pebble database. The owner's
// [StateMachine] turns each committed proposal into writes to that database.
// [Admin] creates, inspects and repairs a group from outside.
package quorum

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternfeed/ebb/internal/wire/identity"
	"github.com/lanternfeed/ebb/transport"
)

// MaxProposal is the largest proposal in bytes. It keeps every message under
// gRPC's default limit of 4 MiB.
const MaxProposal = 2 << 20

// Timing, in ticks. A follower calls an election after 300 to 580 ms of silence.
const (
	defaultTick    = 20 * time.Millisecond
	heartbeatTicks = 3
	electionTicks  = 15
	// retryTicks separates attempts at a read, a roster change, a snapshot or a failed disk.
	retryTicks = 10
	// stallTicks is how long a leader waits for its own disk before it hands over.
	stallTicks = 100
	// hungTicks is how long a follower's sync may take before it ceases to count as one.
	hungTicks = 500
	// scanTicks is the least time between two scans of the database for damage.
	scanTicks = 3000
)

// Config describes one node.
type Config struct {
	// Group names the Raft group, such as "ledger". It is stored in Dir and
	// checked on every message.
	Group string
	// ID is the group that the node belongs to. It refuses any other's folder, calls and nodes.
	// If it is zero, the node goes by its folder, and an empty one joins a group among Peers that has a seat for it.
	ID identity.Group
	// Seated, if set, is told the node's group whenever its folder turns out to have a seat there.
	Seated func(identity.Group)
	// Dir is the node's own folder, created if missing.
	Dir string
	// FS holds Dir. Nil means the real file system.
	FS vfs.FS
	// Addr is where the others reach the gRPC server given to [Register],
	// spelled exactly as in their Peers.
	Addr string
	// Peers lists the whole group, Addr included. It says who founds the group
	// and where an empty node looks for it; after that the group's own roster
	// counts. Empty means a group of one.
	Peers []string
	// Transport dials the other nodes.
	Transport transport.Config
	// StateMachine applies what the group commits.
	StateMachine StateMachine
	// Tune, if set, adjusts the database's options (memtable and cache sizes,
	// compression, filters, a merger) each time it is opened. The node then sets
	// FS, Logger, EventListener, DisableWAL and the write-stall limits itself.
	Tune func(*pebble.Options)
	// WrittenOnce, if set, names keys that have one value for life, and that Load gets only where it
	// knows them to exist. A database that is damaged there can then load with the help of a peer's.
	WrittenOnce func(key []byte) bool
	// Unchanged, if set, returns in order some ranges of keys that the proposals, which follow a database's position, leave as they are there.
	// That database can then mend those in a later one.
	Unchanged func(db pebble.Reader, eachProposal func(visit func([]byte)) error) ([]pebble.KeyRange, error)
	// Expendable lists keys that one node can do without, in an order in which they can go. A node whose
	// disk stays too full to open its folder deletes them by itself.
	Expendable []pebble.KeyRange
	// SalvagesRepeats says that the reader of a damaged folder can be given proposals that its database has already applied.
	SalvagesRepeats bool
	// RetainBytes is how much log is kept for nodes that fall behind. A node
	// further behind gets a snapshot. Zero means 128 MiB, or 1/128 of a disk under 16 GiB.
	RetainBytes int64
	// Logger defaults to slog.Default().
	Logger *slog.Logger

	tick time.Duration // tests shorten it
}

func (c Config) withDefaults() (Config, error) {
	if len(c.Peers) == 0 {
		c.Peers = []string{c.Addr}
	}
	c.Peers = slices.Sorted(slices.Values(c.Peers))
	switch {
	case c.Group == "" || c.Dir == "" || c.Addr == "" || c.StateMachine == nil:
		return c, errors.New("quorum: Group, Dir, Addr and StateMachine are required")
	case !slices.Contains(c.Peers, c.Addr):
		return c, fmt.Errorf("%s: this node's address %s is not among its peers %v", c.Group, c.Addr, c.Peers)
	case len(slices.Compact(slices.Clone(c.Peers))) < len(c.Peers):
		return c, fmt.Errorf("%s: an address is listed twice in %v", c.Group, c.Peers)
	case len(c.Peers) > maxSeats:
		return c, fmt.Errorf("%s: %d peers, but a group has at most %d", c.Group, len(c.Peers), maxSeats)
	}
	c.FS = cmp.Or(c.FS, vfs.Default)
	c.Logger = cmp.Or(c.Logger, slog.Default()).With("group", c.Group)
	c.tick = cmp.Or(c.tick, defaultTick)
	return c, nil
}

// usualRetention keeps the log within a quarter of the disk, even while it is held for a node that is catching up.
func (c *Config) usualRetention() int64 {
	const most = 128 << 20
	if usage, err := c.FS.GetDiskUsage(c.Dir); err == nil && usage.TotalBytes > 0 {
		return int64(min(most, usage.TotalBytes/(4*holdFactor)))
	}
	return most
}

// StateMachine is the replicated logic. Its methods are never called
// concurrently, and must not call the Node. Keys that start with a zero byte
// belong to this package.
type StateMachine interface {
	// Load discards whatever the state machine holds in memory and reads it
	// afresh from db. It is called before the first Apply, after a snapshot has
	// replaced the database, and after a disk failure. The database may be older
	// than before: the missing proposals are then applied again.
	Load(db pebble.Reader) error
	// Apply carries out one committed proposal, the same way on every node. db
	// shows all earlier proposals but not this one's writes. Writes go into batch,
	// which the node commits atomically with its own position in the log. result
	// goes to the caller of Propose. data must not be changed, and db must not be
	// kept.
	//
	// Refuse a bad proposal through result. An error means that the disk failed:
	// the node closes, reopens, calls Load and tries again.
	Apply(db pebble.Reader, batch *pebble.Batch, data []byte) (result []byte, err error)
}

// Leadership is what one node knows about who leads.
type Leadership struct {
	// Term is the Raft term. At most one node ever leads in a term.
	Term uint64
	// Leader is the leader's address, or empty if none is known.
	Leader string
	// IsSelf says that this node leads and has applied everything that earlier
	// leaders committed.
	IsSelf bool
}

var (
	// ErrNotLeader means that nothing was done. [Node.Leadership] says whom to ask.
	ErrNotLeader = errors.New("this node does not lead its group")
	// ErrUncertain means that leadership ended with a proposal under way. It may
	// or may not take effect, so retry only what is idempotent.
	ErrUncertain = errors.New("leadership ended before the proposal was confirmed")
	// ErrNotReady means that the node has not caught up since it started.
	ErrNotReady = errors.New("this node has not caught up with its group")
	// ErrDisk wraps the cause while the node's disk is full or failing. A proposal
	// that was under way may or may not take effect.
	ErrDisk = errors.New("this node's disk is failing")
	// ErrTooLarge means that a proposal is over MaxProposal.
	ErrTooLarge = errors.New("proposal is too large")
	// ErrRetired means that nothing was done, since the group takes no writes any more.
	ErrRetired = errors.New("this cluster is retired")
	// ErrClosed is returned after Close.
	ErrClosed = errors.New("this node is closed")
)
