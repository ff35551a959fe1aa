package node

import (
	"context"
	"log/slog"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/host/proxy"
	"github.com/lanternfeed/ebb/lab/scenario"
	pb "github.com/lanternfeed/ebb/lanternfeed/proto/lanternfeed/v1"
)

// The defaults of `ebb proxy`.
const (
	proxyTimeout = 30 * time.Second
	proxyNotice  = 200 * time.Millisecond
)

// BehindProxy reports whether a host is a model server with `ebb proxy` in front of it.
func (s *Setup) BehindProxy(f *scenario.Fleet, host int) bool {
	return !s.Bare && f.Scenario.Service.Batch != nil && f.Hosts[host].Pool == scenario.Opportunistic
}

// backendAddr is where a model server listens for its proxy, which is on the same machine.
func (n *node) backendAddr() string {
	_, port, _ := net.SplitHostPort(n.Hosts[n.Host].Baseline)
	return net.JoinHostPort("127.0.0.1", port)
}

// runProxy is `ebb proxy`, with the slots that its guide gives for a server that batches.
func (n *node) runProxy() error {
	cfg := n.gateConfig()
	cfg.Slots, cfg.Cores = n.backends.Batch.Slots(n.Shape.HostCores), n.Shape.HostCores
	cfg.Logger, cfg.Interceptors = slog.Default(), []grpc.UnaryServerInterceptor{n.countPayload}
	collectAfter(hostGarbage)
	p, err := proxy.New(proxy.Config{Gate: *cfg, Backend: "grpc://" + n.backendAddr(), Timeout: proxyTimeout, Notice: proxyNotice})
	if err != nil {
		return err
	}
	asked := n.follow(func(was, now *Condition) { applyToGate(p.Gate(), was, now) })
	n.report(Report{Ready: true})
	p.Run(asked)
	return nil
}

// countPayload reports a call's bytes here, since the model server cannot see where they came from.
func (n *node) countPayload(ctx context.Context, in any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	call, _ := in.([]byte)
	var head pb.CandidatesRequest // Every call has its job in the same field.
	unreadable := proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(call, &head)
	out, err := handle(ctx, in)
	answer, _ := out.([]byte)
	if from, ok := peer.FromContext(ctx); ok && unreadable == nil {
		job := head.GetJob()
		n.report(Report{Payload: n.payload(job.GetRequest(), scenario.Plan(job.GetPlan()), len(call)+len(answer), from.Addr, true)})
	}
	return out, err
}
