package ebbredis

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/client"
)

var (
	errSubscribes = errors.New("ebbredis: a plan cannot subscribe, since a subscription is not a read that ends")
	errNoContext  = errors.New("ebbredis: a call on the plans' client needs its plan's context, which context.Background and AutoPipeline drop")
)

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
		withholdAfterHandshake(single)
	}
	eachShard(forPlans, func(shard *redis.Client) {
		shard.AddHook(onDial{r.read, noSubscriptions})
		withholdAfterHandshake(shard)
	})
}

// admittedKey marks a call that has passed a reader's hook. It meets that again at a shard, and in a handshake.
type admittedKey struct{ *reader }

// readWithContext refuses what may be a plan's call that would take no turn. It lets a health check pass.
func (r *reader) readWithContext(ctx context.Context, cmds []redis.Cmder, next sender) error {
	if ctx != context.Background() {
		return r.read(ctx, cmds, next)
	}
	if len(cmds) == 1 && cmds[0].Name() == "ping" {
		return next(context.WithValue(ctx, admittedKey{r}, true), cmds)
	}
	return failAll(cmds, errNoContext)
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
