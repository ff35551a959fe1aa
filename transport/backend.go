package transport

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"strings"
	"syscall"
	"time"

	"google.golang.org/grpc"
)

// lookupTimeout bounds what CheckBackend adds to a start.
const lookupTimeout = 2 * time.Second

// DialBackend connects to a model server. That knows nothing of Ebb's certificates, so the connection is a
// *net.TCPConn whatever the Config. The zero Config stays on this machine. Like DialPatiently, it may carry baseline.
func (c Config) DialBackend(ctx context.Context, _, addr string) (net.Conn, error) {
	return c.DialBackendShowing(ctx, addr, nil)
}

// DialBackendShowing is DialBackend that gives show each socket before it connects.
func (c Config) DialBackendShowing(ctx context.Context, addr string, show func(syscall.RawConn)) (net.Conn, error) {
	plain := c.toBackend()
	plain.patient, plain.show = true, show
	return plain.dialTCP(ctx, withHost(addr))
}

// BackendGRPCClient is GRPCClient for a model server. Each of its connections goes through wrap.
func (c Config) BackendGRPCClient(addr string, wrap func(net.Conn) net.Conn) (*grpc.ClientConn, error) {
	return c.toBackend().grpcClient(withHost(addr), nil, wrap)
}

// withHost takes a port alone to be on this machine.
func withHost(addr string) string {
	if strings.HasPrefix(addr, ":") {
		return "127.0.0.1" + addr
	}
	return addr
}

func (c Config) toBackend() Config { return Config{Insecure: !c.onlyLoopback(), backend: true} }

// CheckBackend returns ErrOffLoopback if DialBackend would refuse every address of host. A name that cannot be looked up yet passes.
func (c Config) CheckBackend(host string) error {
	if !c.onlyLoopback() {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	permitted := func(ip netip.Addr) bool { return c.toBackend().permit(ip) == nil }
	if ips, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", host); len(ips) > 0 && !slices.ContainsFunc(ips, permitted) {
		return ErrOffLoopback
	}
	return nil
}
