package ebbredis

import (
	"errors"
	"maps"
	"slices"

	"github.com/redis/go-redis/v9"
)

var errScans = errors.New("ebbredis: where the two clients may use different servers, a plan's scan cannot have a timeout that ends before the cutoff")

func isScan(cmd redis.Cmder) bool {
	return slices.Contains([]string{"scan", "sscan", "hscan", "zscan"}, cmd.Name())
}

// sameServers reports whether the two clients were given the same addresses, and use no replicas that they find by themselves.
func sameServers(baseline, forPlans redis.UniversalClient) bool {
	switch ours := baseline.(type) {
	case *redis.Client:
		const bySentinel = "FailoverClient"
		theirs, ok := forPlans.(*redis.Client)
		return ok && ours.Options().Addr == theirs.Options().Addr && ours.Options().Addr != bySentinel
	case *redis.Ring:
		theirs, ok := forPlans.(*redis.Ring)
		return ok && maps.Equal(ours.Options().Addrs, theirs.Options().Addrs)
	case *redis.ClusterClient:
		theirs, ok := forPlans.(*redis.ClusterClient)
		return ok && len(ours.Options().Addrs) > 0 && slices.Equal(ours.Options().Addrs, theirs.Options().Addrs) && !ours.Options().ReadOnly && !theirs.Options().ReadOnly
	}
	return false
}
