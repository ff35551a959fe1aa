package ebbredis

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/client"
)

var errSubscribes = errors.New("ebbredis: a plan cannot subscribe, since a subscription is not a read that ends")

// upkeep is the commands that need no plan: go-redis's own for its connections, health checks, and the loading of scripts.
var upkeep = []string{"auth", "client", "hello", "ping", "readonly", "script", "select"}

// A reader makes the round trips of the plans' client, and judges their answers.
type reader struct {
	store *client.Store
	// mismatch is why the plans' client could answer otherwise than baseline's, if so.
	mismatch   error
	sameShards func([]redis.Cmder) error
}

func hookPlans(s *client.Store, baseline, forPlans redis.UniversalClient) {
	r := &reader{s, mismatch(baseline, forPlans), sameShards(baseline, forPlans)}
	noSubscriptions := func(ctx context.Context, _ func(context.Context) error) error {
		return extra.Refuse(ctx, errSubscribes)
	}
	forPlans.AddHook(onDial{r.readWithContext, noSubscriptions})
	if single, ok := forPlans.(*redis.Client); ok {
		r.prepare(single, baseline)
	}
	eachShard(forPlans, func(shard *redis.Client) {
		shard.AddHook(onDial{r.read, noSubscriptions})
		r.prepare(shard, baseline)
	})
}

// prepare is for a client that has connections of its own.
func (r *reader) prepare(c *redis.Client, baseline redis.UniversalClient) {
	dropSharedLimiter(&c.Options().Limiter, baseline)
	withholdAfterHandshake(c, admittedKey{r})
}

// admittedKey marks a call that has passed a reader's hook. It meets that again at a shard, and in a handshake.
type admittedKey struct{ *reader }

// readWithContext refuses what may be a plan's call that would take no turn.
func (r *reader) readWithContext(ctx context.Context, cmds []redis.Cmder, next sender) error {
	if _, isExtra := extra.From(ctx); isExtra || ctx.Value(admittedKey{r}) != nil {
		return r.read(ctx, cmds, next)
	}
	if slices.ContainsFunc(cmds, func(cmd redis.Cmder) bool { return !slices.Contains(upkeep, cmd.Name()) }) {
		return failAll(cmds, fmt.Errorf("%w: %w", context.Canceled, r.store.RefuseStray()))
	}
	return next(context.WithValue(ctx, admittedKey{r}, true), cmds)
}

// read tells earlier hooks of a refusal as of a caller that has left, since one such as a circuit breaker may also serve baseline.
func (r *reader) read(ctx context.Context, cmds []redis.Cmder, next sender) (answer error) {
	if _, isExtra := extra.From(ctx); !isExtra || ctx.Value(admittedKey{r}) != nil {
		return next(ctx, cmds)
	}
	if err := cmp.Or(r.mismatch, r.sameShards(cmds)); err != nil {
		return failAll(cmds, fmt.Errorf("%w: %w", context.Canceled, extra.Refuse(ctx, err)))
	}
	sending := context.WithValue(withoutCutoff{ctx, client.OwnTimeout(ctx)}, admittedKey{r}, true)
	failure := r.store.OnPlans(ctx, func() error {
		if answer = next(sending, cmds); len(cmds) == 1 { // go-redis would do this only after its hooks.
			cmds[0].SetErr(answer)
		}
		return cmp.Or(judge(ctx, answer, cmds), r.sameShards(cmds))
	})
	if failure == nil || answer != nil {
		return answer
	}
	return failAll(cmds, fmt.Errorf("%w: %w", context.Canceled, failure))
}

// judge returns the store's failure, if any. It looks at each command too, since a pipeline returns only its first error.
//
// A missing script is no fault of the store's, and the plan must go on for Script.Run to send it. But that plan is not served.
func judge(ctx context.Context, answer error, cmds []redis.Cmder) error {
	failureIn := func(err error) error {
		switch {
		case err == nil || errors.Is(err, redis.Nil):
			return nil
		case redis.HasErrorPrefix(err, "NOSCRIPT"):
			extra.Spoil(ctx, err)
			return nil
		}
		return err
	}
	failure := failureIn(answer)
	for _, cmd := range cmds {
		failure = cmp.Or(failure, failureIn(cmd.Err()))
	}
	return failure
}

func failAll(cmds []redis.Cmder, err error) error {
	for _, cmd := range cmds {
		cmd.SetErr(err)
	}
	return err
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
