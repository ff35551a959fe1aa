package policy

import (
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// This file runs the fleet's trial, and keeps each plan's level in the account of its version.

// leaseClock read unixMs at some moment. Zero is unknown.
type leaseClock struct {
	unixMs int64
	at     mono.Time
}

// SetClock gives the clock that leases carry, which numbers the trial's slices.
func (b *Brain) SetClock(now mono.Time, unixMs int64) { b.clock = leaseClock{unixMs, now} }

// unguarded is true in the lab's variant that withholds the leases' clock, to show what harm the trials and probes prevent.
func (b *Brain) unguarded() bool { return b.clock.unixMs == 0 }

func (b *Brain) schedule() *pb.Trial {
	if b.unguarded() {
		return nil
	}
	return b.trial.Terms()
}

// runTrial pushes each new schedule, since a test that begins late lets harm go on.
func (b *Brain) runTrial(now mono.Time) {
	if !b.unguarded() && b.trial.Advance(b.clock.unixMs+now.Sub(b.clock.at).Milliseconds(), nil) {
		verdicts := b.trial.Convicted()
		b.out.Restrained = b.out.Restrained || beginsRest(verdicts, b.verdicts)
		b.stale, b.urgent, b.verdicts = true, true, verdicts
	}
}

// noteStart takes a step's reports.
func (b *Brain) noteStart(p *plan, elapsed time.Duration, r *pb.ClientReport) {
	if p.startsFor -= elapsed; b.isNew(p) {
		p.startsFor = cellsStart
	}
	if all, ran := p.attempted(r); ran > 0 {
		p.inVain = 0
	} else {
		p.inVain += all
	}
	b.trial.SetIdle(p.Name, p.inVain >= idleAttempts)
	b.learnHold(p, elapsed, r)
}

// noteLevels brings the accounts up to date. A level that the trial has dropped for want of requests is dropped too.
func (b *Brain) noteLevels() {
	for _, p := range b.plans {
		p.level = b.trial.Level(p.Name, p.Version)
	}
}

// restoreLevels gives the trial those of the accounts, which may have changed since noteLevels.
func (b *Brain) restoreLevels() {
	for _, p := range b.plans {
		if has := b.trial.Level(p.Name, p.Version); !b.trial.Follows(p.Name, p.Version) || has.GetLevel() != p.level.GetLevel() || has.GetStrikes() != p.level.GetStrikes() {
			b.trial.Follow(p.Name, p.Version, p.level)
		}
	}
}

// isDeeper reports whether a level is a verdict that should replace another level. Both may be nil.
func isDeeper(c, than *pb.TrialCut) bool {
	return c.GetStrikes() > 0 && (than.GetStrikes() == 0 || c.Level < than.Level)
}

// isNew reports whether the fleet's trial is still raising a plan that it holds nothing against.
func (b *Brain) isNew(p *plan) bool {
	level := b.trial.Level(p.Name, p.Version)
	return level.GetStrikes() == 0 && level.GetLevel() < 1
}

// startAgain is for a plan whose stages have changed pools. What it has shown is of the old ones, but a verdict stands.
func (p *plan) startAgain() {
	if p.level.GetStrikes() == 0 {
		p.level = nil
	}
}
