package quorum

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternfeed/ebb/internal/quorum/raftlog"
)

// holdFactor times RetainBytes is the most log that is held for a node that is catching up.
const holdFactor = 32

// appendJob is a write that Raft has asked for.
type appendJob struct {
	hard     raftlog.HardState
	snapshot *raftpb.Snapshot
	entries  []*raftpb.Entry
	// seal starts a new segment, so that all before it can be cut.
	seal bool
	// then runs on the loop once this job, and all before it, are durable.
	then func()
}

// save queues a MsgStorageAppend. Its responses, which carry every vote and every
// acknowledgement, leave only after the sync.
func (r *replica) save(m *raftpb.Message) {
	votes := 0
	if m.Term != nil {
		if m.GetTerm() != r.hard.Term || m.GetVote() != r.hard.Vote {
			votes = 1
		}
		r.hard = raftlog.HardState{Term: m.GetTerm(), Vote: m.GetVote(), Commit: m.GetCommit()}
	}
	r.unsaved, r.unsavedVotes = r.unsaved+1, r.unsavedVotes+votes
	r.appends.push(appendJob{hard: r.hard, snapshot: m.Snapshot, entries: m.Entries, then: func() {
		r.unsaved, r.unsavedVotes, r.savedAt = r.unsaved-1, r.unsavedVotes-votes, r.ticks
		if m.Snapshot != nil {
			r.noteApplied(r.folder.store.Applied())
		}
		for _, response := range m.Responses {
			r.send(response)
		}
		r.noteFlushed(snapshotPosition(m.Snapshot).Index)
	}})
}

// appendLoop makes one write and one sync of whatever arrived during the last.
func (r *replica) appendLoop() error {
	log := r.folder.log
	for jobs := r.appends.take(r.ctx); jobs != nil; jobs = r.appends.take(r.ctx) {
		var hard raftlog.HardState
		var entries []*raftpb.Entry
		var seal bool
		for _, job := range jobs {
			hard, seal = job.hard, seal || job.seal
			if job.snapshot != nil {
				entries = nil // the snapshot supersedes them
				if err := r.install(hard, snapshotPosition(job.snapshot)); err != nil {
					return err
				}
			}
			entries = overwrite(entries, job.entries)
		}
		if err := r.folder.fenceIfRetiring(entries); err != nil {
			return err
		}
		if err := log.Append(hard, entries); err != nil {
			return err
		}
		if err := r.folder.receipts.add(log.Last().Index, r.folder.onlyVoter()); err != nil {
			return err
		}
		r.post(func() {
			for _, job := range jobs {
				job.then()
			}
		})
		flushed, needed := r.flushed.Load(), r.needed.Load()
		if r.node.damage.Load() != nil && !r.folder.onlyVoter() {
			needed = 0 // The log must reach back to the copy that is on its way.
		}
		if seal {
			if err := log.Seal(); err != nil {
				return err
			}
		}
		if shed := min(flushed, needed, r.shedTo.Load()); shed > 0 {
			if err := log.Compact(shed, 0); err != nil {
				return err
			}
		}
		if err := log.Compact(min(flushed, needed), r.cfg.RetainBytes); err != nil {
			return err
		}
		if err := log.Compact(flushed, holdFactor*r.cfg.RetainBytes); err != nil {
			return err
		}
	}
	return nil
}

// install switches to the received snapshot. If a crash comes between its two steps, folder.align takes the second.
func (r *replica) install(hard raftlog.HardState, at raftlog.Position) error {
	if err := r.folder.store.Install(at.Index); err != nil {
		return err
	}
	r.cfg.Logger.Info("installed a snapshot", "index", at.Index)
	hard.Commit = at.Index
	return r.folder.log.Restart(hard, at)
}

// overwrite appends later to entries, dropping those that it replaces.
func overwrite(entries, later []*raftpb.Entry) []*raftpb.Entry {
	for len(entries) > 0 && len(later) > 0 && entries[len(entries)-1].GetIndex() >= later[0].GetIndex() {
		entries = entries[:len(entries)-1]
	}
	return append(entries, later...)
}
