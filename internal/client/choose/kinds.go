package choose

import (
	"math"
	"math/bits"
	"slices"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// The kinds of stage, beside the usual one.
const (
	AllShards = pb.StageKind_STAGE_KIND_ALL_SHARDS
	Store     = pb.StageKind_STAGE_KIND_STORE
	Local     = pb.StageKind_STAGE_KIND_LOCAL
)

// Has reports whether the plan has a stage of any of these kinds.
func (p *Plan) Has(kinds ...pb.StageKind) bool {
	for i := range p.Stages {
		if slices.Contains(kinds, p.Stages[i].Kind) {
			return true
		}
	}
	return false
}

// Has reports whether any plan has a stage of that kind. c may be nil.
func (c *Compiled) Has(kind pb.StageKind) bool { return c != nil && c.withKind[kind] != 0 }

// LocalPools lists the local pools of the plans that a request offers.
func (c *Compiled) LocalPools(in *Input) (pools []string) {
	for set := c.withKind[Local]; set != 0; set &= set - 1 {
		p := &c.plans[bits.TrailingZeros16(set)]
		for _, st := range p.Stages {
			if st.Kind == Local && !slices.Contains(pools, st.Pool) && (in.Has == nil || in.Has(p.Name)) {
				pools = append(pools, st.Pool)
			}
		}
	}
	return pools
}

// closeFanOuts closes the plans that would fan out to a shard with no live gate, so that the request can have another.
func (r *round) closeFanOuts(shards []string) {
	for set := r.terms.withKind[AllShards]; set != 0; set &= set - 1 {
		i := bits.TrailingZeros16(set)
		for _, u := range r.terms.plans[i].uses {
			if u.AllShards && slices.ContainsFunc(shards, func(name string) bool {
				return r.terms.shard(name).in[u.Pool] == nil || r.pools[u.Pool].hasLost(name)
			}) {
				r.charges[i] = math.Inf(1)
			}
		}
	}
}
