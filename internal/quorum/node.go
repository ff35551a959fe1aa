package quorum

import (
	"context"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/grpc"
)

// Node is one member of a group. Its methods are safe for concurrent use.
type Node struct{}

// Open starts a node and returns without waiting for its group.
func Open(cfg Config) (*Node, error) { return &Node{}, nil }

// Register serves the nodes' peers and admins on s. Call it once per server, with every node that shares it.
func Register(s grpc.ServiceRegistrar, nodes ...*Node) {}

// Propose returns Apply's result once a majority has synced data and this node, the leader, has applied it.
func (n *Node) Propose(ctx context.Context, data []byte) ([]byte, error) { return nil, ErrNotLeader }

// Leadership returns the present view, and a channel that is closed when it changes.
func (n *Node) Leadership() (Leadership, <-chan struct{}) { return Leadership{}, nil }

// ConfirmLeader returns the term once a majority has confirmed, after the call began, that this node leads. It touches no disk.
func (n *Node) ConfirmLeader(ctx context.Context) (term uint64, err error) { return 0, ErrNotLeader }

// CatchUp returns, on any node, once it has applied everything acknowledged before the call.
func (n *Node) CatchUp(ctx context.Context) error { return ErrNotReady }

// View calls read with a consistent snapshot of the database. read must return soon after its context ends.
func (n *Node) View(ctx context.Context, read func(context.Context, pebble.Reader) error) error {
	return ErrNotReady
}

// Status describes this node.
func (n *Node) Status() Member { return Member{} }

// Close hands leadership over if it can, and stops the node.
func (n *Node) Close() error { return nil }
