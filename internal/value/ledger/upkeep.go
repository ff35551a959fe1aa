package ledger

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/quorum"
	"github.com/lanternfeed/ebb/internal/value/uplift"
)

const (
	// tallyLag is how long a sealed block waits, so that the notices which its outcomes overtook have come.
	tallyLag = 1500 * time.Millisecond
	// roundBlocks is the most work that a kill can undo.
	roundBlocks = 256
	// tallyBytesPerSecond bounds what rewriting tallies adds to the log, once they have caught up.
	tallyBytesPerSecond = 1 << 20
)

// upkeep is the leader's work in the background.
type upkeep struct {
	mu     sync.Mutex // Held for a round of tallying.
	levels uplift.Levels
}

var errOvertaken = errors.New("another change to the ledger has overtaken its tallies")

func (n *Node) keepUp(ctx context.Context) {
	s := service{Node: n}
	var done meta // When there was last nothing to do.
	for rest := time.Duration(0); wait.Sleep(ctx, rest); {
		began := *n.machine.meta.Load()
		if rest = tallyLag; !wait.Sleep(ctx, tallyLag) || s.writable() != nil || n.versions.someOld() || n.group.Retired() != nil {
			continue
		}
		var err error
		if began.Blocks != done.Blocks || began.PrunedBefore != done.PrunedBefore {
			var written uint64
			var whole bool
			if written, whole, err = s.tallyRound(ctx, began.Blocks); whole {
				done, rest = began, max(rest, time.Duration(written)*time.Second/tallyBytesPerSecond)
			} else if err == nil {
				rest = 0
			}
		}
		if err == nil {
			err = s.thinRound(ctx)
		}
		if err != nil && ctx.Err() == nil && n.leadership().IsSelf && !errors.Is(err, errOvertaken) && !errors.Is(err, quorum.ErrNotReady) {
			n.cfg.Quorum.Logger.Warn("cannot bring the ledger's tallies up to date, so reports are slower", "error", err)
			rest = time.Minute
		}
	}
}

// tallyRound takes the stored tallies towards a block, and reports whether they have reached it.
func (s service) tallyRound(ctx context.Context, to uint64) (written uint64, whole bool, err error) {
	s.upkeep.mu.Lock()
	defer s.upkeep.mu.Unlock()
	if s.upkeep.levels == nil || len(s.upkeep.levels) > maxTallySize {
		s.upkeep.levels = uplift.Levels{}
	}
	var t *tallier
	if err := s.group.View(ctx, func(ctx context.Context, db pebble.Reader) (err error) {
		if t, err = newTallier(db, s.cfg.layout, s.upkeep.levels); err != nil {
			return err
		}
		return t.advance(ctx, max(min(to, t.end, t.tallied+roundBlocks), t.tallied), 0, hourOf(endOfTime))
	}); err != nil {
		return 0, false, err
	}
	for _, proposal := range t.proposals() {
		if err := s.proposeTallyStep(ctx, proposal); err != nil {
			return 0, false, err
		}
		written += uint64(len(proposal))
	}
	return written, t.tallied >= to, nil
}

// proposals store what t has made.
func (t *tallier) proposals() (all [][]byte) {
	for _, hour := range slices.Sorted(maps.Keys(t.fresh)) {
		fresh := t.fresh[hour]
		all = append(all, fresh.proposals()...)
	}
	if t.tallied > 0 {
		all = append(all, tallyStep{Tallied: t.tallied, Digest: t.heads.digest(t.store.doomedBefore)}.proposal(nil))
	}
	return all
}

func (t *tally) proposals() (all [][]byte) {
	for index := range t.pieces() {
		all = append(all, tallyStep{Head: t.tallyHead, Index: index}.proposal(t.piece(index)))
	}
	return all
}

func (s service) proposeTallyStep(ctx context.Context, proposal []byte) error {
	taken, err := s.propose(ctx, proposal)
	if err == nil && len(taken) == 0 {
		return errOvertaken
	}
	return err
}
