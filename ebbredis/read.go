package ebbredis

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lanternfeed/ebb/internal/client"
)

// A reader makes plans' round trips to one store, and judges their answers.
type reader struct {
	store   string
	missing missingScripts
	// sameShards fails while the two clients would look for the commands' keys in different places.
	sameShards func([]redis.Cmder) error
	passing    sync.Map // by command, its *passage
}

// A passage is a plan's read on its way through baseline's later hooks.
type passage struct {
	*way
	plan context.Context
	// failed is the store's first failure, which a hook may go on to hide.
	failed atomic.Pointer[error]
}

// trespass fails the plan, and sends only the commands of its detached work on through baseline's client. A hook may have given ctx no mark.
func (p *passage) trespass(ctx context.Context, why error, onBaselines sender, cmds []redis.Cmder) error {
	p.failed.CompareAndSwap(nil, &why)
	return trespass(p.plan, why, func(_ context.Context, cmds []redis.Cmder) error { return onBaselines(withoutPassage(ctx), cmds) }, cmds)
}

type passageKey struct{}

// stayingKey marks a read that has been let into baseline's connections. It meets the head again at a shard, and in a handshake.
type stayingKey struct{}

// withoutPassage makes later tails take a context's commands for baseline's.
func withoutPassage(ctx context.Context) context.Context {
	return context.WithValue(ctx, passageKey{}, (*passage)(nil))
}

// read waits for the plan's turn, and only then passes its commands to the later hooks. Earlier hooks
// are told of a refusal as of a caller that has left, since one such as a circuit breaker also serves baseline.
func (r *reader) read(ctx context.Context, cmds []redis.Cmder, on *way) (answer error) {
	timeout, _ := client.OwnLimits(ctx)
	made := false
	failure := client.Read(ctx, r.store, func() error {
		made = true
		p := &passage{way: on, plan: ctx}
		for _, cmd := range cmds {
			r.passing.Store(cmd, p)
		}
		defer func() {
			for _, cmd := range cmds {
				r.passing.Delete(cmd)
			}
		}()
		if answer = on.hooks(context.WithValue(withoutCutoff{ctx, timeout}, passageKey{}, p), slices.Clone(cmds)); p.failed.Load() != nil {
			return *p.failed.Load()
		}
		return failureOf(answer, cmds)
	})
	// A context that outlives its plan's failure was detached, and baseline may be waiting for the answer.
	if failure == nil || answer != nil || made && ctx.Err() == nil {
		return answer
	}
	failAll(cmds, context.Canceled)
	return context.Canceled
}

// passageOf is nil for baseline's commands. A hook may have replaced either the context or the commands.
func (r *reader) passageOf(ctx context.Context, cmds []redis.Cmder) *passage {
	if p, ok := ctx.Value(passageKey{}).(*passage); ok {
		return p
	}
	for _, cmd := range cmds {
		if p, ok := r.passing.Load(cmd); ok {
			return p.(*passage)
		}
	}
	return nil
}

// exchange sends commands on the plans' connections, and judges the store's own answers. onBaselines is the other way on.
func (r *reader) exchange(ctx context.Context, cmds []redis.Cmder, p *passage, onBaselines sender) error {
	var answer error
	if p.forPlans == nil {
		answer = onBaselines(context.WithValue(withoutPassage(ctx), stayingKey{}, true), cmds)
	} else {
		answer = (&shardCheck{sameShards: r.sameShards, passage: p, onBaselines: onBaselines}).around(ctx, cmds)
	}
	if len(cmds) == 1 { // go-redis would do this only after its hooks.
		cmds[0].SetErr(answer)
	}
	if withScripts := keepsNoScript(p.plan, cmds); p.forPlans != nil && (withScripts || failureOf(answer, cmds) != nil) && mayBeAwaited(p.plan) {
		if again, why := repeatable(cmds, withScripts); why != nil {
			client.ReadFailed(p.plan, r.store) // Trespassing ends the plan, after which the read looks cut short.
			failAll(again, nil)
			if answer = p.trespass(ctx, why, onBaselines, again); len(cmds) == 1 {
				cmds[0].SetErr(answer)
			} else if i := slices.IndexFunc(cmds, func(cmd redis.Cmder) bool { return cmd.Err() != nil }); i >= 0 {
				answer = cmds[i].Err()
			}
		}
	}
	for _, cmd := range cmds {
		r.missing.note(p.plan, cmd)
	}
	if err := failureOf(answer, cmds); err != nil {
		p.failed.CompareAndSwap(nil, &err)
	}
	return answer
}

// mayBeAwaited reports whether baseline may still be waiting for a plan's read. Only one with limits of its own may be detached.
func mayBeAwaited(read context.Context) bool {
	timeout, detached := client.OwnLimits(read)
	return read.Err() == nil && (timeout.IsZero() && detached || time.Now().Before(timeout))
}

// failureOf looks at each command too, since a pipeline returns only its first error.
func failureOf(answer error, cmds []redis.Cmder) error {
	if isFailure(answer) {
		return answer
	}
	for _, cmd := range cmds {
		if isFailure(cmd.Err()) {
			return cmd.Err()
		}
	}
	return nil
}

// isFailure is false for a missing key, and for a missing script, which is left to missingScripts.
func isFailure(err error) bool {
	return err != nil && !errors.Is(err, redis.Nil) && !isNoScript(err)
}

func failAll(cmds []redis.Cmder, err error) {
	for _, cmd := range cmds {
		cmd.SetErr(err)
	}
}

// withoutCutoff still ends waits for a connection, and retries, but states only the read's own timeout. The plan's
// cutoff would be put on the socket, and go-redis closes a connection whose read has timed out.
type withoutCutoff struct {
	context.Context
	timeout time.Time
}

func (c withoutCutoff) Deadline() (time.Time, bool) { return c.timeout, !c.timeout.IsZero() }

func (c withoutCutoff) Err() error {
	if err := c.Context.Err(); err == nil || !c.timeout.IsZero() && !time.Now().Before(c.timeout) {
		return err
	}
	return context.Canceled
}
