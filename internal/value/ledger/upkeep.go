package ledger

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/semaphore"

	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/quorum"
	"github.com/lanternfeed/ebb/internal/value/uplift"
)

const (
	// tallyLag is how long a sealed block waits, so that the notices which its outcomes overtook have come.
	tallyLag  = 1500 * time.Millisecond
	usualRest = 1500 * time.Millisecond
	// roundBlocks is the most work that a kill can undo.
	roundBlocks = 256
	// tallyBytesPerSecond bounds what rewriting tallies adds to the log, once they have caught up.
	tallyBytesPerSecond = 1 << 20
)

// upkeep is the state of the leader's work in the background.
type upkeep struct {
	hourly, fine tallying
	// dooming is held whole while the first step of a prune is proposed, and shared by the steps that must come before one.
	dooming *semaphore.Weighted
}

const doomingWhole = 64

func (u *upkeep) of(g grain) *tallying {
	if g == fine {
		return &u.fine
	}
	return &u.hourly
}

type tallying struct {
	mu     wait.Turn // Held for a round of tallying.
	levels uplift.Levels

	done meta // As of when tallyNew, which alone uses it, last caught up.
}

var errOvertaken = errors.New("another change to the ledger has overtaken its tallies")

// keepUp does the leader's chores side by side, so that none waits for another.
func (n *Node) keepUp(ctx context.Context) {
	s := service{Node: n}
	var chores sync.WaitGroup
	for _, g := range []grain{hourly, fine} {
		chores.Go(func() {
			s.repeat(ctx, "tally new records, so reports are slower", func(ctx context.Context) (time.Duration, error) { return s.tallyNew(ctx, g) })
		})
	}
	chores.Go(func() {
		levels := uplift.Levels{}
		s.repeat(ctx, "index new records, so reports are slower", func(ctx context.Context) (time.Duration, error) { return s.runRound(ctx, levels) })
	})
	chores.Go(func() { s.repeat(ctx, "merge a day's tallies, so reports are slower", s.dayRound) })
	chores.Go(func() { s.repeat(ctx, "delete answered notices, so the ledger takes more disk", s.thinRound) })
	chores.Go(func() { s.shedWhenFull(ctx) })
	chores.Wait()
}

// repeat does a chore while this node leads, the disks have room to spare and no member is known to be old. The chore says how long to rest.
func (s service) repeat(ctx context.Context, what string, chore func(context.Context) (time.Duration, error)) {
	for rest := usualRest; wait.Sleep(ctx, rest); {
		if rest = usualRest; s.versions.someOld() || s.writable() != nil || s.disk.roomAbove(optionalFloor) == 0 || s.group.Retired() != nil {
			continue
		}
		s.scans.Add(1) // Like any reader, it holds on to the files that a prune replaces.
		asked, err := chore(ctx)
		s.scans.Add(-1)
		switch {
		case err == nil:
			rest = asked
		case ctx.Err() == nil && s.leadership().IsSelf && !errors.Is(err, errOvertaken) && !errors.Is(err, quorum.ErrNotReady):
			s.cfg.Quorum.Logger.Warn("cannot "+what, "error", err)
			rest = time.Minute
		}
	}
}

func (s service) tallyNew(ctx context.Context, g grain) (rest time.Duration, err error) {
	began, done := *s.machine.meta.Load(), &s.upkeep.of(g).done
	_, tallied, _ := s.machine.thinnedAndTallied() // It goes back when tallies are shed.
	if began.Blocks == done.Blocks && tallied >= done.Blocks && began.PrunedBefore == done.PrunedBefore || !wait.Sleep(ctx, tallyLag) {
		return usualRest, nil
	}
	written, whole, err := s.tallyRound(ctx, g, began.Blocks)
	if !whole {
		return 0, err
	}
	*done = began
	return max(2*usualRest, time.Duration(written)*time.Second/tallyBytesPerSecond), nil
}

// tallyRound takes the stored tallies towards a block, and reports whether they have reached it.
func (s service) tallyRound(ctx context.Context, g grain, to uint64) (written uint64, whole bool, err error) {
	u := s.upkeep.of(g)
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.levels == nil || len(u.levels) > maxTallySize {
		u.levels = uplift.Levels{}
	}
	propose := s.untilPrune()
	written, err = s.proposeFromView(ctx, func(ctx context.Context, db pebble.Reader) ([][]byte, error) {
		if busy, err := wantsFine(db, s.cfg.layout, s.surelyNow()); err != nil || g == fine && !busy {
			_, tallied, _ := s.machine.thinnedAndTallied()
			if whole = tallied >= to; !whole && err == nil { // The rest may show a busy hour.
				err = errOvertaken
			}
			return nil, err
		}
		t, err := newTallier(db, s.cfg.layout, u.levels)
		if err == nil {
			t.filing = &filing{propose: func(proposals [][]byte) error {
				_, err := s.proposeSteps(ctx, proposals, optionalFloor, propose)
				return err
			}}
			t, err = t.round(ctx, g, to, s.surelyNow())
		}
		if err != nil {
			return nil, err
		}
		whole = t.tallied >= to
		return t.proposals(), nil
	})
	return written, whole && err == nil, err
}

// round returns a tallier that has taken a grain's tallies towards a block.
func (t *tallier) round(ctx context.Context, g grain, to uint64, now int64) (*tallier, error) {
	own, err := t.of(g)
	own.filing = cmp.Or(t.filing, new(filing))
	own.filing.grain = g
	if err == nil && g == fine {
		err = own.giveUpOlder(now)
	}
	if err == nil {
		err = own.advance(ctx, max(min(to, own.end, own.tallied+roundBlocks), own.tallied), g.number(0), g.number(endOfTime))
	}
	return own, err
}

// proposeFromView proposes the steps that are made from one snapshot, and returns the size of the tallies among them.
// An index's entries are written only once, so resting would save none.
func (s service) proposeFromView(ctx context.Context, steps func(context.Context, pebble.Reader) ([][]byte, error)) (written uint64, err error) {
	var proposals [][]byte
	propose := s.untilPrune()
	err = s.group.View(ctx, func(ctx context.Context, db pebble.Reader) (err error) {
		proposals, err = steps(ctx, db)
		return err
	})
	if err != nil {
		return 0, err
	}
	return s.proposeSteps(ctx, proposals, optionalFloor, propose)
}

type proposeStep func(ctx context.Context, proposal []byte) error

// untilPrune proposes steps until the next prune begins. Later ones would put back some of what it has deleted.
func (s service) untilPrune() proposeStep {
	doomed := s.machine.doomedBefore()
	return func(ctx context.Context, proposal []byte) error {
		if err := s.upkeep.dooming.Acquire(ctx, 1); err != nil {
			return s.unavailable(err)
		}
		defer s.upkeep.dooming.Release(1)
		if s.machine.doomedBefore() != doomed {
			return errOvertaken
		}
		return s.proposeTallyStep(ctx, proposal)
	}
}

func (s service) proposeSteps(ctx context.Context, proposals [][]byte, least floor, propose proposeStep) (written uint64, err error) {
	for i := 0; i < len(proposals) && err == nil; i++ {
		if err := s.disk.claim(ctx, len(proposals[i]), least); err != nil {
			return written, err
		}
		if err = propose(ctx, proposals[i]); isTallyStep(proposals[i][proposalHead:]) {
			written += uint64(len(proposals[i]))
		}
	}
	return written, err
}

// proposals store what t has made.
func (t *tallier) proposals() (all [][]byte) {
	all = t.filing.take()
	for _, hour := range slices.Sorted(maps.Keys(t.fresh)) {
		fresh := t.fresh[hour]
		all = append(all, fresh.proposals()...)
	}
	if t.tallied > 0 {
		first := tallyHead{Hour: t.grain.number(t.from), From: t.from}
		all = append(all, tallyStep{Head: first, Tallied: t.tallied, Digest: t.heads.digest(first.Hour)}.proposal(nil))
	}
	return append(all, t.filing.deleted...)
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
