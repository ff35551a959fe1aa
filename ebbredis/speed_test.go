package ebbredis_test

import (
	"context"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/ebbredis"
	"github.com/lanternfeed/ebb/ebbtest"
)

// answered is a hook that stands in for the server, so that only the hooks are timed.
type answered struct{ idleHook }

func (answered) ProcessHook(redis.ProcessHook) redis.ProcessHook {
	return func(context.Context, redis.Cmder) error { return nil }
}

func BenchmarkACommand(b *testing.B) {
	rdb, forPlans := redis.NewClient(&redis.Options{}), redis.NewClient(&redis.Options{})
	ebbredis.Store("features", rdb, forPlans)
	rdb.AddHook(answered{})
	forPlans.AddHook(answered{})
	b.Run("baseline", func(b *testing.B) {
		for b.Loop() {
			rdb.Get(b.Context(), "k")
		}
	})
	b.Run("plan", func(b *testing.B) {
		res, _ := ebb.Do(b.Context(), ebbtest.Enhanced(b, "deep", nil), ebb.Request{}, func(context.Context) (int, error) { return 0, nil },
			ebb.Plans[int]{"deep": func(ctx context.Context) (int, error) {
				for range b.N {
					forPlans.Get(ctx, "k")
				}
				return 1, nil
			}})
		if res.Value != 1 {
			b.Fatal(res.Err)
		}
	})
}
