// Package ebbredis lets plans read Redis, Valkey or anything else that go-redis speaks to, as a pool of the kind store.
package ebbredis

import (
	"context"
	"errors"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/client"
)

// Hook returns a hook for the client that baseline uses. It treats each command or pipeline as one
// ebb.Read of the named store, and sends those of plans through forPlans, which must be a second
// client for the same servers. So a plan never holds a connection that baseline is waiting for.
//
//	rdb.AddHook(ebbredis.Hook("features", redis.NewClient(&redis.Options{Addr: addr})))
//
// Any error but redis.Nil fails the plan. A command that has been sent is read to its end even if
// the plan is abandoned, which keeps its connection usable.
func Hook(store string, forPlans redis.UniversalClient) redis.Hook { return hook{store, forPlans} }

type hook struct {
	store    string
	forPlans redis.UniversalClient
}

func (hook) DialHook(next redis.DialHook) redis.DialHook { return next }

func (h hook) ProcessHook(next redis.ProcessHook) redis.ProcessHook {
	return func(ctx context.Context, cmd redis.Cmder) error {
		if _, isExtra := extra.From(ctx); !isExtra {
			return client.Read(ctx, h.store, func() error { return next(ctx, cmd) })
		}
		return h.read(ctx, []redis.Cmder{cmd}, func(ctx context.Context) error { return h.forPlans.Process(ctx, cmd) })
	}
}

func (h hook) ProcessPipelineHook(next redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return func(ctx context.Context, cmds []redis.Cmder) error {
		if _, isExtra := extra.From(ctx); !isExtra {
			return client.Read(ctx, h.store, func() error { return next(ctx, cmds) })
		}
		pipe := h.forPlans.Pipeline()
		// go-redis has put these two around a transaction, and will do so again.
		if last := len(cmds) - 1; last > 0 && cmds[0].Name() == "multi" && cmds[last].Name() == "exec" {
			pipe, cmds = h.forPlans.TxPipeline(), cmds[1:last]
		}
		return h.read(ctx, cmds, func(ctx context.Context) error {
			_ = pipe.BatchProcess(ctx, cmds...) // It only queues them.
			_, err := pipe.Exec(ctx)
			return err
		})
	}
}

// read sends a plan's commands, and returns what go-redis would.
func (h hook) read(ctx context.Context, cmds []redis.Cmder, send func(context.Context) error) (answer error) {
	failure := client.Read(ctx, h.store, func() error {
		if answer = send(withoutDeadline{ctx}); isFailure(answer) {
			return answer
		}
		for _, cmd := range cmds { // A pipeline returns only its first error.
			if isFailure(cmd.Err()) {
				return cmd.Err()
			}
		}
		return nil
	})
	if failure == nil || answer != nil {
		return answer
	}
	for _, cmd := range cmds {
		cmd.SetErr(failure)
	}
	return failure
}

// isFailure is false for a missing key, and for a missing script, which Script.Run goes on to load.
func isFailure(err error) bool {
	return err != nil && !errors.Is(err, redis.Nil) && !redis.HasErrorPrefix(err, "NOSCRIPT")
}

// withoutDeadline still ends waits for a connection, and retries. A deadline would be
// put on the socket, and go-redis closes a connection whose read has timed out.
type withoutDeadline struct{ context.Context }

func (withoutDeadline) Deadline() (time.Time, bool) { return time.Time{}, false }
