package node

import (
	"net"

	"google.golang.org/grpc"

	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lanternfeed"
)

// Rival is what another program runs in place of Ebb, in the treated half. Any field
// may be nil. A server's Env has no client and no Ebb, and lists the replicas of every cell.
type Rival struct {
	Client Strategies
	// Host makes the interceptor of one host's baseline address, or nil for none.
	Host func(Env) (grpc.UnaryServerInterceptor, error)
	// Gateway starts serving on the listener, for as long as the process lasts.
	Gateway func(Env, net.Listener) error
}

func (n *node) serverEnv(wire lanternfeed.Wire) Env {
	return Env{Strategy: n.Strategy, Fleet: n.fleet, Replicas: n.baselineAddrs(n.fleet.Pool(scenario.Opportunistic)), Wire: wire}
}

func (n *node) runGateway(rival Rival) error {
	if rival.Gateway != nil {
		wire := lanternfeed.Wire{Transport: n.transport(n.Addr), GRPC: n.GRPC}
		listener, err := wire.Transport.Listen(n.listenOn(n.Addr))
		if err != nil {
			return err
		}
		collectAfter(clientsGarbage)
		if err := rival.Gateway(n.serverEnv(wire), listener); err != nil {
			return err
		}
	}
	asked := n.follow(func(_, _ *Condition) {})
	n.report(Report{Ready: true})
	<-asked.Done()
	return nil
}
