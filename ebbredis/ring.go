package ebbredis

import (
	"errors"
	"fmt"

	"github.com/redis/go-redis/v9"
)

var errOpaqueRing = errors.New("ebbredis: this version of go-redis does not show where a Ring looks for a key, so plans cannot use one")

// A placer names the live shard that a Ring would ask for a key.
type placer interface{ Hash(key string) string }

// sameShards returns a check that both clients would look for some commands' keys in the same places. Each Ring keeps its
// own list of shards and drops those that it finds down. The others then answer for their keys, as missing.
func sameShards(baseline, forPlans redis.UniversalClient) func([]redis.Cmder) error {
	ours, isRing := baseline.(*redis.Ring)
	theirs, both := forPlans.(*redis.Ring)
	if !isRing || !both {
		return func([]redis.Cmder) error { return nil }
	}
	want, got := *field[placer](ours, "sharding"), *field[placer](theirs, "sharding")
	return func(cmds []redis.Cmder) error {
		if want == nil || got == nil {
			return errOpaqueRing
		}
		if ours.Len() != theirs.Len() {
			return fmt.Errorf("ebbredis: the Ring for plans has %d live shards, and baseline's has %d", theirs.Len(), ours.Len())
		}
		for _, cmd := range cmds {
			for _, arg := range cmd.Args() { // Only go-redis knows which is the key, and Rings that agree do so for any text.
				if key := keyText(arg); want.Hash(key) != got.Hash(key) {
					return fmt.Errorf("ebbredis: the Ring for plans looks on the shard %q where baseline's looks on %q", got.Hash(key), want.Hash(key))
				}
			}
		}
		return nil
	}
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
