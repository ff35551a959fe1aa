package policy

import (
	"github.com/lanternfeed/ebb/internal/client/choose"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// writeKinds adds to draft terms what concerns stores, local pools and stages that fan out.
func (b *Brain) writeKinds(t *pb.Terms) {
	for i, on := range b.pools {
		if on.Store {
			t.Pools[i].SlowReadUs = b.slowRead(on).Microseconds()
			t.Pools[i].SlowLoneReadUs = on.slowReadFor(b.storeNeed(on.Name).Span).Microseconds()
		}
		for j, p := range b.plans {
			for k, configured := range p.Stages {
				st := t.Plans[j].Stages[k]
				switch {
				case configured.Pool != on.Name:
					continue
				case on.Store:
					st.Kind = choose.Store
				case on.Local:
					st.Kind = choose.Local
				case configured.AllShards:
					st.Kind, st.Shards = choose.AllShards, uint32(len(on.shardNames))
				default:
					continue
				}
				st.Pool, st.KindPool = "", on.Name
			}
		}
	}
}
