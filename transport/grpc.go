package transport

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
)

// GRPCClient returns a gRPC client for a peer with one of the wanted roles. It reconnects quickly,
// and its writes block, as gRPC's flow control expects.
func (c Config) GRPCClient(addr string, want ...Role) (*grpc.ClientConn, error) {
	secure, err := c.tlsConfig(want)
	if err != nil {
		return nil, err
	}
	return grpc.NewClient("passthrough:///"+addr,
		grpc.WithTransportCredentials(grpcCredentials(secure)),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 250 * time.Millisecond},
			MinConnectTimeout: 2 * time.Second,
		}),
		grpc.WithContextDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := c.dialTCP(ctx, addr)
			if err != nil {
				return nil, err
			}
			return c.wrap(conn, addr), nil
		}))
}

// GRPCServer returns a gRPC server and the listener to serve it on. It admits every holder of a
// certificate from the CA, so each method must call CheckContext.
func (c Config) GRPCServer(addr string, opts ...grpc.ServerOption) (*grpc.Server, net.Listener, error) {
	secure, err := c.tlsConfig(nil)
	if err != nil {
		return nil, nil, err
	}
	l, err := c.listenTCP(addr)
	if err != nil {
		return nil, nil, err
	}
	own := []grpc.ServerOption{grpc.Creds(grpcCredentials(secure)), grpc.ConnectionTimeout(handshakeTimeout)}
	return grpc.NewServer(append(own, opts...)...), blockingListener{l, &c}, nil
}

// blockingListener accepts connections whose writes block.
type blockingListener struct {
	net.Listener
	config *Config
}

func (l blockingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.config.wrapAccepted(conn), nil
}

func grpcCredentials(secure *tls.Config) credentials.TransportCredentials {
	if secure == nil {
		return insecure.NewCredentials()
	}
	return credentials.NewTLS(secure)
}
