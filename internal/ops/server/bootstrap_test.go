package server_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternfeed/ebb/internal/ops/admin"
	"github.com/lanternfeed/ebb/internal/ops/server"
	"github.com/lanternfeed/ebb/internal/quorum"
	"github.com/lanternfeed/ebb/transport"
)

func TestAWipedMemberThatStillHasBootstrapRejoinsItsGroup(t *testing.T) {
	t.Parallel()
	addrs := freeAddrs(t, 3)
	var nodes []*node
	for _, addr := range addrs {
		nodes = append(nodes, start(t, server.Config{Ledger: true, Listen: addr, Ledgers: addrs}))
	}
	must(0, server.Bootstrap(within(t), transport.Config{}, nil, addrs))(t)
	whole := func() bool {
		states := map[string]int{}
		for _, m := range must(quorum.Admin{Group: admin.LedgerGroup, Addrs: addrs}.Members(within(t)))(t) {
			states[m.State]++
		}
		if states["foreign"] > 0 {
			t.Fatal("a second group was founded")
		}
		return states["leader"] == 1 && states["follower"] == 2
	}
	await(t, "the group is whole", whole)
	wiped := nodes[0]
	must(0, wiped.Close())(t)
	wiped.cfg.FS, wiped.cfg.Ledgers, wiped.cfg.Bootstrap, wiped.cfg.NewAddress = vfs.NewMem(), nil, true, false
	wiped.restart(t)
	await(t, "the group is whole again", whole)
}
