package choose

import (
	"testing"
	"time"
)

func TestAShardTenTimesQuickerThanTheCutoffKeepsOneOfItsOwn(t *testing.T) {
	c := newTailClient()
	c.terms.Endpoints[0].CutoffUs, c.terms.Endpoints[0].SafeCutoffUs = 500_000, 500_000
	for _, pool := range c.terms.Pools {
		for _, shard := range pool.Shards {
			shard.CutoffTrim = map[string]float32{"a": 1}[shard.Name]
		}
	}
	serve := func(shard string, p99 time.Duration) time.Duration {
		in := request(2, 0, 0)
		in.Shard = shard
		d := c.Decide(begin, &in, c.random.Uint64())
		d.BaselineTook(spread(p99, c.random.NormFloat64()))
		return d.Cutoff
	}
	const p99 = 50 * ms
	// The slow shard slows further, and the terms follow it.
	for _, slow := range []time.Duration{600 * ms, 6000 * ms} {
		c.terms.Endpoints[0].CutoffUs, c.terms.Endpoints[0].SafeCutoffUs = slow.Microseconds()*5/6, slow.Microseconds()*5/6
		var mean time.Duration
		for range 100 {
			c.renew()
			serve("b", slow)
			for range 20 {
				cutoff := serve("a", p99)
				if mean += cutoff / 2000; cutoff > p99 {
					t.Fatalf("beside a shard of %v, one with a p99 of %v has a cutoff of %v", slow, p99, cutoff)
				}
			}
		}
		if mean < p99/2 {
			t.Errorf("beside a shard of %v, one with a p99 of %v has a mean cutoff of %v", slow, p99, mean)
		}
	}
}
