package ledger

import (
	"context"
	"slices"
	"sync"

	"github.com/lanternfeed/ebb/internal/base/wait"
)

// blockBytes is a little over what a full block takes.
const blockBytes = 2 << 20

// blocksPerFile keeps a file of blocks, and so the room that compacting it needs, to an eighth of the reserve.
func (d diskState) blocksPerFile() uint64 {
	if d.reserve == 0 {
		return 64
	}
	return max(d.reserve/8/blockBytes, 1)
}

// A sweeper gives back the room of pruned records, which pebble and the log would do only as more is written.
//
// A prune writes what it keeps of a block before the old copy can go. The sweeper lets only so many
// such copies build up, by holding back this node's next step. What a step does never depends on the disk.
type sweeper struct {
	ctx  context.Context // The node's life.
	node *Node
	due  wait.Signal

	sweeping wait.Turn

	mu     sync.Mutex
	debris []debris // In the order of the steps.
	swept  int      // How much came before it.
}

func newSweeper(ctx context.Context, n *Node) *sweeper {
	return &sweeper{ctx: ctx, node: n, due: wait.NewSignal()}
}

// note takes what a step has left.
func (s *sweeper) note(left []debris) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.debris = append(s.debris, left...)
	s.due.Raise()
}

// pending returns the debris, and how much there has been in all.
func (s *sweeper) pending() (left []debris, noted int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.debris), s.swept + len(s.debris)
}

// makeRoom returns when the node can afford another step.
func (s *sweeper) makeRoom() {
	var copied uint64
	pending, noted := s.pending()
	for _, d := range pending {
		if d.copied {
			copied += blockBytes
		}
	}
	if disk := s.node.cfg.measureDisk(); disk.reserve > 0 && copied > disk.free/8 {
		_ = s.sweep(noted) // A failing disk stops the node, and run tries again.
	}
}

func (s *sweeper) run() {
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-s.due:
		}
		// The pause lets a prune's steps share one flush.
		for wait.Sleep(s.ctx, diskInterval) && s.free() != nil {
		}
	}
}

func (s *sweeper) free() error { return s.freeWithin(s.ctx) }

func (s *sweeper) freeWithin(ctx context.Context) error {
	// A step is noted before it is in the database.
	_, noted := s.pending()
	if err := s.node.group.CatchUp(ctx); err != nil {
		return err
	}
	if err := s.node.group.ShedLog(ctx); err != nil {
		return err
	}
	for _, t := range []table{tableJournal, tableEstimators} { // A prune's checkpoint replaces both.
		if err := s.node.group.Compact(ctx, t.key(), t.end()); err != nil {
			return err
		}
	}
	return s.sweep(noted)
}

// settle frees all that this node's steps so far have deleted. It returns when the room is back, or when there is enough.
func (s *sweeper) settle(ctx context.Context, enough func() bool) error {
	for !enough() {
		// Each round flushes, which is when pebble removes the files that a reader has let go of.
		if err := s.freeWithin(ctx); err != nil {
			return err
		}
		if !enough() && !wait.Sleep(ctx, diskInterval) {
			return context.Cause(ctx)
		}
		if freeing, err := s.node.group.Freeing(ctx); !freeing {
			return err
		}
	}
	return nil
}

// sweep compacts what is pending of the first so much debris, a file's worth of blocks at a time.
func (s *sweeper) sweep(upTo int) error {
	s.sweeping.Lock()
	defer s.sweeping.Unlock()
	pending, noted := s.pending()
	pending = pending[:max(len(pending)-(noted-upTo), 0)]
	perFile := s.node.cfg.measureDisk().blocksPerFile()
	var firsts []uint64
	for _, d := range pending {
		if d.keys.Valid() {
			if err := s.node.group.Compact(s.ctx, d.keys.Start, d.keys.End); err != nil {
				return err
			}
		}
		for first := d.from / perFile * perFile; first < d.to; first += perFile {
			firsts = append(firsts, first)
		}
	}
	for _, first := range slices.Compact(firsts) {
		if err := s.node.compactBlocks(s.ctx, first, perFile); err != nil {
			return err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.debris, s.swept = s.debris[len(pending):], s.swept+len(pending)
	return nil
}

func (n *Node) compactBlocks(ctx context.Context, first, count uint64) error {
	return n.group.Compact(ctx, tableBlocks.key(first), append(tableBlocks.key(first+count-1), 0))
}
