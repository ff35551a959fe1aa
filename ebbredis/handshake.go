package ebbredis

import (
	"context"

	"github.com/redis/go-redis/v9"
)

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

// withheld is a command's name that cannot be encoded, so that nothing is written. It is its own error,
// and a redis.Error, which is the one kind after which go-redis uses a connection again.
type withheld string

func (w withheld) MarshalBinary() ([]byte, error) { return nil, w }
func (w withheld) Error() string                  { return string(w) }
func (withheld) RedisError()                      {}
