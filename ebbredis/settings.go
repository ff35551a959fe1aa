package ebbredis

import (
	"fmt"
	"maps"
	"reflect"
	"slices"

	"github.com/redis/go-redis/v9"
)

// mismatch is an error if the same command could get another answer from forPlans. Addresses may differ, as a replica's do.
func mismatch(baseline, forPlans redis.UniversalClient) error {
	if want, got := settings(baseline), settings(forPlans); got != want {
		return fmt.Errorf("ebbredis: the client for plans has %s, so it cannot stand in for baseline's, which has %s", got, want)
	}
	return nil
}

// settings describes the options that decide where a key is looked for, and the form of its answer.
func settings(c redis.UniversalClient) string {
	db, protocol, shards := 0, 0, ""
	switch c := c.(type) {
	case interface{ Options() *redis.Options }:
		db, protocol = c.Options().DB, c.Options().Protocol
	case interface{ Options() *redis.ClusterOptions }:
		protocol = c.Options().Protocol
	case interface{ Options() *redis.RingOptions }:
		db, protocol = c.Options().DB, c.Options().Protocol
		shards = fmt.Sprintf(" on the shards %q", slices.Sorted(maps.Keys(c.Options().Addrs)))
	}
	if protocol != 2 {
		protocol = 3
	}
	return fmt.Sprintf("DB %d and Protocol %d%s", db, protocol, shards)
}

// dropSharedLimiter takes baseline's Limiter from a client of the plans', whose load and failures would have it refuse baseline.
func dropSharedLimiter(limiter *redis.Limiter, baseline redis.UniversalClient) {
	var baselines redis.Limiter
	switch c := baseline.(type) {
	case interface{ Options() *redis.Options }:
		baselines = c.Options().Limiter
	case interface{ Options() *redis.RingOptions }:
		baselines = c.Options().Limiter
	}
	// One that cannot be compared may be the same.
	if baselines != nil && (!reflect.ValueOf(baselines).Comparable() || baselines == *limiter) {
		*limiter = nil
	}
}
