package choose

import (
	"math"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// shard is what the terms say of one shard's name, in all pools.
type shard struct {
	in []*pb.ShardTerms // by pool; nil where the pool has no such shard

	// At the terms' own prices, which hold unless a client knows of a loss.
	charges []float64
	trim    float64
}

func (c *Compiled) compileShards() {
	c.shards, c.noShard = map[string]*shard{}, &shard{in: make([]*pb.ShardTerms, len(c.pools))}
	for i, p := range c.pools {
		if !p.Sharded {
			continue
		}
		c.sharded = append(c.sharded, i)
		for _, t := range p.Shards {
			if c.shards[t.Name] == nil {
				c.shards[t.Name] = &shard{in: make([]*pb.ShardTerms, len(c.pools))}
			}
			c.shards[t.Name].in[i] = t
		}
	}
	c.quote(c.noShard)
	for _, s := range c.shards {
		c.quote(s)
	}
}

func (c *Compiled) quote(s *shard) {
	prices, charges := c.prices, Charges{}
	s.trim = c.priceShard(s, &prices)
	c.Charge(&prices, &charges)
	s.charges = append(s.charges, charges[:len(c.plans)]...)
}

func (c *Compiled) shard(name string) *shard {
	if s := c.shards[name]; s != nil {
		return s
	}
	return c.noShard
}

// priceShard puts a shard's prices in place of its open pools', and returns its trim of the cutoff.
func (c *Compiled) priceShard(s *shard, prices *Prices) (trim float64) {
	for _, i := range c.sharded {
		if t := s.in[i]; t == nil || math.IsInf(prices.Pools[i], 1) {
			prices.Pools[i] = math.Inf(1)
		} else {
			prices.Pools[i], trim = priceOf(float64(t.Price), t.Closed), max(trim, float64(t.CutoffTrim))
		}
	}
	return trim
}
