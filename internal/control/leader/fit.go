package leader

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/control/directory"
	"github.com/lanternfeed/ebb/internal/wire/peerwire"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// maxTerms is what a grant has room for, beside a view and the group that fills that.
// The limits on a configuration keep all but the shards under it.
const maxTerms = peerwire.MaxFrame - directory.ViewBytes - 32<<10

// fit leaves out the shards that a grant has no room for, from the pools that have the most. That closes them.
func fit(t *ebbv1.Terms) (fitted *ebbv1.Terms, leftOut int) {
	over := proto.Size(t) - maxTerms
	if over <= 0 {
		return t, 0
	}
	t = proto.CloneOf(t)
	for ; over > 0 && len(t.Pools) > 0; leftOut++ {
		p := slices.MaxFunc(t.Pools, func(a, b *ebbv1.PoolTerms) int { return len(a.Shards) - len(b.Shards) })
		last := len(p.Shards) - 1
		if last < 0 {
			break
		}
		over, p.Shards = over-proto.Size(&ebbv1.PoolTerms{Shards: p.Shards[last:]}), p.Shards[:last]
	}
	return t, leftOut
}
