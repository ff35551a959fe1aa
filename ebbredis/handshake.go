package ebbredis

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lanternfeed/ebb/internal/client"
)

const connectWithin = 10 * time.Second

// withholdAfterHandshake keeps back the commands of a plan that has ended during their connection's handshake.
//
// go-redis then closes the connection. So another is opened apart from any plan, or a store whose handshake outlasts the cutoff would never have one.
func withholdAfterHandshake(c *redis.Client, admitted admittedKey) {
	var connecting atomic.Bool
	onConnect := c.Options().OnConnect
	c.Options().OnConnect = func(ctx context.Context, conn *redis.Conn) error {
		if onConnect != nil {
			if err := onConnect(context.WithValue(ctx, admitted, true), conn); err != nil {
				return err
			}
		}
		if !client.PlanHasEnded(ctx) {
			return nil
		}
		if !connecting.Swap(true) {
			go func() {
				defer connecting.Store(false)
				ctx, cancel := context.WithTimeout(context.Background(), connectWithin)
				defer cancel()
				c.Ping(ctx)
				_, _ = c.Pipelined(ctx, func(pipe redis.Pipeliner) error { return pipe.Ping(ctx).Err() }) // Pipelines have a pool of their own.
			}()
		}
		return context.Canceled
	}
}
