package gate

import (
	"context"
	"os"
	"strconv"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const unguarded = "the gate serves no gRPC handler until gate.Config has the server's Interceptors, " +
	"or NoInterceptors (or EBB_NO_INTERCEPTORS=true) says that it has none"

// refusal is the answer to gRPC calls while they might bypass the server's authentication. It is
// no error of New's, since a server must start, and serve baseline, whatever is wrong with extra work.
func (c *Config) refusal() error {
	none, _ := strconv.ParseBool(os.Getenv("EBB_NO_INTERCEPTORS"))
	if len(c.Interceptors) > 0 || c.NoInterceptors || none {
		return nil
	}
	return status.Error(codes.FailedPrecondition, "ebb: "+unguarded)
}

// RegisterService offers a generated service's unary methods as extra work. It needs
// Config.Interceptors or Config.NoInterceptors.
func (g *Gate) RegisterService(desc *grpc.ServiceDesc, impl any) {
	if desc.ServiceName != pb.Tunnel_ServiceDesc.ServiceName {
		g.logRefusal(desc.ServiceName)
	}
	g.services.RegisterService(desc, impl)
}

// HandleOpaque answers every method that no registered service has, undecoded. It needs
// Config.Interceptors or Config.NoInterceptors.
func (g *Gate) HandleOpaque(f func(ctx context.Context, method string, in []byte) ([]byte, error)) {
	g.logRefusal("any")
	g.services.HandleOpaque(f)
}

func (g *Gate) logRefusal(service string) {
	if g.services.Refusal != nil {
		g.cfg.Logger.Error("ebb gate: "+unguarded, "service", service)
	}
}
