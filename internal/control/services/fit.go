package services

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/control/directory"
	"github.com/lanternfeed/ebb/internal/wire/peerwire"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// MaxTerms is what a grant has room for, beside a view and the group that fills that.
// The limits on a configuration keep all but the shards under it.
const MaxTerms = peerwire.MaxFrame - directory.ViewBytes - 32<<10

// Shrink frees over bytes if it can. First go the zones' own prices, which leaves their means, and then features.
// Last go shards, from the pools that have the most. That closes those shards.
func Shrink(t *pb.Terms, over int) (fitted *pb.Terms, leftOut int) {
	if over <= 0 {
		return t, 0
	}
	if t = proto.CloneOf(t); len(t.GetZones()) > 0 {
		over, t.Zones = over-proto.Size(&pb.Terms{Zones: t.Zones}), nil
	}
	if over > 0 && len(t.GetFeatures()) > 0 {
		over, t.Features = over-proto.Size(&pb.Terms{Features: t.Features}), nil
	}
	for ; over > 0 && len(t.GetPools()) > 0; leftOut++ {
		p := slices.MaxFunc(t.Pools, func(a, b *pb.PoolTerms) int { return len(a.Shards) - len(b.Shards) })
		last := len(p.Shards) - 1
		if last < 0 {
			break
		}
		over, p.Shards = over-proto.Size(&pb.PoolTerms{Shards: p.Shards[last:]}), p.Shards[:last]
	}
	return t, leftOut
}
