package server_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/base/bubble"
	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/control/lease"
	"github.com/lanternfeed/ebb/internal/ops/server"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/value/token"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

var plain transport.Config

func issue(s *token.Signer) string {
	return s.Issue(token.Assignment{Issued: time.Now().Unix(), Plan: "deep", Probability: 0.5, SampleRate: 1}, "user")
}

func TestGateComesAndGoes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := pilot(t, plain)
		other := start(t, server.Config{Relay: true, Controllers: []string{s.Addr()}})
		g, c := startGate(t, plain, "ranker", s.RelayAddr()), startClient(t, plain, other.RelayAddr())
		await(t, "the gate works and is in use", func() bool { return g.working() && c.uses(g) })
		if grant := g.held(); !grant.Opportunistic || grant.Expires.Sub(mono.Now()) > lease.Max {
			t.Errorf("the grant is %+v", grant)
		}
		for _, step := range []struct {
			what string
			do   func()
			used bool
		}{
			{"a notice", func() { g.Notice(true) }, false},
			{"its withdrawal", func() { g.Notice(false) }, true},
			{"a closed connection", g.Close, false},
		} {
			step.do()
			await(t, "the client hears of "+step.what, func() bool { return c.uses(g) == step.used })
		}
	})
}

func TestRecordsAreAcknowledgedOnlyByTheLedger(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx := within(t)
		ledger := start(t, server.Config{Ledger: true, Bootstrap: true})
		s := start(t, server.Config{Controller: true, Relay: true, Bootstrap: true, Ledgers: []string{ledger.Addr()}})
		c := startClient(t, plain, s.RelayAddr())
		await(t, "the client has the key", func() bool { return c.Signer() != nil })

		first := issue(c.Signer())
		c.Assigned(issue(c.Signer()))
		if err := errors.Join(c.Record(ctx, first, 1), c.Record(ctx, first, 2)); err != nil {
			t.Fatal(err)
		}
		await(t, "another cluster's token is refused, and tried until its caller gives up", func() bool {
			brief, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
			defer cancel()
			err := c.Record(brief, issue(token.NewSigner([]byte("another key"))), 1)
			if !errors.Is(err, context.DeadlineExceeded) {
				t.Fatalf("it got the final answer %v", err)
			}
			return strings.Contains(err.Error(), token.ErrForeign.Error())
		})
		altered := []byte(first)
		altered[5] = map[bool]byte{true: 'B', false: 'A'}[altered[5] == 'A']
		if err := c.Record(ctx, string(altered), 1); !errors.Is(err, token.ErrForged) {
			t.Errorf("a forged token: %v", err)
		}
		if err := c.Record(ctx, "nonsense", 1); !errors.Is(err, token.ErrMalformed) {
			t.Errorf("a malformed token: %v", err)
		}
		await(t, "the ledger has both assignments", func() bool { return ledger.Stats().Ledger.GetAssignments() == 2 })

		ledger.Close()
		brief, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
		defer cancel()
		second := issue(c.Signer())
		if err := c.Record(brief, second, 1); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("with the ledger down: %v", err)
		}
		done := make(chan error, 1)
		go func() { done <- c.Record(ctx, second, 1) }()
		ledger.restart(t)
		if err := <-done; err != nil || ledger.Stats().Ledger.GetOutcomes() != 2 {
			t.Errorf("after its return: %v, and %v", err, ledger.Stats().Ledger)
		}
	})
}

func TestABacklogArrivesWholeAfterAnOutage(t *testing.T) {
	slowtest.Sweep(t)
	bubble.Test(t, func(t *testing.T) {
		const kept, abandoned = 300, 100
		ctx := within(t)
		ledger := start(t, server.Config{Ledger: true, Bootstrap: true})
		s := start(t, server.Config{Controller: true, Relay: true, Bootstrap: true, Ledgers: []string{ledger.Addr()}})
		c := startClient(t, plain, s.RelayAddr())
		await(t, "the client has the key", func() bool { return c.Signer() != nil })

		ledger.Close()
		impatient, giveUp := context.WithCancel(ctx)
		defer giveUp()
		var callers sync.WaitGroup
		record := func(ctx context.Context, want error) {
			tok := issue(c.Signer())
			callers.Go(func() {
				if err := c.Record(ctx, tok, 1); !errors.Is(err, want) {
					t.Errorf("Record: %v, want %v", err, want)
				}
			})
		}
		for range kept {
			record(ctx, nil)
		}
		for range abandoned {
			record(impatient, context.Canceled)
		}
		await(t, "every call waits", func() bool { return c.Stats().Pending == kept+abandoned })
		s.Close()
		time.Sleep(time.Second)
		s.restart(t) // Every call is now overdue, and so is sent again in turns.
		giveUp()
		ledger.restart(t)
		callers.Wait()
		if n := ledger.Stats().Ledger.GetOutcomes(); n < kept || n > kept+abandoned || c.Stats().Pending != 0 {
			t.Errorf("the ledger has %d outcomes, and the client %+v", n, c.Stats())
		}
	})
}

func TestConfigurationHistory(t *testing.T) {
	slowtest.Sweep(t)
	bubble.Test(t, func(t *testing.T) {
		ctx, s := within(t), pilot(t, plain)
		op, g := dial(t, plain, s.Addr()), startGate(t, plain, "serving", s.RelayAddr())
		slice := func(want float64) {
			t.Helper()
			await(t, fmt.Sprint("the only relay holds the whole cap of ", want), func() bool { return must(op.Status(ctx))(t).GetGranted()["candidates"] == want })
		}
		slice(1000)
		if _, err := op.Rollback(ctx, by, 0); status.Code(err) != codes.NotFound {
			t.Errorf("a rollback of the first configuration: %v", err)
		}
		if _, err := op.Apply(ctx, by, []byte("pools: {}\ncapz: 1\n")); status.Code(err) != codes.InvalidArgument || !strings.Contains(err.Error(), "line 2") {
			t.Errorf("a bad configuration: %v", err)
		}
		if _, err := op.Limit(ctx, by, 1.5); status.Code(err) != codes.InvalidArgument {
			t.Errorf("a bad limit: %v", err)
		}
		if _, err := op.Explain(ctx, "nope"); status.Code(err) != codes.NotFound {
			t.Errorf("an unknown plan: %v", err)
		}
		must(op.Apply(ctx, by, []byte(strings.Replace(testConfig, "1000/s", "400/s", 1))))(t)
		slice(400)
		must(op.Limit(ctx, by, 0.2))(t)
		await(t, "the gate has the limit", func() bool { return g.held().Share <= 0.2 })
		if back := must(op.Rollback(ctx, by, 0))(t); back.GetChange().GetRestored() != 1 || back.GetControls().GetLimit() != 0.2 {
			t.Errorf("the rollback gave %v", back)
		}

		s.Close()
		s.cfg.InitialConfig = []byte("pools: {}")
		s.restart(t)
		if got := must(op.Config(ctx, 0))(t); string(got.GetConfig()) != testConfig {
			t.Errorf("after a restart the configuration is %v", got)
		}
		var kinds []string
		for _, change := range must(op.History(ctx, 0, 0))(t) {
			kinds = append(kinds, fmt.Sprint(change.GetNumber(), " ", change.GetKind(), " ", change.GetWhy()))
		}
		want := []string{"4 CHANGE_KIND_ROLLBACK a test", "3 CHANGE_KIND_LIMIT a test", "2 CHANGE_KIND_CONFIG a test", "1 CHANGE_KIND_CONFIG first configuration"}
		if page := must(op.History(ctx, 4, 1))(t); !slices.Equal(kinds, want) || len(page) != 1 || page[0].GetNumber() != 3 {
			t.Errorf("the history is %q, and its second page %v", kinds, page)
		}
	})
}

func TestRepeatedChangeTakesEffectOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx, s := within(t), pilot(t, plain)
		op := dial(t, plain, s.Addr())
		must(op.Status(ctx))(t)
		conn := must(plain.GRPCClient(s.Addr()))(t)
		defer conn.Close()
		stop := &ebbv1.ChangeRequest{Id: 7, Kind: ebbv1.ChangeKind_CHANGE_KIND_STOP}
		must(ebbv1.NewAdminClient(conn).Change(ctx, stop, grpc.WaitForReady(true)))(t)
		must(op.Resume(ctx, by))(t)
		must(ebbv1.NewAdminClient(conn).Change(ctx, stop))(t)
		if controls := must(op.Status(ctx))(t).GetControls(); controls.GetStop() != nil || controls.GetLastChange() != 3 {
			t.Errorf("controls are %v", controls)
		}
	})
}

// TestFailuresUnderLoad takes down a relay and then each leader, while records
// flow and an operator stops extra work.
func TestFailuresUnderLoad(t *testing.T) {
	slowtest.Sweep(t)
	bubble.Test(t, func(t *testing.T) {
		ctx, addrs := within(t), freeAddrs(t, 3)
		var servers, relays []*node
		var relayAddrs []string
		for _, addr := range addrs {
			servers = append(servers, start(t, server.Config{
				Controller: true, Ledger: true, Listen: addr, Controllers: addrs, Ledgers: addrs, InitialConfig: []byte(testConfig),
			}))
		}
		for range 2 {
			if err := server.Bootstrap(ctx, plain, addrs, addrs); err != nil {
				t.Fatal(err)
			}
			relays = append(relays, start(t, server.Config{Relay: true, Controllers: addrs, Ledgers: addrs}))
			relayAddrs = append(relayAddrs, relays[len(relays)-1].RelayAddr())
		}
		op := dial(t, plain, addrs...)
		g, c := startGate(t, plain, "serving", relayAddrs...), startClient(t, plain, relayAddrs...)
		await(t, "the gate works and is in use", func() bool { return g.working() && c.uses(g) && c.Signer() != nil })

		var acknowledged sync.Map
		var enough atomic.Bool
		var load sync.WaitGroup
		defer load.Wait()
		defer enough.Store(true)
		for range 8 {
			load.Go(func() {
				for !enough.Load() {
					tok := issue(c.Signer())
					if err := c.Record(ctx, tok, 1); err != nil {
						t.Error(err)
						return
					}
					a, _ := token.Parse(tok)
					acknowledged.Store(a.ID, true)
				}
			})
		}
		renewed := func() {
			t.Helper()
			since := mono.Now()
			await(t, "leases are renewed", func() bool { return g.Stats().Renewed > since && c.Stats().Renewed > since })
		}
		for _, r := range relays {
			r.Close()
			renewed()
			r.restart(t)
		}
		if c.lost("serving") > 0 {
			t.Error("the loss of a relay made its gate look dead")
		}

		must(op.Stop(ctx, by))(t)
		if must(op.AwaitStop(ctx, nil))(t); g.working() {
			t.Error("the stop was confirmed with the gate still working")
		}
		await(t, "the client has stopped", func() bool { return c.reason() == choose.Stopped })
		must(op.Apply(ctx, by, []byte(testConfig)))(t)
		before := must(op.Status(ctx))(t)
		old := servers[slices.Index(addrs, before.GetLeader())]
		old.Close()
		if after := must(op.Status(ctx))(t); after.GetEpoch() <= before.GetEpoch() || after.GetControls().GetStop().GetWhy() != by.Why {
			t.Errorf("after the failover: %v", after)
		}
		if renewed(); g.working() {
			t.Error("the stop did not survive the failover")
		}
		old.restart(t)
		must(op.Resume(ctx, by))(t)
		await(t, "work resumes", g.working)

		enough.Store(true)
		load.Wait()
		reader := must(ledgerclient.New(ledgerclient.Config{Addrs: addrs}))(t)
		defer reader.Close()
		for _, addr := range addrs {
			copies := map[token.ID]int{}
			await(t, "a ledger node can be read", func() bool {
				clear(copies)
				return reader.Records(ctx, addr, func(r *ledgerclient.Record) error { copies[r.ID]++; return nil }) == nil
			})
			for id := range acknowledged.Range {
				if n := copies[id.(token.ID)]; n != 1 {
					t.Fatalf("%s has %d copies of acknowledged record %v", addr, n, id)
				}
			}
		}
	})
}

func TestLedgerNodePointsOperatorsToTheController(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, server.Config{Controller: true, Bootstrap: true})
		l := start(t, server.Config{Ledger: true, Controllers: []string{c.Addr()}})
		if got := must(dial(t, plain, l.Addr()).Status(within(t)))(t); got.GetLeader() != c.Addr() {
			t.Errorf("status is %v", got)
		}
	})
}

func TestBadConfigStartsNothing(t *testing.T) {
	t.Parallel()
	for want, cfg := range map[string]server.Config{
		"at least one role":      {},
		"data folder":            {Ledger: true},
		"controllers' addresses": {Relay: true},
		"listed twice":           {Relay: true, Controllers: []string{"a:1", "a:1"}},
		"missing port":           {Relay: true, Controllers: []string{"a"}},
		"line 1":                 {Controller: true, DataDir: t.TempDir(), InitialConfig: []byte("capz: 1")},
		"not among":              {Controller: true, DataDir: t.TempDir(), Controllers: []string{"127.0.0.1:1"}},
	} {
		if _, err := server.Start(cfg); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}

func TestRelaysFollowAControllerThatTheyWereNotGiven(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx, nodes := within(t), startThree(t, server.Config{Controller: true, InitialConfig: []byte(testConfig)})
		r := start(t, server.Config{Relay: true, Controllers: []string{nodes[0].Addr()}})
		g := startGate(t, plain, "ranker", r.RelayAddr())
		await(t, "the gate works", g.working)
		nodes[0].Close()
		must(dial(t, plain, nodes[1].Addr()).Limit(ctx, by, 0.01))(t)
		await(t, "the gate hears from the new node", func() bool { return g.working() && g.held().Share <= 0.01 })
	})
}

func TestRollbacksAtOnceEachGoAStepBack(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const steps = 8
		ctx, s := within(t), pilot(t, plain)
		op := dial(t, plain, s.Addr())
		for i := range steps {
			must(op.Apply(ctx, by, fmt.Appendf(nil, "caps: {c: %d/s}", i)))(t)
		}
		var operators errgroup.Group
		for range steps {
			operators.Go(func() error { _, err := op.Rollback(ctx, by, 0); return err })
		}
		if err, got := operators.Wait(), must(op.Config(ctx, 0))(t); err != nil || string(got.GetConfig()) != testConfig {
			t.Errorf("ended at %v: %v", got, err)
		}
	})
}

func TestARollbackNeverReturnsToWhatWasRolledBack(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx, s := within(t), pilot(t, plain)
		op := dial(t, plain, s.Addr())
		for _, text := range []string{"# bad", "# fixed", "# bad"} {
			must(op.Apply(ctx, by, []byte(text)))(t)
		}
		for _, want := range []string{"# fixed", testConfig} {
			must(op.Rollback(ctx, by, 0))(t)
			if got := must(op.Config(ctx, 0))(t).GetConfig(); string(got) != want {
				t.Errorf("went back to %q, want %q", got, want)
			}
		}
	})
}

func TestStatusCountsTheSilenceOfALedgerThatNeverAnswered(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := start(t, server.Config{Controller: true, Bootstrap: true, Ledgers: freeAddrs(t, 1)})
		if got := must(dial(t, plain, s.Addr()).Status(within(t)))(t); got.GetEstimatesAgeS() <= 0 {
			t.Errorf("status is %v", got)
		}
	})
}

func TestGoingForwardAgainRollsNothingBack(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx, s := within(t), pilot(t, plain)
		op := dial(t, plain, s.Addr())
		must(op.Apply(ctx, by, []byte("# good")))(t)
		must(op.Apply(ctx, by, []byte("# new")))(t)
		for _, to := range []uint64{0, 3, 0} {
			must(op.Rollback(ctx, by, to))(t)
		}
		if got := must(op.Config(ctx, 0))(t).GetConfig(); string(got) != "# good" {
			t.Errorf("went back to %q", got)
		}
	})
}

func TestAFirstConfigurationWithASlipIsNotAppliedAndStopsNoServer(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := start(t, server.Config{Controller: true, Bootstrap: true, InitialConfig: []byte(testConfig + "segments:\n")})
		if _, err := dial(t, plain, s.Addr()).Config(within(t), 0); status.Code(err) != codes.NotFound {
			t.Errorf("got %v", err)
		}
	})
}
