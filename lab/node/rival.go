package node

import (
	"net"

	"google.golang.org/grpc"

	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lanternfeed"
)

// Rival is what another program runs in place of Ebb, in the treated half. Any field
// may be nil. A server's Env has no client and no Ebb, and lists the replicas of its zone.
type Rival struct {
	Client Strategies
	// Host makes the interceptor of one host's baseline address, or nil for none. A store takes none.
	Host func(Env) (grpc.UnaryServerInterceptor, error)
	// Gateway starts serving on the listener, for as long as the process lasts.
	Gateway func(Env, net.Listener) error
}

func (n *node) serverEnv(wire lanternfeed.Wire, pool scenario.Pool) Env {
	env := Env{Strategy: n.Strategy, Fleet: n.fleet, Replicas: n.replicasNear(n.fleet.Zones[n.Zone].Cells...), Wire: wire, Slots: n.Shape.HostCores}
	if pool == scenario.Opportunistic && n.backends.Batch.Max > 0 {
		env.Slots = n.backends.Batch.Slots(n.Shape.HostCores)
	}
	return env
}

// replicasNear gives the baseline addresses of the replicas in some cells, or of all if those have none.
func (n *node) replicasNear(cells ...int) []string {
	var near []int
	for _, cell := range cells {
		near = append(near, n.fleet.Cells[cell].Opportunistic...)
	}
	if near == nil {
		near = n.fleet.Pool(scenario.Opportunistic)
	}
	return n.baselineAddrs(near)
}

func (n *node) runGateway(rival Rival) error {
	if rival.Gateway != nil {
		wire := lanternfeed.Wire{Transport: n.transport(n.Addr, n.Zone), GRPC: n.GRPC}
		listener, err := wire.Transport.Listen(n.ListenOn(n.Addr))
		if err != nil {
			return err
		}
		collectAfter(clientsGarbage)
		if err := rival.Gateway(n.serverEnv(wire, scenario.Opportunistic), listener); err != nil {
			return err
		}
	}
	asked := n.follow(func(_, _ *Condition) {})
	n.report(Report{Ready: true})
	<-asked.Done()
	return nil
}
