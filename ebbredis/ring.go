package ebbredis

import (
	"fmt"

	"github.com/redis/go-redis/v9"
)

// sameShards returns a check that both clients would look for some commands' keys in the same places. Each Ring keeps its
// own list of shards and drops those that it finds down. The others then answer for their keys, as missing.
func sameShards(baseline, forPlans redis.UniversalClient) func([]redis.Cmder) error {
	ours, isRing := baseline.(*redis.Ring)
	theirs, both := forPlans.(*redis.Ring)
	if !isRing || !both {
		return func([]redis.Cmder) error { return nil }
	}
	// A Ring shows only a shard's address, so a replica is known by the name that it was first given.
	replicas := map[[2]string]bool{}
	for name, addr := range ours.Options().Addrs {
		replicas[[2]string{addr, theirs.Options().Addrs[name]}] = true
	}
	return func(cmds []redis.Cmder) error {
		if ours.Len() != theirs.Len() {
			return fmt.Errorf("ebbredis: the Ring for plans has %d live shards, and baseline's has %d", theirs.Len(), ours.Len())
		}
		for _, cmd := range cmds {
			for _, arg := range cmd.Args() { // Only go-redis knows which is the key, and Rings that agree do so for any text.
				key := keyText(arg)
				if want, got := addrFor(ours, key), addrFor(theirs, key); want != got && !replicas[[2]string{want, got}] {
					return fmt.Errorf("ebbredis: the Ring for plans looks on %q where baseline's looks on %q", got, want)
				}
			}
		}
		return nil
	}
}

// addrFor is empty if the Ring has no live shard.
func addrFor(ring *redis.Ring, key string) string {
	shard, err := ring.GetShardClientForKey(key)
	if err != nil {
		return ""
	}
	return shard.Options().Addr
}

func keyText(arg any) string {
	switch arg := arg.(type) {
	case string:
		return arg
	case []byte:
		return string(arg)
	default:
		return fmt.Sprint(arg)
	}
}
