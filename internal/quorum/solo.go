package quorum

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/quorum/store"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A group's first node may come back with a disk and a configuration from when it was alone. If the others
// do not reach it at once, it leads alone until they do, and must then stay out: its log differs from theirs,
// perhaps under the same terms. So it marks each start as a group of one, and the group keeps the marks
// that were there when it grew. What it took meanwhile is left to Config.Salvage.

func alone(r *pb.QuorumRoster) bool { return len(r.GetSeats()) == 1 }

// lone says whether a group has had no second voter since it was alone.
func lone(r *pb.QuorumRoster) bool { return alone(r) || r.GetLoneSince() != 0 }

// byItself says whether r leaves the node with this id no other voter to ask. A learner of a lone group cannot stray.
func byItself(r *pb.QuorumRoster, id uint64) bool {
	return lone(r) && seatOf(r, id).GetVoter()
}

// markSolo must return before the node leads alone.
func (f *folder) markSolo() error {
	return f.setIdentity(func(i *pb.QuorumIdentity) { i.Solos = lastFew(append(i.Solos, randomID())) })
}

// forgetSolos drops the marks once the disk knows of another voter. They then speak for a database that cannot be read.
func (f *folder) forgetSolos() error {
	if byItself(f.roster(), f.identity.Load().Id) || len(f.identity.Load().Solos) == 0 {
		return nil
	}
	return f.setIdentity(func(i *pb.QuorumIdentity) { i.Solos = nil })
}

// ledApart says whether own's node has led alone at a time that roster's group knows nothing of.
func ledApart(own *pb.QuorumIdentity, roster *pb.QuorumRoster) bool {
	return len(own.Solos) > 0 && !slices.Contains(roster.GetSolos(), own.Solos[len(own.Solos)-1])
}

// strayed says whether the node has led alone on a disk from before its group grew or moved to roster.
func (f *folder) strayed(roster *pb.QuorumRoster) bool {
	own, saved := f.identity.Load(), f.roster()
	anotherVoter := func(seat *pb.QuorumSeat) bool {
		// Only a seat that was added to a copy shows that it is the one in use.
		return seat.Voter && (seat.Id != own.Id || !alone(roster) && f.isCopy(seat))
	}
	// 48a21cb made no marks. A group whose only voter is another loses nothing by doubting this folder.
	doubted := len(own.Solos) == 0 && len(confState(roster).Voters) == 1
	return byItself(saved, own.Id) && slices.ContainsFunc(roster.GetSeats(), anotherVoter) && (doubted || ledApart(own, roster)) &&
		(alone(saved) || !f.logged(roster))
}

// isCopy says whether seat is that of a copy of this folder, which has taken its id to another address.
func (f *folder) isCopy(seat *pb.QuorumSeat) bool {
	id := f.identity.Load().Id
	return seat.Id == id && seat.Addr != f.cfg.Addr && seat.Addr != seatOf(f.roster(), id).GetAddr()
}

// logged says whether the log holds the change that made roster. Marks do not show that if a node of 48a21cb reports it.
func (f *folder) logged(roster *pb.QuorumRoster) bool {
	entries, err := f.log.Entries(roster.Version, roster.Version+1, batchBytes)
	if err != nil || entries[0].GetType() != raftpb.EntryConfChangeV2 {
		return false
	}
	change, err := rosterChangeOf(entries[0])
	return err == nil && slices.EqualFunc(change.Seats, roster.Seats, func(a, b *pb.QuorumSeat) bool { return proto.Equal(a, b) })
}

// sameHistory fails unless a database that has this roster may stand in for that of own's node. A strayed node keeps its cluster's id.
func sameHistory(own *pb.QuorumIdentity, roster *pb.QuorumRoster) error {
	switch {
	case roster == nil: // A node whose folder does not open cannot tell.
		return nil
	case alone(roster), lone(roster) && seatOf(roster, own.Id) == nil:
		return errors.New("it is that of a group of one, which holds another history")
	case ledApart(own, roster):
		return errors.New("it lacks what this node took while it led alone, which is lost if this folder is emptied")
	}
	return nil
}

// kin says whether s is of a cluster that an override or a rebuild has made of own's. A rebuild keeps only the marks.
func kin(s *pb.QuorumStatus, own *pb.QuorumIdentity) bool {
	marked := slices.ContainsFunc(own.Solos, func(mark uint64) bool { return slices.Contains(s.GetRoster().GetSolos(), mark) })
	return s != nil && s.Cluster != own.Cluster && (marked || forkFrom(s, own.Cluster) != nil)
}

// salvors returns the voters of the group that the node has strayed from, once that has a leader.
func (n *Node) salvors(f *folder, heard statuses) []string {
	for _, s := range heard {
		left := s.Cluster == n.cluster && f.strayed(n.roster) || n.rivalIsKin && kin(s, f.identity.Load())
		if left && s.State == pb.QuorumState_QUORUM_STATE_LEADER {
			return slices.DeleteFunc(addrsOf(s.Roster), func(addr string) bool { return addr == n.cfg.Addr || !seatAt(s.Roster, addr).Voter })
		}
	}
	return nil
}

// salvage tries once to give the group what a node took while it strayed. It returns only disk errors.
func (n *Node) salvage(ctx context.Context, f *folder, heard statuses) error {
	voters := n.salvors(f, heard)
	if n.cfg.Salvage == nil || n.salvaged != "" || len(voters) == 0 {
		return nil
	}
	if err := f.replay(f.log.Last().Index); err != nil { // It was its own majority.
		return err
	}
	began := time.Now()
	// The copy outlasts the session, which a compaction may end by meeting damage.
	err := f.store.ViewDamaged(ctx, func(db pebble.Reader) error { return n.cfg.Salvage(n.closing, db, voters) })
	switch {
	case err == nil:
		n.salvaged = "what it took then"
		n.cfg.Logger.Info("the group now holds what this node took while it led alone")
	case errors.Is(err, ErrPartlySalvaged):
		n.salvaged = "all that it can still read, though its database is damaged"
		n.cfg.Logger.Error("the group may lack some of what this node took while it led alone", "error", err)
	case ctx.Err() == nil:
		n.cfg.Logger.Warn("the group does not yet hold what this node took while it led alone", "error", err)
		if store.Unreadable(err) { // It may never pass, and each try sends everything.
			wait.Sleep(ctx, 10*time.Since(began))
		}
		n.sleep(ctx, stallTicks)
	}
	n.peers.news.Raise()
	return nil
}

func (n *Node) strayNote() string {
	const led = "has led alone on a disk from before the group grew or moved"
	switch {
	case n.cfg.Salvage == nil:
		return led + ", and the group lacks what it took then; empty " + n.cfg.Dir + " to let it join"
	case n.salvaged != "":
		return led + ", and has given the group " + n.salvaged + "; empty " + n.cfg.Dir + " to let it join"
	}
	return led + "; keep its folder until it has given the group what it took then"
}

// outgrown says whether the node runs as a group of one that, by others' word, has grown without it.
// Marks do not show that if the process itself was brought back from a snapshot.
func (r *replica) outgrown() bool {
	newest := r.node.roster
	if alone(newest) && r.folder.isCopy(newest.Seats[0]) {
		// The copy may be given up, so this node goes on, once it has a mark that the copy lacks.
		return !ledApart(r.folder.identity.Load(), newest)
	}
	return r.folder.strayed(newest) ||
		alone(r.roster) && r.leading.IsSelf && newest.Version > max(r.roster.Version, r.office.changeIndex) ||
		lone(r.roster) && r.leading.IsSelf && len(confState(newest).Voters) > 1 && newest.Version != r.office.changeIndex
}

// ofGroup leaves out the nodes that take themselves to be alone, or the only voter, in a cluster that has since come to this roster.
func (heard statuses) ofGroup(cluster uint64, roster *pb.QuorumRoster) statuses {
	if len(roster.GetSeats()) == 0 {
		return heard
	}
	kept := statuses{}
	for addr, s := range heard {
		apart := alone(s.Roster) || byItself(s.Roster, s.Id) && !lone(roster)
		if alone(roster) {
			apart = byItself(s.Roster, s.Id) && seatOf(roster, s.Id) == nil
		}
		if s.Cluster != cluster || !apart {
			kept[addr] = s
		} else if alone(roster) { // It has answered, and says as little as an empty disk.
			kept[addr] = &pb.QuorumStatus{Addr: addr, State: pb.QuorumState_QUORUM_STATE_EMPTY}
		}
	}
	return kept
}

// rival returns a node of another cluster that has a seat at self, where a node with the roster own is alone, or "".
// That one has lost its disk and was bootstrapped again, or has a disk from before its group was rebuilt.
func (heard statuses) rival(self string, cluster uint64, own *pb.QuorumRoster) string {
	if !alone(own) {
		return ""
	}
	for addr, s := range heard {
		// A group that has changed may have left the other node behind, in a history that it gave up.
		current := own.Version == founding || s.Leader != "" && !slices.Contains(own.Former, addr)
		if current && s.Cluster != cluster && seatAt(s.Roster, self) != nil {
			return addr
		}
	}
	return ""
}
