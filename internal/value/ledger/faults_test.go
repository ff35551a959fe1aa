package ledger

import (
	"context"
	"errors"
	"maps"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/bubble"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/quorum"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// requireEverywhere checks each node's records and counts, and that all nodes estimate alike.
func (c *cluster) requireEverywhere(want recordSet) {
	c.t.Helper()
	var outcomes uint64
	for _, r := range want {
		if r.HasOutcome {
			outcomes++
		}
	}
	for i, h := range c.hosts {
		if got := c.read(i); !maps.Equal(got, want) {
			c.t.Errorf("node %d has %d records, which are not the %d that were acknowledged", i, len(got), len(want))
		}
		if info := h.node.Info(); info.Assignments != uint64(len(want)) || info.Outcomes != outcomes {
			c.t.Errorf("node %d counts %v, want %d assignments and %d outcomes", i, info, len(want), outcomes)
		}
		for _, zero := range []bool{false, true} {
			if !proto.Equal(h.node.machine.estimator(zero).Estimates(), c.hosts[0].node.machine.estimator(zero).Estimates()) {
				c.t.Errorf("nodes %d and 0 estimate differently", i)
			}
		}
	}
}

func TestAcknowledgedRecordsSurviveFaultsUnderLoadAndCountOnce(t *testing.T) {
	slowtest.Sweep(t)
	bubble.Test(t, func(t *testing.T) {
		c, ctx := newCluster(t, 3), patient(t)
		sources := []*source{newSource(1), newSource(2), newSource(3)}
		var batches atomic.Int64
		var stop atomic.Bool
		var load errgroup.Group
		for _, s := range sources {
			load.Go(func() error {
				for !stop.Load() && wait.Sleep(ctx, 10*time.Millisecond) {
					if err := send(ctx, c.client, s.entries(40, time.Now())); err != nil {
						return err
					}
					batches.Add(1)
				}
				return nil
			})
		}
		defer stop.Store(true)
		progress := func() {
			target := batches.Load() + 30
			eventually(t, "more records are acknowledged", func() bool { return batches.Load() >= target })
		}

		for _, follower := range []int{0, 1} {
			for _, disk := range []string{"synced", "empty", "old"} {
				victim := (c.leader() + follower) % 3
				old := c.hosts[victim].image()
				progress()
				c.powerOff(victim)
				switch disk {
				case "empty":
					c.hosts[victim].disk = vfs.NewCrashableMem()
				case "old":
					c.hosts[victim].disk = old
				}
				progress()
				c.start(victim)
				c.awaitVoters()
			}
			c.powerOff(c.all()...)
			c.start(c.all()...)
			progress()
			c.awaitVoters()
		}

		if stop.Store(true); load.Wait() != nil {
			t.Fatal(load.Wait())
		}
		want := recordSet{}
		for _, s := range sources {
			maps.Copy(want, s.want)
		}
		c.requireEverywhere(want)
	})
}

func TestANodeThatIsBehindCatchesUpBeforeItAnswers(t *testing.T) {
	slowtest.Sweep(t)
	bubble.Test(t, func(t *testing.T) {
		c, s := newCluster(t, 3), newSource(1)
		c.awaitVoters()
		behind := (c.leader() + 1) % 3
		c.powerOff(behind)
		c.send(s.entries(2000, time.Now()))
		c.start(behind)
		if got := c.read(behind); !maps.Equal(got, s.want) {
			t.Errorf("it answered with %d records of %d", len(got), len(s.want))
		}
	})
}

func TestAMinorityAcknowledgesNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, s := newCluster(t, 3), newSource(1)
		stored := s.entries(5, time.Now())
		c.send(stored)
		leader := c.leader()
		c.powerOff((leader+1)%3, (leader+2)%3)
		ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
		defer cancel()
		if statuses, err := c.client.Append(ctx, s.entries(5, time.Now())); err == nil {
			t.Errorf("one node of three answered %v", statuses)
		}
	})
}

func TestANearlyFullLedgerRefusesAndRecovers(t *testing.T) {
	slowtest.Sweep(t)
	bubble.Test(t, func(t *testing.T) {
		c, s, ctx := newCluster(t, 3), newSource(1), patient(t)
		old := s.entries(500, time.Now().Add(-time.Hour))
		c.send(old)
		for _, fullOnes := range [][]int{{0}, {0, 1}, {1, 2}} { // The leader until it hands over, the leader with a follower, then both followers.
			leader := c.leader()
			for _, i := range fullOnes {
				c.hosts[(leader+i)%3].full.Store(true)
			}
			var refusal error
			eventually(t, "records are refused", func() bool {
				if len(fullOnes) == 1 && c.leader() != leader { // It handed over before it was asked, so its heir takes its part.
					c.hosts[leader].full.Store(false)
					eventually(t, "it has room again", func() bool { return !c.hosts[leader].node.disk.own.Load().full })
					leader = c.leader()
					c.hosts[leader].full.Store(true)
				}
				_, refusal = c.client.Append(ctx, old[:1])
				return refusal != nil
			})
			if !errors.Is(refusal, ledgerclient.ErrFull) || !strings.Contains(refusal.Error(), "ebb ledger prune") {
				t.Fatalf("refused with %v", refusal)
			}
			// What an operator needs to make room still works.
			c.requireEverywhere(s.want)
			must(c.client.Prune(ctx, time.Now().Add(-2*time.Hour), func(uint64) {}))

			for _, h := range c.hosts {
				h.full.Store(false)
			}
			fresh := s.entries(10, time.Now())
			eventually(t, "records are taken again", func() bool { return send(ctx, c.client, fresh) == nil })
		}
		c.requireEverywhere(s.want)
	})
}

func TestFullNodesAreCountedByTheRosterAndNotByTheFlags(t *testing.T) {
	slowtest.Sweep(t)
	bubble.Test(t, func(t *testing.T) {
		c, ctx := newCluster(t, 3), patient(t)
		c.awaitVoters()
		gone, stays := (c.leader()+1)%3, (c.leader()+2)%3
		c.addHost()
		c.start(3)
		if err := (quorum.Admin{Group: "ledger", Addrs: c.addrs}).Replace(ctx, c.addrs[gone], c.addrs[3]); err != nil {
			t.Fatal(err)
		}
		c.powerOff(gone)
		c.hosts[stays].full.Store(true)
		c.hosts[3].full.Store(true)
		entry := newSource(1).entries(1, time.Now())
		eventually(t, "records are refused", func() bool {
			_, err := c.client.Append(ctx, entry)
			return errors.Is(err, ledgerclient.ErrFull)
		})
	})
}

func TestALeaderThatAloneIsShortOfRoomHandsOver(t *testing.T) {
	slowtest.Sweep(t)
	bubble.Test(t, func(t *testing.T) {
		c, s := newCluster(t, 3), newSource(1)
		c.awaitVoters()
		c.powerOff((c.leader() + 1) % 3)
		c.hosts[c.leader()].full.Store(true)
		entries := s.entries(10, time.Now())
		eventually(t, "records are taken", func() bool { return send(patient(t), c.client, entries) == nil })
	})
}

func TestRecordsDoNotUseUpTheReserveOfANodeThatTheMajorityNeeds(t *testing.T) {
	slowtest.Sweep(t)
	bubble.Test(t, func(t *testing.T) {
		c, ctx := newCluster(t, 3, func(cfg *Config) { cfg.maxBallast, cfg.ReserveBytes = 100<<20, 50<<30-1 }), patient(t)
		c.awaitVoters()
		c.powerOff((c.leader() + 1) % 3)
		c.hosts[(c.leader()+2)%3].full.Store(true)
		entry := newSource(1).entries(1, time.Now())
		eventually(t, "records are refused", func() bool {
			_, err := c.client.Append(ctx, entry)
			return errors.Is(err, ledgerclient.ErrFull)
		})
		must(c.client.Prune(ctx, time.Unix(1, 0), func(uint64) {}))
	})
}

func TestAPruneWaitsForAReaderOfAFullDiskAndOtherReadsDoNot(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, s, ctx := newCluster(t, 1), newSource(1), patient(t)
		c.send(s.entries(10, time.Now()))
		node := service{Node: c.hosts[0].node}
		c.hosts[0].full.Store(true)
		node.scans.Add(1)
		if _, err := node.Prune(ctx, &ebbv1.PruneRequest{Before: 1}); err == nil || !strings.Contains(err.Error(), "is reading it") {
			t.Errorf("beside a reader: %v", err)
		}
		c.requireEverywhere(s.want)
		node.scans.Add(-1)
		must(c.client.Prune(ctx, time.Unix(1, 0), func(uint64) {}))
	})
}
