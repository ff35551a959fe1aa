package quorum

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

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
// its log holds. The database may be damaged. It uses Group, Dir, FS, StateMachine, Tune and Logger, and is safe to repeat.
// The error wraps fs.ErrNotExist if there is no such folder.
func RetireFolder(ctx context.Context, cfg Config, successor identity.ID, read func(pebble.Reader) error) (err error) {
	cfg.FS, cfg.Logger = cmp.Or(cfg.FS, vfs.Default), cmp.Or(cfg.Logger, slog.Default())
	if _, err := cfg.FS.Stat(cfg.path(identityFile)); err != nil {
		return err
	}
	cfg.RetainBytes = cfg.usualRetention()
	lock, f := &anchor{fs: cfg.FS, dir: cfg.Dir}, newFolder(&cfg)
	if err := lock.claim(true); err != nil {
		return err
	}
	defer func() {
		f.close()
		err = errors.Join(err, lock.release())
	}()
	if err := f.openLog(); err != nil {
		return err
	}
	if err := f.openStore(func(err error) { cfg.Logger.Warn("the folder's database has failed", "error", err) }); err != nil {
		return err
	}
	if err := f.setIdentity(func(i *pb.QuorumIdentity) { i.Format, i.Successor = retiredFormat, successor.String() }); err != nil {
		return err
	}
	if err := f.replay(f.log.Last().Index); err != nil {
		return err
	}
	return f.store.ViewDamaged(ctx, read)
}
