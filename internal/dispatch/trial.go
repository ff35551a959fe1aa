package dispatch

import (
	"hash/fnv"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/governor"
	"github.com/lanternfeed/ebb/internal/control/trial"
	coin "github.com/lanternfeed/ebb/internal/harm"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// cellTrial is one service's trial in the cell.
type cellTrial struct {
	*trial.Runner
	// offsets are by how many milliseconds the latest reports' clocks were ahead of the cell's.
	offsets []int64
	// sharedAt is when the gates were last told what hosts usually lose.
	sharedAt mono.Time
}

func (c *Cell) newTrial(service string) cellTrial {
	seed := fnv.New64a()
	seed.Write([]byte(c.cfg.Zone + "/" + c.cfg.Name + "/" + service))
	return cellTrial{Runner: trial.ForCell(seed.Sum64() + uint64(c.now))}
}

func (c *Cell) hearSlices(t *cellTrial, r *pb.ClientReport) {
	if t.Hear(r); len(r.Slices) > 0 {
		t.offsets = append(t.offsets[max(len(t.offsets)-8, 0):], r.UnixMs-time.Duration(c.now).Milliseconds())
	}
}

// runTrial goes by the clients' clock. It takes a late one of their readings, since reports are only ever delayed.
func (c *Cell) runTrial(h *harm) {
	t := &h.trial
	if len(t.offsets) == 0 {
		return
	}
	var losses []coin.Loss
	t.SetRival(h.probes())
	if usual, known := c.usualStolen(); known {
		c.shareStolen(t, usual)
		losses = []coin.Loss{{Name: "the time that hypervisors take from reserved hosts", Share: usual}}
	}
	offset := slices.Sorted(slices.Values(t.offsets))[len(t.offsets)*3/4]
	if t.Advance(time.Duration(c.now).Milliseconds()+offset, losses) && h.terms != nil {
		terms := proto.CloneOf(h.terms)
		terms.Trial, terms.Verdicts = t.Terms(), c.verdicts(t)
		c.announce(h, terms)
	}
}

// probes says what the governor's are doing. Where hosts lose time, they leave slowdowns to the trial.
func (h *harm) probes() coin.Rival {
	switch {
	case h.scope.Shaky():
		return coin.NoRival
	case slices.ContainsFunc(h.terms.GetCuts(), governor.IsTest):
		return coin.RivalTesting
	}
	return coin.RivalReady
}

func (c *Cell) verdicts(t *cellTrial) []*pb.CutStatus {
	all := t.Verdicts()
	for _, cut := range all {
		cut.Cell, cut.Local = c.cfg.Name, true
	}
	return all
}
