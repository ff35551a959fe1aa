package ebb

import (
	"context"

	"google.golang.org/grpc"

	"github.com/lanternfeed/ebb/internal/client"
)

// Stage returns, inside a plan, a connection for one of the plan's stages, to use
// with a generated gRPC client. A plan configured with "uses" has one stage for
// each pool, of the same name. Ebb picks the server for each call. Calls are
// unary, and pass through Config.Interceptors. A call that fails fails the plan.
func Stage(ctx context.Context, name string) grpc.ClientConnInterface {
	return client.Stage(ctx, name)
}
