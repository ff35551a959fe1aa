package ledger

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternfeed/ebb/internal/base/bubble"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// onSmallDisk returns a ledger of one node with a small reserve.
func onSmallDisk(t *testing.T) (*cluster, *smallDisk) {
	disk := &smallDisk{MemFS: vfs.NewMem(), size: 64 << 20}
	return newCluster(t, 1, func(cfg *Config) { cfg.Quorum.FS, cfg.layout.blockRows, cfg.ReserveBytes = disk, 2000, smallReserve }), disk
}

const smallReserve, lightHours = 2 << 20, 160

// sendLightDays records some days whose tallies are about as large as their records, and as smallReserve.
func (c *cluster) sendLightDays() {
	s := newSource(1)
	for hour := range lightHours {
		must(c.client.Append(patient(c.t), s.entries(200, time.Now().Add(time.Duration(hour-lightHours-2)*time.Hour))))
	}
}

func (n *Node) allTallied() bool {
	_, tallied, _ := n.machine.thinnedAndTallied()
	return tallied == n.machine.meta.Load().Blocks
}

func (n *Node) keptBytes(t *testing.T) (size uint64) {
	must(0, n.group.View(patient(t), func(_ context.Context, db pebble.Reader) error {
		return eachHead(db, tableKeptHeads, func(h tallyHead) { size += h.Size })
	}))
	return size
}

// leave has others take all but so much of the disk.
func (d *smallDisk) leave(free uint64) { d.others.Add(d.free() - free) }

func TestTalliesGiveWayToRecordsAndComeBackWithRoom(t *testing.T) {
	slowtest.Sweep(t)
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.sendHistory()
		want := c.scanReport()
		for _, full := range []bool{false, true, false} {
			for _, h := range c.hosts {
				h.full.Store(full)
			}
			for i, h := range c.hosts {
				eventually(t, "the tallies follow the room", func() bool {
					_, tallied, _ := h.node.machine.thinnedAndTallied()
					return full && tallied == 0 || !full && h.node.allTallied()
				})
				c.requireReport(i, want)
			}
		}
	})
}

func TestTalliesStopWellAboveTheReserve(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const free = 200 << 20 // Of a fillableDisk that is full.
		c := newCluster(t, 1, func(cfg *Config) { cfg.ReserveBytes = free * 2 / 3 })
		c.hosts[0].full.Store(true)
		c.send(newSource(1).entries(400, time.Now()))
		node := service{Node: c.hosts[0].node}
		if _, _, err := node.tallyRound(patient(t), hourly, node.machine.meta.Load().Blocks); !errors.Is(err, errNoRoom) || node.allTallied() {
			t.Errorf("tallying returned %v", err)
		}
	})
}

func TestAPruneThatKeepsTalliesWorksOnAFullDisk(t *testing.T) {
	slowtest.Sweep(t)
	bubble.Test(t, func(t *testing.T) {
		c, disk := onSmallDisk(t)
		node := c.hosts[0].node
		c.sendLightDays()
		eventually(t, "all is tallied", node.allTallied)
		missing := ledgerclient.Missing{"": unknown}
		want := must(c.client.Report(patient(t), ledgerclient.Query{}, missing))
		c.pruneAndSettle(2 * lightHours * time.Hour)
		disk.leave(smallReserve)
		rows := node.Info().Rows
		_, _, err := c.client.PruneAs(patient(t), ledgerclient.Pruning{Before: time.Now().Add(-time.Hour), KeepTallies: true}, func(uint64) {
			if kept := node.keptBytes(t); node.Info().Rows == rows && kept > smallReserve/2 {
				t.Fatalf("the prune has kept %d KiB of tallies, and deleted no record", kept>>10)
			}
		})
		if state := node.Group().Status(); err != nil || state.State != "leader" || node.Info().Rows > 0 {
			t.Fatalf("the prune returned %v, and left %d rows on a node that is %+v", err, node.Info().Rows, state)
		}
		got := must(c.client.Report(patient(t), ledgerclient.Query{}, missing))
		for i, plan := range want.Outcomes[0].Plans {
			if kept := got.Outcomes[0].Plans[i]; kept.Treated != plan.Treated || kept.Untreated != plan.Untreated {
				t.Errorf("kept %+v of %+v", kept, plan)
			}
		}
	})
}

func TestABackupByVersion03HasTheKeptTallies(t *testing.T) {
	b := bareWith(t, experiment(1, 200))
	b.keep(t)
	var pieces, stated uint64
	must(0, (&scanner{db: b.db, store: must(loadStore(b.db, b.layout)), request: &ebbv1.ScanRequest{}, send: func(part *ebbv1.ScanPart) error {
		if stated = part.GetEnd().GetTallyPieces(); part.GetTally() != nil {
			pieces++
		}
		return nil
	}}).run(t.Context()))
	if pieces == 0 || stated != pieces {
		t.Errorf("it has %d pieces of tallies, and says %d", pieces, stated)
	}
}

func TestANodeThatTalliesHaveLeftNoByteComesBack(t *testing.T) {
	slowtest.Sweep(t)
	bubble.Test(t, func(t *testing.T) {
		c, disk := onSmallDisk(t)
		c.sendLightDays()
		eventually(t, "all is tallied", c.hosts[0].node.allTallied)
		want := c.read(0)
		c.powerOff(0)
		must(0, disk.Remove("ledger/"+ballastFile))
		disk.leave(0)
		c.start(0)
		eventually(t, "it leads again", func() bool { return c.hosts[0].node.leadership().IsSelf })
		c.requireEverywhere(want)
	})
}

func TestAStepOfKeepingSumsUpOnlyAFewBlocks(t *testing.T) {
	const hours = 3 * keepStepBlocks
	b := bareWith(t)
	for hour := range int64(hours) {
		a := token.Assignment{ID: token.ID{Source: 1, Seq: uint64(hour + 1)}, Issued: historyStart + hour*hourSeconds, SampleRate: 1}
		b.add([]uplift.Record{{Assignment: a}})
		b.apply(commandClose.with(0, nil)) // It seals a block.
	}
	var kept int
	for next, last := int64(0), hourOf(historyStart)+hours; next < last; {
		finals, reached, err := keepSome(t.Context(), b.db, b.layout, next, last, keepStepBytes)
		if err != nil || reached <= next || len(finals) > keepStepBlocks {
			t.Fatalf("a step from hour %d to %d kept %d: %v", next, reached, len(finals), err)
		}
		next, kept = reached, kept+len(finals)
	}
	if kept != hours {
		t.Errorf("%d hours of %d were kept", kept, hours)
	}
}
