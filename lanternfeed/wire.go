package lanternfeed

import (
	"net"

	"google.golang.org/grpc"

	"github.com/lanternfeed/ebb/lane"
	"github.com/lanternfeed/ebb/transport"
)

// Wire is how frontends reach hosts for baseline. Both ends must agree on GRPC.
type Wire struct {
	Transport transport.Config
	// GRPC uses grpc-go in place of lanes, at several times the CPU per call.
	GRPC bool
}

// Conn is a connection to one host, which dials again by itself when it breaks.
type Conn interface {
	grpc.ClientConnInterface
	Close() error
}

// Dial returns a connection to the host at addr, without waiting for the network.
func (w Wire) Dial(addr string) (Conn, error) {
	if w.GRPC {
		return w.Transport.GRPCClient(addr)
	}
	return lane.Dial(w.Transport, addr), nil
}

// listener is a server that is bound to its address but not yet serving.
type listener struct {
	grpc.ServiceRegistrar
	addr  net.Addr
	serve func() error
	stop  func()
}

func (w Wire) listen(addr string, intercept grpc.UnaryServerInterceptor) (listener, error) {
	if w.GRPC {
		server, lis, err := w.Transport.GRPCServer(addr, grpc.UnaryInterceptor(intercept))
		if err != nil {
			return listener{}, err
		}
		return listener{server, lis.Addr(), func() error { return server.Serve(lis) }, server.Stop}, nil
	}
	lis, err := w.Transport.Listen(addr)
	if err != nil {
		return listener{}, err
	}
	server := lane.NewServer(intercept)
	return listener{server, lis.Addr(), func() error { return server.Serve(lis) }, func() { server.Close() }}, nil
}
