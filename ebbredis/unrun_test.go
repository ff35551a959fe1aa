package ebbredis_test

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/lanternfeed/ebb/ebbredis"
)

// losesAnswers is a connection that breaks once it has sent the named command.
type losesAnswers struct {
	net.Conn
	of   string
	sent bool
}

func (c *losesAnswers) Write(p []byte) (int, error) {
	c.sent = strings.Contains(string(p), c.of)
	return c.Conn.Write(p)
}

func (c *losesAnswers) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.sent {
		_ = c.Close()
		return 0, io.EOF
	}
	return n, err
}

// demote makes a server the replica of one that never answers.
func demote(t *testing.T, replica *redis.Client) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = silent.Close() })
	host, port, _ := net.SplitHostPort(silent.Addr().String())
	if err := replica.Do(t.Context(), "replicaof", host, port).Err(); err != nil {
		t.Fatal(err)
	}
}

func TestADetachedCommandThatThePlansClientCannotRunGoesToBaselinesOnce(t *testing.T) {
	const keys = 6
	primary, _ := startRedis(t)
	replica, _ := startRedis(t)
	demote(t, replica)
	// open gives a Ring whose shard b is at the given socket.
	open := func(b string, loses bool) *redis.Ring {
		ring := redis.NewRing(&redis.RingOptions{
			Addrs: map[string]string{"a": "a:1", "b": "b:1"}, HeartbeatFn: alwaysUp, MaxRetries: -1, DialerRetries: 1,
			Dialer: func(ctx context.Context, _, addr string) (net.Conn, error) {
				if addr == "a:1" {
					return new(net.Dialer).DialContext(ctx, "unix", primary.Options().Addr)
				}
				conn, err := new(net.Dialer).DialContext(ctx, "unix", b)
				if loses && err == nil {
					conn = &losesAnswers{Conn: conn, of: "incr"}
				}
				return conn, err
			},
		})
		closing(t, ring)
		return ring
	}
	gone := primary.Options().Addr + "-gone"
	for name, c := range map[string]struct {
		forPlans          *redis.Ring
		on                func(*redis.Ring) redis.Cmdable
		together          bool // All keys are on shard b.
		attached, answers bool
	}{
		"commands":          {forPlans: open(gone, false), answers: true},
		"a pipeline":        {forPlans: open(gone, false), on: func(r *redis.Ring) redis.Cmdable { return r.Pipeline() }, answers: true},
		"a transaction":     {forPlans: open(gone, false), on: func(r *redis.Ring) redis.Cmdable { return r.TxPipeline() }, together: true, answers: true},
		"a replica's write": {forPlans: open(replica.Options().Addr, false), answers: true},
		"a lost answer":     {forPlans: open(primary.Options().Addr, true)},
		"the plan's own":    {forPlans: open(gone, false), together: true, attached: true},
	} {
		rdb := open(primary.Options().Addr, false)
		ebbredis.Store("features", rdb, c.forPlans)
		var names []string
		for i := 0; len(names) < keys; i++ {
			key := fmt.Sprint(name, i)
			if shard, _ := rdb.GetShardClientForKey(key); (shard.Options().Addr == "b:1") == (c.together || len(names)%2 == 0) {
				names = append(names, key)
			}
		}
		got := make(chan []redis.Cmder, 1)
		res := do(t.Context(), t, base, func(ctx context.Context) string {
			var on redis.Cmdable = rdb
			if c.on != nil {
				on = c.on(rdb)
			}
			if !c.attached {
				ctx = context.WithoutCancel(ctx)
			}
			var cmds []redis.Cmder
			for _, key := range names {
				cmds = append(cmds, on.Incr(ctx, key))
			}
			if pipe, ok := on.(redis.Pipeliner); ok {
				if _, err := pipe.Exec(ctx); err != nil {
					cmds[0].SetErr(err)
				}
			}
			got <- cmds
			return "plan"
		})
		for i, cmd := range <-got {
			ran := primary.Get(t.Context(), names[i]).Val()
			if res.Value != "base" || c.answers && cmd.Err() != nil || ran != map[bool]string{false: "1"}[c.attached] {
				t.Errorf("%s: got %v, which ran %q times, and the reply %q", name, cmd, ran, res.Value)
			}
		}
	}
}

func TestADetachedTransactionThatAReplicaAbortsGoesToBaselinesOnce(t *testing.T) {
	primary, _ := startRedis(t)
	replica, _ := startRedis(t)
	demote(t, replica)
	rdb := closing(t, redis.NewClient(&redis.Options{Network: "unix", Addr: primary.Options().Addr}))
	ebbredis.Store("features", rdb, closing(t, redis.NewClient(&redis.Options{Network: "unix", Addr: replica.Options().Addr})))
	got := make(chan error, 1)
	res := do(t.Context(), t, base, func(ctx context.Context) string {
		ctx = context.WithoutCancel(ctx)
		tx := rdb.TxPipeline()
		tx.Get(ctx, "k")
		got <- incrIn(ctx, tx, "n").Err()
		return "plan"
	})
	if err, ran := <-got, primary.Get(t.Context(), "n").Val(); err != nil || ran != "1" || res.Value != "base" {
		t.Errorf("got %v, from a command that ran %q times, and the reply %q", err, ran, res.Value)
	}
}

type dialer = func(ctx context.Context, network, addr string) (net.Conn, error)

func dialing(server *redis.Client) dialer {
	return func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", server.Options().Addr)
	}
}

// losing dials connections that break once they have sent the named command.
func losing(server *redis.Client, command string) dialer {
	return func(ctx context.Context, _, _ string) (net.Conn, error) {
		conn, err := dialing(server)(ctx, "", "")
		return &losesAnswers{Conn: conn, of: command}, err
	}
}

// withPlansOn returns a client of server, whose plans' client dials in its own way and tries each command once.
func withPlansOn(t *testing.T, server *redis.Client, dial dialer) *redis.Client {
	rdb := redis.NewClient(&redis.Options{Network: "unix", Addr: server.Options().Addr})
	ebbredis.Store("features", closing(t, rdb), closing(t, redis.NewClient(&redis.Options{
		Addr: "replica:1", Dialer: dial, MaxRetries: -1, DialerRetries: 1, ContextTimeoutEnabled: true,
	})))
	return rdb
}

// detached returns the error of a plan's detached work, which must fail that plan.
func detached(t *testing.T, work func(context.Context) error) error {
	t.Helper()
	got := make(chan error, 1)
	if res := do(t.Context(), t, base, func(ctx context.Context) string {
		got <- work(context.WithoutCancel(ctx))
		return "plan"
	}); res.Value != "base" {
		t.Errorf("the reply is %q", res.Value)
	}
	return <-got
}

func TestADetachedReadWhoseAnswerThePlansClientLosesIsAnswered(t *testing.T) {
	server, _ := startRedis(t)
	for name, on := range map[string]func(*redis.Client) redis.Cmdable{
		"a command":     func(c *redis.Client) redis.Cmdable { return c },
		"a pipeline":    func(c *redis.Client) redis.Cmdable { return c.Pipeline() },
		"a transaction": func(c *redis.Client) redis.Cmdable { return c.TxPipeline() },
	} {
		on := on(withPlansOn(t, server, losing(server, "strlen")))
		var length *redis.IntCmd
		err := detached(t, func(ctx context.Context) error {
			length = on.StrLen(ctx, "k")
			if pipe, ok := on.(redis.Pipeliner); ok {
				_, err := pipe.Exec(ctx)
				return err
			}
			return length.Err()
		})
		if err != nil || length.Val() != 1 {
			t.Errorf("%s: got %v and %v", name, length, err)
		}
	}
}

func TestADetachedPipelineThatMayHaveWrittenIsNotSentAgain(t *testing.T) {
	server, _ := startRedis(t)
	pipe := withPlansOn(t, server, losing(server, "strlen")).Pipeline()
	err := detached(t, func(ctx context.Context) error {
		pipe.StrLen(ctx, "k")
		return incrIn(ctx, pipe, "n").Err()
	})
	if ran := server.Get(t.Context(), "n").Val(); err == nil || ran != "1" {
		t.Errorf("got %v, from a command that ran %q times", err, ran)
	}
}

func TestADetachedReadWhoseHandshakeFailsIsAnswered(t *testing.T) {
	server, _ := startRedis(t)
	barred, _ := startRedis(t)
	if err := barred.Do(t.Context(), "acl", "setuser", "default", "-incr", "-strlen").Err(); err != nil {
		t.Fatal(err)
	}
	for name, dial := range map[string]dialer{
		"cut off at once":       losing(server, "hello"),
		"cut off at its end":    losing(server, "setinfo"),
		"an untrusted server":   func(context.Context, string, string) (net.Conn, error) { return nil, x509.UnknownAuthorityError{} },
		"a user with no rights": dialing(barred),
	} {
		rdb := withPlansOn(t, server, dial)
		err := detached(t, func(ctx context.Context) error { return rdb.StrLen(ctx, "k").Err() })
		for _, pipe := range []redis.Pipeliner{rdb.Pipeline(), rdb.TxPipeline()} {
			err = errors.Join(err, detached(t, func(ctx context.Context) error { return incrIn(ctx, pipe, name).Err() }))
		}
		err = errors.Join(err, detached(t, func(ctx context.Context) error { return rdb.Incr(ctx, name).Err() }))
		if ran := server.Get(t.Context(), name).Val(); err != nil || ran != "3" {
			t.Errorf("%s: got %v, from three commands that ran %q times", name, err, ran)
		}
	}
}

func TestADetachedScriptThatAnswersLikeARefusalRunsOnce(t *testing.T) {
	server, _ := startRedis(t)
	rdb := withPlansOn(t, server, dialing(server))
	err := detached(t, func(ctx context.Context) error {
		return rdb.Eval(ctx, "redis.call('incr', KEYS[1]) return redis.error_reply('BUSY with another holder')", []string{"n"}).Err()
	})
	if ran := server.Get(t.Context(), "n").Val(); err == nil || ran != "1" {
		t.Errorf("got %v, from a script that ran %q times", err, ran)
	}
}

// scriptOnlyOnThePrimary returns a client whose plans' server lacks a script, which counts its runs under "n".
func scriptOnlyOnThePrimary(t *testing.T) (rdb, replica *redis.Client, script *redis.Script) {
	primary, _ := startRedis(t)
	replica, _ = startRedis(t)
	script = redis.NewScript("return redis.call('incr', 'n')")
	if err := script.Load(t.Context(), primary).Err(); err != nil {
		t.Fatal(err)
	}
	return withPlansOn(t, primary, dialing(replica)), replica, script
}

func TestADetachedScriptThatThePlansServerLacksRunsOnBaselines(t *testing.T) {
	rdb, replica, script := scriptOnlyOnThePrimary(t)
	err := errors.Join(
		detached(t, func(ctx context.Context) error { return script.EvalSha(ctx, rdb, nil).Err() }),
		detached(t, func(ctx context.Context) error {
			_, err := rdb.Pipelined(ctx, func(pipe redis.Pipeliner) error { return script.EvalSha(ctx, pipe, nil).Err() })
			return err
		}))
	if ran := rdb.Get(t.Context(), "n").Val(); err != nil || ran != "2" {
		t.Errorf("got %v, from two scripts that ran %q times", err, ran)
	}
	err = detached(t, func(ctx context.Context) error { return script.Run(ctx, rdb, nil).Err() })
	if loaded := script.Exists(t.Context(), replica).Val(); err != nil || !loaded[0] {
		t.Errorf("Run gave %v, and left the plans' server with the script: %v", err, loaded)
	}
}
