// Package ebbredis lets plans read Redis, Valkey or anything else that go-redis speaks to, as a pool of the kind store.
package ebbredis

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/client"
)

var (
	errOtherClient = errors.New("ebbredis: a plan may use only the client that was given to Store, " +
		"and not one from its Conn, Watch, WithTimeout or ForEach methods")
	errSubscribes = errors.New("ebbredis: a plan cannot subscribe, since a subscription is not a read that ends")
)

// Store hooks the client that baseline uses. It treats each command or pipeline as one
// ebb.Read of the named store, and sends those of plans through forPlans, which must be a second
// client for the same servers. So a plan never holds a connection that baseline is waiting for.
//
//	ebbredis.Store("features", rdb, redis.NewClient(&redis.Options{Addr: addr}))
//
// Any error but redis.Nil fails the plan. So does a command on a client that was derived from baseline,
// such as a Conn, since forPlans cannot stand in for it, and so does a subscription. A command that has been
// sent is read to its end even if the plan is abandoned, which keeps its connection usable.
//
// Call Store before forPlans is first used.
func Store(store string, baseline, forPlans redis.UniversalClient) {
	h := &hook{store: store, baseline: baseline, forPlans: forPlans}
	baseline.AddHook(h)
	eachShard(baseline, func(shard *redis.Client) { shard.AddHook(h) })
	if single, ok := forPlans.(*redis.Client); ok {
		checkAfterHandshake(single)
	}
	eachShard(forPlans, checkAfterHandshake)
}

// checkAfterHandshake keeps back a command whose plan has ended during its connection's handshake. go-redis would send it.
func checkAfterHandshake(c *redis.Client) {
	onConnect := c.Options().OnConnect
	c.Options().OnConnect = func(ctx context.Context, conn *redis.Conn) error {
		if onConnect != nil {
			if err := onConnect(ctx, conn); err != nil {
				return err
			}
		}
		return ctx.Err()
	}
}

// eachShard calls f for the shards that c has, if any, and for those that it gets later.
func eachShard(c redis.UniversalClient, f func(*redis.Client)) {
	shards, ok := c.(sharded)
	if !ok {
		return
	}
	shards.OnNewNode(f)
	// With a context that has ended, a cluster's client lists the nodes that it knows and dials none.
	ended, cancel := context.WithCancel(context.Background())
	cancel()
	_ = shards.ForEachShard(ended, func(_ context.Context, shard *redis.Client) error {
		f(shard)
		return nil
	})
}

// sharded is a Ring or a ClusterClient. It hands out its shards' clients, which do not inherit its hooks.
type sharded interface {
	OnNewNode(func(*redis.Client))
	ForEachShard(context.Context, func(context.Context, *redis.Client) error) error
}

type hook struct {
	store              string
	baseline, forPlans redis.UniversalClient
	missing            missingScripts
}

// A link is the hook's place in one chain of hooks. go-redis builds new chains for each client that it
// derives, and does not say for which. So a link finds out by whether a PING on baseline comes to it.
type link struct {
	once       sync.Once
	onBaseline bool
}

// probeKey holds the *link that sent a PING, which goes no further than the hook.
type probeKey struct{}

// route runs a call through next or, if it is a plan's, through divert. ping must take the call's path through baseline.
func (l *link) route(ctx context.Context, store string, ping func(context.Context), next, divert func() error) error {
	if sender, isProbe := ctx.Value(probeKey{}).(*link); isProbe {
		sender.onBaseline = sender == l
		return nil
	}
	if _, isExtra := extra.From(ctx); !isExtra {
		return client.Read(ctx, store, next)
	}
	l.once.Do(func() { ping(context.WithValue(context.Background(), probeKey{}, l)) })
	if !l.onBaseline {
		return extra.Trespass(ctx, errOtherClient, next)
	}
	return divert()
}

// DialHook refuses a plan's subscription. That passes no command hook, but it alone dials with its caller's context.
func (*hook) DialHook(next redis.DialHook) redis.DialHook {
	return func(ctx context.Context, network, addr string) (conn net.Conn, err error) {
		if _, isExtra := extra.From(ctx); !isExtra {
			return next(ctx, network, addr)
		}
		err = extra.Trespass(ctx, errSubscribes, func() (err error) {
			conn, err = next(ctx, network, addr)
			return err
		})
		return conn, err
	}
}

func (h *hook) ProcessHook(next redis.ProcessHook) redis.ProcessHook {
	var l link
	return func(ctx context.Context, cmd redis.Cmder) error {
		ping := func(ctx context.Context) { h.baseline.Ping(ctx) }
		return l.route(ctx, h.store, ping, func() error { return next(ctx, cmd) }, func() error { return h.readOne(ctx, cmd) })
	}
}

func (h *hook) ProcessPipelineHook(next redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	var l link
	return func(ctx context.Context, cmds []redis.Cmder) error {
		open, queued := redis.UniversalClient.Pipeline, cmds
		// go-redis has put these two around a transaction, and will do so again.
		if last := len(cmds) - 1; last > 0 && cmds[0].Name() == "multi" && cmds[last].Name() == "exec" {
			open, queued = redis.UniversalClient.TxPipeline, cmds[1:last]
		}
		ping := func(ctx context.Context) { _ = exec(ctx, open(h.baseline), redis.NewStatusCmd(ctx, "ping")) }
		err := l.route(ctx, h.store, ping, func() error { return next(ctx, cmds) }, func() error {
			return h.read(ctx, queued, isFailure, func(ctx context.Context) error { return exec(ctx, open(h.forPlans), queued...) })
		})
		if errors.Is(err, errOtherClient) {
			failAll(cmds, err)
		}
		return err
	}
}

func exec(ctx context.Context, pipe redis.Pipeliner, cmds ...redis.Cmder) error {
	_ = pipe.BatchProcess(ctx, cmds...) // It only queues them.
	_, err := pipe.Exec(ctx)
	return err
}

func failAll(cmds []redis.Cmder, err error) {
	for _, cmd := range cmds {
		cmd.SetErr(err)
	}
}

// readOne sends a plan's single command. Only there can Script.Run make up for a missing script.
func (h *hook) readOne(ctx context.Context, cmd redis.Cmder) error {
	fails := func(err error) bool { return isFailure(err) && !isNoScript(err) }
	err := h.read(ctx, []redis.Cmder{cmd}, fails, func(ctx context.Context) error { return h.forPlans.Process(ctx, cmd) })
	if isNoScript(err) {
		h.missing.add(ctx, cmd, err)
	} else {
		h.missing.ran(ctx, cmd)
	}
	return err
}

// read sends a plan's commands, and returns what go-redis would.
func (h *hook) read(ctx context.Context, cmds []redis.Cmder, fails func(error) bool, send func(context.Context) error) (answer error) {
	timeout, _ := client.OwnLimits(ctx)
	failure := client.Read(ctx, h.store, func() error {
		if answer = send(withoutCutoff{ctx, timeout}); fails(answer) {
			return answer
		}
		for _, cmd := range cmds { // A pipeline returns only its first error.
			if fails(cmd.Err()) {
				return cmd.Err()
			}
		}
		return nil
	})
	if failure == nil || answer != nil {
		return answer
	}
	failAll(cmds, failure)
	return failure
}

// isFailure is false for a missing key.
func isFailure(err error) bool {
	return err != nil && !errors.Is(err, redis.Nil)
}

// withoutCutoff still ends waits for a connection, and retries, but states only the read's own timeout. The plan's
// cutoff would be put on the socket, and go-redis closes a connection whose read has timed out.
type withoutCutoff struct {
	context.Context
	timeout time.Time
}

func (c withoutCutoff) Deadline() (time.Time, bool) { return c.timeout, !c.timeout.IsZero() }
