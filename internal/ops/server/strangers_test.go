package server_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternfeed/ebb/internal/base/bubble"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/ops/admin"
	"github.com/lanternfeed/ebb/internal/ops/server"
	"github.com/lanternfeed/ebb/internal/wire/identity"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

// told waits until n knows its cluster, and returns the settings of a process that is given the id.
func told(t *testing.T, n *node) transport.Config {
	await(t, "the server has its id", func() bool {
		return n.ID().Controller.Known() == n.cfg.Controller && n.ID().Ledger.Known() == n.cfg.Ledger
	})
	return transport.Config{Cluster: n.ID().String()}
}

func TestAnotherClusterAtAnAddressInTheFlagsGetsNoRecordStopOrGate(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx, retired := within(t), freeAddrs(t, 1)[0]
		alone := server.Config{Controller: true, Ledger: true, Bootstrap: true, InitialConfig: []byte(testConfig)}
		own := start(t, alone)
		flags := []string{own.Addr(), retired}
		r := start(t, server.Config{Relay: true, Transport: told(t, own), Controllers: flags, Ledgers: flags})
		g, c, op := startGate(t, plain, "ranker", r.RelayAddr()), startClient(t, plain, r.RelayAddr()), dial(t, told(t, own), flags...)
		await(t, "the cluster works", func() bool { return g.working() && c.Signer() != nil })
		if err := c.Record(ctx, issue(c.Signer()), 1); err != nil {
			t.Fatal(err)
		}
		must(op.Status(ctx))(t)

		alone.Listen = retired
		other := start(t, alone)
		await(t, "the other cluster leads", func() bool { return other.Stats().Leader && other.Stats().Ledger.GetLeader() })
		own.Close()
		brief, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		recorded := make(chan error)
		go func() { recorded <- c.Record(brief, issue(c.Signer()), 1) }()
		if _, err := op.Stop(brief, by); err == nil {
			t.Error("the other cluster was stopped")
		}
		if err := <-recorded; err == nil || other.Stats().Ledger.GetRows() > 0 {
			t.Errorf("Record returned %v, and the other ledger has %v", err, other.Stats().Ledger)
		}
		if got := must(dial(t, plain, retired).Status(ctx))(t); got.GetRelays() > 0 {
			t.Error("the relay asked the other cluster for leases")
		}
	})
}

func TestANodeWithAnotherClustersFolderNamesNoneOfItsNodes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := pilot(t, plain)
		await(t, "it leads", func() bool { return n.Stats().Leader && n.Stats().Ledger.GetLeader() })
		home := n.Addr()
		n.Close()
		n.cfg.Listen, n.cfg.Bootstrap = freeAddrs(t, 1)[0], false
		n.restart(t)
		await(t, "it has read its folder", func() bool {
			members := n.Stats().Members
			return members[admin.ControllerGroup].Term > 0 && members[admin.LedgerGroup].Term > 0
		})
		if where := must(dial(t, plain, n.Addr()).Locate(within(t)))(t); slices.Contains(slices.Concat(where.GetControllers(), where.GetLedgers()), home) {
			t.Errorf("it names %v", where)
		}
	})
}

func TestAnIdleServerLearnsTheLedgersOtherNodes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		addrs := startThree(t, server.Config{Ledger: true})[0].cfg.Ledgers
		idle := start(t, server.Config{Relay: true, Controllers: freeAddrs(t, 1), Ledgers: addrs[:1]})
		await(t, "it knows the second node", func() bool { return slices.Contains(idle.Ledger().Addrs(), addrs[1]) })
	})
}

func TestCommandsAreSentToTheLedgersVotersFirst(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ledger := start(t, server.Config{Ledger: true, Bootstrap: true})
		await(t, "the ledger leads", func() bool { return ledger.Stats().Ledger.GetLeader() })
		op := dial(t, plain, start(t, server.Config{Controller: true, Transport: told(t, ledger), Ledgers: append(freeAddrs(t, 1), ledger.Addr())}).Addr())
		await(t, "the retired address comes last", func() bool { return must(op.Locate(within(t)))(t).GetLedgers()[0] == ledger.Addr() })
	})
}

func TestAnotherClustersLedgerNodeDoesNotNameTheLedgerToCommands(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		own, other := pilot(t, plain), start(t, server.Config{Ledger: true, Bootstrap: true})
		await(t, "both lead", func() bool { return own.Stats().Leader && other.Stats().Ledger.GetLeader() })
		if got := must(dial(t, told(t, own), other.Addr(), own.Addr()).Locate(within(t)))(t).GetLedgers(); !slices.Equal(got, []string{own.Addr()}) {
			t.Errorf("the ledger is said to be at %v", got)
		}
	})
}

func TestACommandThatIsGivenOnlyLedgerNodesStopsNoStranger(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		controller := start(t, server.Config{Controller: true, Bootstrap: true})
		nodes := startThree(t, server.Config{Ledger: true, Controllers: []string{controller.Addr()}})
		nodes[0].Close()
		other := start(t, server.Config{Controller: true, Ledger: true, Bootstrap: true, Listen: nodes[0].Addr()})
		await(t, "the other cluster leads", func() bool { return other.Stats().Leader })
		must(dial(t, plain, nodes[0].cfg.Ledgers...).Stop(within(t), by))(t)
		for n, want := range map[*node]bool{controller: true, other: false} {
			if got := must(dial(t, plain, n.Addr()).Status(within(t)))(t).GetControls(); (got.GetStop() != nil) != want {
				t.Errorf("the controls at %s are %v", n.Addr(), got)
			}
		}
	})
}

func TestACommandWithNoIDDoesNotChooseBetweenClusters(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		a, b := pilot(t, plain), pilot(t, plain)
		ids := []string{told(t, a).Cluster, told(t, b).Cluster}
		await(t, "it names both", func() bool {
			brief, cancel := context.WithTimeout(within(t), 200*time.Millisecond)
			defer cancel()
			_, err := dial(t, plain, a.Addr(), b.Addr()).Stop(brief, by)
			if err == nil {
				t.Fatal("one was stopped")
			}
			return errors.Is(err, identity.ErrAmbiguous) && strings.Contains(err.Error(), ids[0]) && strings.Contains(err.Error(), ids[1])
		})
	})
}

func TestEveryServiceRefusesACallForAnotherCluster(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := pilot(t, plain)
		conn := must(told(t, n).GRPCClient(n.Addr()))(t)
		defer conn.Close()
		forController := identity.Address(within(t), identity.Controller, identity.NewGroup(1))
		forLedger := identity.Address(within(t), identity.Ledger, identity.Group{Name: n.ID().Ledger.Name, Size: 3})
		_, change := ebbv1.NewAdminClient(conn).Change(forController, &ebbv1.ChangeRequest{Id: 1, Kind: ebbv1.ChangeKind_CHANGE_KIND_STOP})
		_, attach := must(ebbv1.NewControlClient(conn).Attach(forController))(t).Recv()
		_, appended := ebbv1.NewLedgerClient(conn).Append(forLedger, &ebbv1.AppendRequest{})
		_, pruned := ebbv1.NewLedgerClient(conn).Prune(forLedger, &ebbv1.PruneRequest{})
		for i, err := range []error{change, attach, appended, pruned} {
			if err == nil || !strings.Contains(err.Error(), identity.ErrStranger.Error()) {
				t.Errorf("call %d: %v", i, err)
			}
		}
	})
}

func TestAGateWorksOnlyWhileItIsClearWhichClusterItIsIn(t *testing.T) {
	slowtest.Sweep(t)
	bubble.Test(t, func(t *testing.T) {
		own, other := pilot(t, plain), pilot(t, plain)
		stated, _ := told(t, own), told(t, other)
		other.Close()
		relays := []string{own.RelayAddr(), other.RelayAddr()}
		silent, stating := startGate(t, plain, "ranker", relays...), startGate(t, stated, "ranker", relays...)
		await(t, "both work", func() bool { return silent.working() && stating.working() })

		own.Close()
		other.restart(t)
		await(t, "a gate of the other cluster works", startGate(t, plain, "ranker", other.RelayAddr()).working)
		await(t, "their leases run out, and the other cluster renews neither", func() bool { return !silent.working() && !stating.working() })
		own.restart(t)
		if await(t, "the gate that states its id works again", stating.working); silent.working() {
			t.Error("a gate works while its relays name different clusters")
		}
		other.Close()
		await(t, "it works again once the other cluster has gone", silent.working)
	})
}

func TestACallerStaysWithOneOfTwoCopiesOfASingleNode(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		first := pilot(t, plain)
		stated, second := told(t, first), &node{cfg: first.cfg}
		first.Close()
		second.cfg.FS, second.cfg.Listen, second.cfg.Relay = vfs.NewMem(), freeAddrs(t, 1)[0], false
		must(vfs.Clone(first.cfg.FS, second.cfg.FS, "data", "data"))(t)
		first.restart(t)
		op := dial(t, stated, first.Addr(), second.cfg.Listen)
		must(op.Status(within(t)))(t)
		second.restart(t)
		defer second.Close()
		await(t, "neither unseats the other", func() bool { return first.Stats().Leader && second.Stats().Leader })
		first.Close()
		brief, cancel := context.WithTimeout(within(t), 300*time.Millisecond)
		defer cancel()
		if _, err := op.Stop(brief, by); err == nil {
			t.Error("the copy was stopped")
		}
	})
}

func TestAMemberWithStaleFlagsAndNoIDCallsTheClusterOfItsFolder(t *testing.T) {
	slowtest.Sweep(t)
	bubble.Test(t, func(t *testing.T) {
		n, other := startThree(t, server.Config{Controller: true, Ledger: true})[0], pilot(t, plain)
		want := n.ID()
		n.Close()
		n.cfg.Controllers = []string{other.Addr(), n.Addr(), freeAddrs(t, 1)[0]}
		n.cfg.Ledgers = n.cfg.Controllers
		n.restart(t)
		ledger, controller := must(n.Ledger().Leader(within(t)))(t), must(n.Controllers().Status(within(t)))(t).GetLeader()
		if ledger == other.Addr() || controller == other.Addr() || n.ID() != want {
			t.Errorf("it follows %s and %s, in the cluster %v", ledger, controller, n.ID())
		}
	})
}

func TestWithNoIDAnotherClustersLedgerAtTheLedgersAddressTakesNoRecord(t *testing.T) {
	t.Parallel()
	for name, startOther := range map[string]func(*testing.T) *node{
		"beside its controller": func(t *testing.T) *node { return pilot(t, plain) },
		"apart": func(t *testing.T) *node {
			controller := start(t, server.Config{Controller: true, Bootstrap: true})
			return start(t, server.Config{Ledger: true, Bootstrap: true, Controllers: []string{controller.Addr()}})
		},
	} {
		bubble.Run(t, name, func(t *testing.T) {
			other := startOther(t)
			await(t, "the other ledger leads", func() bool { return other.ID().Controller.Known() && other.Stats().Ledger.GetLeader() })
			own := start(t, server.Config{Controller: true, Relay: true, Bootstrap: true, Ledgers: []string{other.Addr()}})
			c := startClient(t, plain, own.RelayAddr())
			await(t, "the client has the key", func() bool { return c.Signer() != nil })
			await(t, "the record is turned away as a stranger's", func() bool {
				brief, cancel := context.WithTimeout(t.Context(), 4*time.Second)
				defer cancel()
				err := c.Record(brief, issue(c.Signer()), 1)
				if err == nil || other.Stats().Ledger.GetRows() > 0 {
					t.Fatalf("Record returned %v, and the other ledger has %v", err, other.Stats().Ledger)
				}
				return strings.Contains(err.Error(), identity.ErrStranger.Error())
			})
		})
	}
}
