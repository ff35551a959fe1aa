package quorum

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternfeed/ebb/internal/quorum/raftlog"
	"github.com/lanternfeed/ebb/internal/quorum/store"
	"github.com/lanternfeed/ebb/internal/wire/identity"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Retired returns an error that wraps ErrRetired once the group has been imported into another cluster, and nil before.
func (n *Node) Retired() error { return retirement(n.probe().Roster.GetSuccessor()) }

func retirement(successor string) error {
	if successor == "" {
		return nil
	}
	return fmt.Errorf("%w: it was imported into %s", ErrRetired, successor)
}

// retire takes one step toward naming the group's successor in its log, and says whether that is done.
func (r *replica) retire(req *pb.QuorumRetireRequest) (done bool, err error) {
	if r.roster.Successor != "" { // It can be imported again, should its successor be lost.
		return true, nil
	}
	for _, seat := range r.roster.Seats {
		if seat.Id != r.id && !r.heard[seat.Addr].GetCanRetire() {
			return false, fmt.Errorf("every node must be up and upgraded, and %s is not", seat.Addr)
		}
	}
	if !req.DryRun {
		r.proposeRoster("", &pb.QuorumRosterChange{BaseVersion: r.roster.Version, Seats: r.roster.Seats, Successor: req.Successor})
	}
	return req.DryRun, nil
}

// fenceIfRetiring closes the folder to earlier versions, which would ignore a retirement, before one is logged.
// So a majority of folders is closed by the time that it is committed.
func (f *folder) fenceIfRetiring(entries []*raftpb.Entry) error {
	for _, entry := range entries {
		if change, err := rosterChangeOf(entry); err != nil {
			return err
		} else if change.GetSuccessor() != "" {
			return f.setIdentity(func(i *pb.QuorumIdentity) { i.Format = retiredFormat })
		}
	}
	return nil
}

// RetireFolder marks a stopped node's folder so that no version starts on it again, and then calls read with all that
// its log holds. If the folder is damaged, that is returned, and read gets a database
// made anew from the log if that is whole, or else what is left and the proposals that it may lack.
// It uses Group, Dir, FS, StateMachine, Tune, SalvagesRepeats and Logger, and is safe to repeat.
// The error wraps fs.ErrNotExist if there is no such folder.
func RetireFolder(ctx context.Context, cfg Config, successor identity.ID, read func(db pebble.Reader, unapplied [][]byte) error) (err error) {
	cfg.FS, cfg.Logger = cmp.Or(cfg.FS, vfs.Default), cmp.Or(cfg.Logger, slog.Default())
	if _, err := cfg.FS.Stat(cfg.path(identityFile)); err != nil {
		if _, noLog := cfg.FS.Stat(cfg.path(logDir)); noLog != nil {
			return err
		}
	}
	cfg.RetainBytes = cfg.usualRetention()
	lock, f := &anchor{fs: cfg.FS, dir: cfg.Dir}, newFolder(&cfg)
	if err := lock.claim(true); err != nil {
		return err
	}
	closeFolder := sync.OnceFunc(f.close)
	defer func() {
		closeFolder()
		err = errors.Join(err, lock.release())
	}()
	mark := func() error {
		return f.setIdentity(func(i *pb.QuorumIdentity) { i.Format, i.Successor = retiredFormat, successor.String() })
	}
	damage := f.openToRetire(mark)
	var wasRead bool
	view := func() error {
		return f.store.ViewDamaged(ctx, func(db pebble.Reader) error {
			wasRead = true
			return read(db, nil)
		})
	}
	if damage == nil {
		damage = f.store.Check(ctx) // Loading reads only a part.
	}
	if damage == nil {
		damage = view()
	}
	if wasRead || !errors.Is(damage, raftlog.ErrCorrupt) { // Damage to the database is of that kind too.
		return damage
	}
	if err := f.loadIdentity(); err == nil {
		if err := mark(); err != nil {
			return errors.Join(err, damage)
		}
	} else if !errors.Is(err, raftlog.ErrCorrupt) { // No version starts on a folder without a sound identity.
		return damage
	}
	if f.logIsWhole() && f.replayInMemory() == nil {
		return errors.Join(view(), damage)
	}
	closeFolder()
	return errors.Join(store.ViewWreck(cfg.storeConfig(nil), func(db pebble.Reader, applied uint64) error {
		if cfg.SalvagesRepeats { // The log may still hold what the damage hides.
			applied = 0
		}
		entries, unread := raftlog.Salvage(cfg.FS, cfg.path(logDir), applied)
		return errors.Join(read(db, proposalsIn(entries)), unread)
	}), damage)
}

// logIsWhole reports whether the log reaches from the founding to the last entry that was acknowledged.
func (f *folder) logIsWhole() bool {
	synced, err := f.receipts.last()
	return f.log != nil && f.log.Base() == founding && err == nil && synced <= f.log.Last().Index
}

// replayInMemory puts what a whole log adds up to in the place of the folder's store. No file changes.
func (f *folder) replayInMemory() (err error) {
	_ = closeOnce(&f.store) // It is known to be damaged.
	cfg := f.cfg.storeConfig(func(error) {})
	cfg.FS = vfs.NewMem()
	if f.store, err = store.Open(cfg); err != nil {
		return err
	}
	if err := f.applyFounding(f.identity.Load().AdmittedBy); err != nil {
		return err
	}
	return f.replay(f.log.Last().Index)
}

// openToRetire marks the folder before it applies entries that may not have been committed.
func (f *folder) openToRetire(mark func() error) error {
	if err := f.openLog(); err != nil {
		return err
	}
	if err := f.openStore(func(err error) { f.cfg.Logger.Warn("the folder's database has failed", "error", err) }); err != nil {
		return err
	}
	if err := mark(); err != nil {
		return err
	}
	return f.replay(f.log.Last().Index)
}

func proposalsIn(entries []*pb.QuorumEntry) (proposals [][]byte) {
	for _, entry := range entries {
		if raftpb.EntryType(entry.Type) == raftpb.EntryNormal && len(entry.Data) >= idSize {
			proposals = append(proposals, entry.Data[idSize:])
		}
	}
	return proposals
}
