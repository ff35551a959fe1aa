package ebbredis

import (
	"context"
	"errors"
	"net"
	"slices"

	"github.com/redis/go-redis/v9"
)

// watchConnections prepares a client that has connections of the plans'.
func watchConnections(c *redis.Client) {
	withholdAfterHandshake(c)
	markHandshakes(c)
}

// withholdAfterHandshake keeps back the commands of a plan that has ended during their connection's handshake,
// and keeps the connection. go-redis would send them, or close it if the handshake returned an error.
func withholdAfterHandshake(c *redis.Client) {
	type connectedKey struct{}
	c.AddHook(&tap{func(ctx context.Context, at *link, cmds []redis.Cmder) error {
		var args []any // The caller's, which others may be reading.
		err := at.next(context.WithValue(ctx, connectedKey{}, func() {
			if ctx.Err() != nil && args == nil && len(cmds) > 0 {
				args, *field[[]any](cmds[0], "args") = cmds[0].Args(), []any{withheld(cmds[0].Name())}
			}
		}), cmds)
		if args != nil {
			*field[[]any](cmds[0], "args"), err = args, ctx.Err()
			failAll(cmds, err)
		}
		return err
	}})
	onConnect := c.Options().OnConnect
	c.Options().OnConnect = func(ctx context.Context, conn *redis.Conn) error {
		if connected, ok := ctx.Value(connectedKey{}).(func()); ok {
			defer connected()
		}
		if onConnect == nil {
			return nil
		}
		return onConnect(ctx, conn)
	}
}

// unconnected is the error of a dial or a handshake, so the command that gets it was not written.
// A bare EOF could as well be that of a lost answer.
type unconnected struct{ error }

// Unwrap has the form that errors.Unwrap ignores, since go-redis passes a handshake's error through that.
func (u unconnected) Unwrap() []error { return []error{u.error} }

// handshakes is a hook that marks the errors of dials and handshakes as unconnected.
type handshakes struct{ *tap }

func markHandshakes(c *redis.Client) {
	type sendingKey struct{}
	c.AddHook(handshakes{&tap{func(ctx context.Context, at *link, cmds []redis.Cmder) error {
		// A handshake passes the hooks with the context of the command that needs the connection.
		first, nested := ctx.Value(sendingKey{}).(redis.Cmder)
		switch {
		case len(cmds) == 0:
			return at.next(ctx, cmds)
		case !nested:
			return at.next(context.WithValue(ctx, sendingKey{}, cmds[0]), cmds)
		}
		err := at.next(ctx, cmds)
		// go-redis goes on after most of a server's own errors.
		if err != nil && !errors.As(err, new(redis.Error)) && isHandshake(cmds[0]) && !isHandshake(first) {
			return unconnected{err}
		}
		return err
	}}})
}

func isHandshake(cmd redis.Cmder) bool {
	return slices.Contains([]string{"hello", "auth", "select", "readonly", "client"}, cmd.Name())
}

func (handshakes) DialHook(next redis.DialHook) redis.DialHook {
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := next(ctx, network, addr)
		if err != nil {
			return nil, unconnected{err}
		}
		return conn, nil
	}
}

// withheld is a command's name that cannot be encoded, so that nothing is written. It is its own error,
// and a redis.Error, which is the one kind after which go-redis uses a connection again.
type withheld string

func (w withheld) MarshalBinary() ([]byte, error) { return nil, w }
func (w withheld) Error() string                  { return string(w) }
func (withheld) RedisError()                      {}
