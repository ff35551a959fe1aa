package server_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/ops/admin"
	"github.com/lanternfeed/ebb/internal/ops/server"
	"github.com/lanternfeed/ebb/internal/quorum"
)

func TestAnotherClusterAtAnAddressInTheFlagsGetsNoRecordStopOrGate(t *testing.T) {
	t.Parallel()
	ctx, retired := within(t), freeAddrs(t, 1)[0]
	alone := server.Config{Controller: true, Ledger: true, Bootstrap: true, InitialConfig: []byte(testConfig)}
	own := start(t, alone)
	flags := []string{own.Addr(), retired}
	r := start(t, server.Config{Relay: true, Controllers: flags, Ledgers: flags})
	g, c, op := startGate(t, plain, "ranker", r.RelayAddr()), startClient(t, plain, r.RelayAddr()), dial(t, plain, flags...)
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
}

func TestANodeWithAnotherClustersFolderNamesNoneOfItsNodes(t *testing.T) {
	t.Parallel()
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
}

func TestAnIdleServerLearnsTheLedgersOtherNodes(t *testing.T) {
	t.Parallel()
	first, second := start(t, server.Config{Ledger: true, Bootstrap: true}), freeAddrs(t, 1)[0]
	addrs := []string{first.Addr(), second}
	start(t, server.Config{Ledger: true, Listen: second, Ledgers: addrs})
	if err := (quorum.Admin{Group: admin.LedgerGroup, Addrs: addrs}).Replace(within(t), "", second); err != nil {
		t.Fatal(err)
	}
	idle := start(t, server.Config{Relay: true, Controllers: freeAddrs(t, 1), Ledgers: addrs[:1]})
	await(t, "it knows the second node", func() bool { return slices.Contains(idle.Ledger().Addrs(), second) })
}

func TestCommandsAreSentToTheLedgersVotersFirst(t *testing.T) {
	t.Parallel()
	ledger := start(t, server.Config{Ledger: true, Bootstrap: true})
	await(t, "the ledger leads", func() bool { return ledger.Stats().Ledger.GetLeader() })
	op := dial(t, plain, start(t, server.Config{Controller: true, Ledgers: append(freeAddrs(t, 1), ledger.Addr())}).Addr())
	await(t, "the retired address comes last", func() bool { return must(op.Locate(within(t)))(t).GetLedgers()[0] == ledger.Addr() })
}

func TestAnotherClustersLedgerNodeDoesNotNameTheLedgerToCommands(t *testing.T) {
	t.Parallel()
	own, other := pilot(t, plain), start(t, server.Config{Ledger: true, Bootstrap: true})
	await(t, "both lead", func() bool { return own.Stats().Leader && other.Stats().Ledger.GetLeader() })
	if got := must(dial(t, plain, other.Addr(), own.Addr()).Locate(within(t)))(t).GetLedgers(); !slices.Equal(got, []string{own.Addr()}) {
		t.Errorf("the ledger is said to be at %v", got)
	}
}

func TestACommandThatIsGivenNoControllerGoesByMostOfItsAddresses(t *testing.T) {
	t.Parallel()
	own, other := freeAddrs(t, 2), start(t, server.Config{Ledger: true})
	for _, addr := range own {
		start(t, server.Config{Ledger: true, Listen: addr, Ledgers: own})
	}
	if got := must(dial(t, plain, other.Addr(), own[0], own[1]).Locate(within(t)))(t).GetLedgers(); !slices.Equal(got, own) {
		t.Errorf("the ledger is said to be at %v", got)
	}
}
