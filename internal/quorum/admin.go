package quorum

import (
	"context"

	"github.com/lanternfeed/ebb/transport"
)

// Member describes one node, for people.
type Member struct {
	Addr string `json:"addr"`
	ID   string `json:"id,omitempty"`
	// State is leader, follower, learner, starting, joining, empty, removed, disk_failed, foreign or unreachable.
	State   string   `json:"state"`
	Term    uint64   `json:"term"`
	Last    uint64   `json:"last_index"`
	Applied uint64   `json:"applied_index"`
	Awaits  []string `json:"awaits,omitempty"`
	Detail  string   `json:"detail,omitempty"`
}

// Admin operates on a group from outside.
type Admin struct {
	Group     string
	Addrs     []string
	Transport transport.Config
}

// Bootstrap creates the group unless it exists, retrying until ctx ends.
func (a Admin) Bootstrap(ctx context.Context) (created bool, err error) { return false, ErrNotReady }

// Members asks every node of the group about itself.
func (a Admin) Members(ctx context.Context) ([]Member, error) { return nil, ErrNotReady }

// Replace gives oldAddr's seat to newAddr. An empty oldAddr adds a seat; an empty newAddr removes one.
func (a Admin) Replace(ctx context.Context, oldAddr, newAddr string) error { return ErrNotReady }

// Override tells the node at addr to stop waiting for nodes that it has not heard from.
func (a Admin) Override(ctx context.Context, addr string) error { return ErrNotReady }

// Rebuild makes the node at addr the only voter, after a majority of disks are lost.
func (a Admin) Rebuild(ctx context.Context, addr string) error { return ErrNotReady }
