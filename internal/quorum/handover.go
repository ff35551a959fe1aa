package quorum

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// handOver offers leadership to another node if this one's disk is stalled or its database damaged.
func (r *replica) handOver() {
	syncing, damaged := r.ticks-r.savedAt, r.node.damage.Load() != nil
	if max(syncing, r.lags.applying, r.lags.reading) <= stallTicks && !damaged {
		return
	}
	r.offerOffice(r.heirAmong(addrsWhere(r.roster, func(seat *pb.QuorumSeat) bool {
		quicker := func(stalled int) bool { return stalled > stallTicks && worthHandingOver(stalled, r.syncTicks(seat.Id)) }
		// Followers can commit without the leader's disk, but it can answer nobody.
		return damaged || quicker(r.lags.reading) ||
			quicker(syncing) && r.progress(seat.Id).Match > r.folder.log.Last().Index ||
			quicker(r.lags.applying) && r.heard[seat.Addr].GetAppliedIndex() > r.lags.applied
	})))
}

// offerOffice does so only now and then, since no proposal is taken while an offer stands.
func (r *replica) offerOffice(heir uint64) {
	if r.office != nil && heir != raft.None && r.ticks >= r.office.nextHeir {
		r.cfg.Logger.Warn("the disk is stalled, damaged or full: handing leadership over")
		r.office.nextHeir = r.ticks + stallTicks
		r.raft.TransferLeader(heir)
	}
}

// worthHandingOver weighs a leader's stall against its heir's syncs, both in ticks. An heir needs
// several syncs to take office and grants no lease meanwhile, whereas a stalled leader still does.
func worthHandingOver(stalled, heirSync int) bool {
	return heirSync <= stallTicks/4 || stalled > 10*heirSync
}

// syncTicks returns how long a seated node says that its syncs take.
func (r *replica) syncTicks(id uint64) int {
	return int(time.Duration(r.heard[seatOf(r.roster, id).GetAddr()].GetSyncMs()) * time.Millisecond / r.cfg.tick)
}

// heir returns the other active voter with the longest log, or raft.None.
func (r *replica) heir() uint64 { return r.heirAmong(addrsOf(r.roster)) }

func (r *replica) heirAmong(addrs []string) uint64 {
	heir := raft.None
	for _, seat := range r.roster.Seats {
		if seat.Id != r.id && slices.Contains(addrs, seat.Addr) && r.active(seat) && r.progress(seat.Id).Match >= r.progress(heir).Match {
			heir = seat.Id
		}
	}
	return heir
}

// resign hands leadership over, and waits at most one election timeout for that.
func (r *replica) resign() {
	ctx, cancel := context.WithTimeout(r.ctx, electionTicks*r.cfg.tick)
	defer cancel()
	_, _ = call(ctx, r, ErrClosed, func(finish func(struct{}, error)) {
		done := func() { finish(struct{}{}, nil) }
		if r.office == nil || r.heir() == raft.None {
			done()
			return
		}
		r.raft.TransferLeader(r.heir())
		context.AfterFunc(r.office.ctx, done)
	})
}

// deposer returns one of a majority of voters that follow a later leader than own, or nil.
func (heard statuses) deposer(own *pb.QuorumStatus) *pb.QuorumStatus {
	gone := func(seat *pb.QuorumSeat) bool {
		s := heard[seat.Addr]
		return seat.Voter && seat.Id != own.Id && s.GetCluster() == own.Cluster && s.Term > own.Term && s.Leader != ""
	}
	if own.State != pb.QuorumState_QUORUM_STATE_LEADER || !mostVoters(own.Roster, gone) {
		return nil
	}
	return heard[addrsWhere(own.Roster, gone)[0]]
}
