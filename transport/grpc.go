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
	return c.grpcClient(addr, want, func(conn net.Conn) net.Conn { return conn })
}

func (c Config) grpcClient(addr string, want []Role, wrap func(net.Conn) net.Conn) (*grpc.ClientConn, error) {
	secure, err := c.tlsConfig(want)
	if err != nil {
		return nil, err
	}
	return grpc.NewClient("passthrough:///"+addr,
		grpc.WithTransportCredentials(c.grpcCredentials(secure)),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 250 * time.Millisecond},
			MinConnectTimeout: 2 * time.Second,
		}),
		grpc.WithContextDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := c.dialTCP(ctx, addr)
			if err != nil {
				return nil, err
			}
			return wrap(c.wrap(conn, addr)), nil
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
	own := []grpc.ServerOption{grpc.Creds(c.grpcCredentials(secure)), grpc.ConnectionTimeout(handshakeTimeout), grpc.MaxHeaderListSize(maxHeaderBytes)}
	return grpc.NewServer(append(own, opts...)...), wrapping{newCrowd(l, OpenFiles()), c.acceptedForGRPC}, nil
}

// acceptedForGRPC gives a guest the limit on silence that gRPC sets only on a bare *net.TCPConn.
func (c Config) acceptedForGRPC(conn net.Conn) net.Conn {
	if socket, err := conn.(*guest).SyscallConn(); err == nil {
		_ = limitSilence(socket, 2*silenceLimit) // It fails only on a connection that has.
	}
	return c.wrapAccepted(conn)
}

// guardedCredentials gives gRPC's connections the guards that the others have.
type guardedCredentials struct {
	credentials.TransportCredentials
	config Config
	secure *tls.Config // nil for plain TCP
}

func (c Config) grpcCredentials(secure *tls.Config) credentials.TransportCredentials {
	if secure == nil {
		return guardedCredentials{insecure.NewCredentials(), c, nil}
	}
	return guardedCredentials{credentials.NewTLS(secure), c, secure}
}

func (g guardedCredentials) Clone() credentials.TransportCredentials { return g }

func (g guardedCredentials) over(conn net.Conn) (net.Conn, credentials.TransportCredentials) {
	if g.secure == nil {
		return conn, g.TransportCredentials
	}
	conn, own := g.config.underTLS(conn, g.secure)
	return conn, credentials.NewTLS(own)
}

func (g guardedCredentials) ClientHandshake(ctx context.Context, authority string, conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	conn, inner := g.over(conn)
	return inner.ClientHandshake(ctx, authority, conn)
}

func (g guardedCredentials) ServerHandshake(conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	conn, inner := g.over(conn)
	conn, info, err := inner.ServerHandshake(conn)
	if err != nil {
		return nil, nil, err
	}
	return g.config.timeHeaders(conn), info, nil
}
