package ebb

import (
	"context"

	"github.com/lanternfeed/ebb/internal/client"
)

// Read wraps one round trip to a store, such as Redis, that the configuration lists as a pool of the kind store.
//
// In a plan, it first waits for the plan's turn. The time that read takes decides how many plans may read at once, and an error fails the plan.
// A missing key is an answer, so return no error for it. Read in calls no larger than a large baseline's, one after another.
//
// Outside a plan it only calls read. Wrap baseline's reads too, so that Ebb learns which endpoints share the store.
// For go-redis, gRPC and HTTP, use Store in ebbredis, ebbgrpc or ebbhttp instead.
func Read[T any](ctx context.Context, store string, read func(context.Context) (T, error)) (value T, err error) {
	err = client.Read(ctx, store, func() (err error) {
		value, err = read(ctx)
		return err
	})
	return value, err
}
