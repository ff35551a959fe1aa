package quorum

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/lanternfeed/ebb/internal/quorum/raftlog"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// An override may give up committed entries, and two histories must never share a number (the field Cluster). So it
// forks: the node takes a new number, and says where the old history ends. Each node whose log ends no
// later follows it by itself. Any other holds something that was given up, and stays foreign.

// forkAt returns the forks of a cluster that continues own's from end.
func forkAt(own *pb.QuorumIdentity, end raftlog.Position, now time.Time) (forks []*pb.QuorumFork) {
	for _, earlier := range own.Forks {
		if positionOf(earlier.End).Compare(end) > 0 {
			earlier = &pb.QuorumFork{Parent: earlier.Parent, End: wirePosition(end), UnixMs: earlier.UnixMs}
		}
		forks = append(forks, earlier)
	}
	return append(forks, &pb.QuorumFork{Parent: own.Cluster, End: wirePosition(end), UnixMs: uint64(now.UnixMilli())})
}

// Of two forks that never heard of each other the later stands, so the operator's clock must confirm the node's to within clockSlack.
const (
	clockHeader = "ebb-unix-ms"
	clockSlack  = 30 * time.Second
)

func withClock(ctx context.Context, now time.Time) context.Context {
	return metadata.AppendToOutgoingContext(ctx, clockHeader, strconv.FormatInt(now.UnixMilli(), 10))
}

// checkClock passes a call that states no time, as those of version 0.4 do.
func checkClock(ctx context.Context, now time.Time) error {
	for _, stated := range metadata.ValueFromIncomingContext(ctx, clockHeader) {
		ms, err := strconv.ParseInt(stated, 10, 64)
		if theirs := time.UnixMilli(ms); err != nil || now.Sub(theirs).Abs() > clockSlack {
			return fmt.Errorf("%w: the node's clock says %s and this command's %s, and a wrong date can bring back what is given up; set the wrong one, or run the command on the node if its own is right",
				errRefused, now.UTC().Format(time.RFC3339), theirs.UTC().Format(time.RFC3339))
		}
	}
	return nil
}

// origin returns where the cluster that has these forks began.
func origin(forks []*pb.QuorumFork) *pb.QuorumPosition { return forks[len(forks)-1].End }

func forkFrom(s *pb.QuorumStatus, parent uint64) *pb.QuorumFork {
	return first(slices.Values(s.Forks), func(f *pb.QuorumFork) bool { return f.Parent == parent })
}

// endsBy says whether a node holds nothing from after end.
func endsBy(s *pb.QuorumStatus, end *pb.QuorumPosition) bool {
	return end != nil && lastOf(s).Compare(positionOf(end)) <= 0 && s.AdmittedBy.GetVersion() <= end.Index
}

// follows says whether a node belongs in the other's cluster rather than its own.
func follows(own, other *pb.QuorumStatus) bool {
	if fork := forkFrom(other, own.Cluster); fork != nil {
		return endsBy(own, fork.End)
	}
	if len(own.Forks) == 0 || len(other.Forks) == 0 || forkFrom(own, other.Cluster) != nil {
		return false
	}
	// Two overrides were made unaware of each other. Until its own has added an entry, a node prefers the one that keeps more.
	return cmp.Or(positionOf(origin(other.Forks)).Compare(positionOf(origin(own.Forks))), cmp.Compare(other.Cluster, own.Cluster)) > 0 &&
		slices.ContainsFunc(own.Forks, func(f *pb.QuorumFork) bool {
			return endsBy(own, f.End) && endsBy(own, forkFrom(other, f.Parent).GetEnd())
		})
}

// successor returns a node whose cluster own should follow, or nil.
func (heard statuses) successor(own *pb.QuorumStatus) *pb.QuorumStatus {
	return first(maps.Values(heard), func(s *pb.QuorumStatus) bool { return s.Cluster != own.Cluster && follows(own, s) })
}
