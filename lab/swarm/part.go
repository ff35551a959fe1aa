package swarm

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/peer"
	"github.com/lanternfeed/ebb/internal/ops/server"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// spec tells a child process what to be. Exactly one field is set.
type spec struct {
	Server  *serverSpec
	Gates   *gatesSpec
	Clients *clientsSpec
	Served  *servedSpec
}

type serverSpec struct {
	Role, Addr, Dir      string
	Controllers, Ledgers []string
	Config               string
}

type gatesSpec struct {
	Relays []string
	Pool   string
	// Process is the host part of the gates' addresses, which nobody dials.
	Process       string
	Count, Shards int
	Shape
}

// Part plays one process of a swarm, as told on in, until in ends.
func Part(in io.Reader, out io.Writer) error {
	orders := json.NewDecoder(in)
	var s spec
	if err := orders.Decode(&s); err != nil {
		return fmt.Errorf("only a swarm starts its parts: %w", err)
	}
	if s.Clients != nil {
		return startClients(*s.Clients).serve(orders, json.NewEncoder(out))
	}
	if s.Served != nil {
		return serve(*s.Served, orders, json.NewEncoder(out))
	}
	ctx, orphaned := context.WithCancel(context.Background())
	defer orphaned()
	go func() {
		_, _ = io.Copy(io.Discard, in)
		orphaned()
	}()
	if s.Server != nil {
		return server.Run(ctx, server.Config{
			Controller: s.Server.Role == controllerRole, Ledger: s.Server.Role == ledgerRole, Relay: s.Server.Role == relayRole,
			Listen: s.Server.Addr, RelayListen: s.Server.Addr, DataDir: s.Server.Dir,
			Controllers: s.Server.Controllers, Ledgers: s.Server.Ledgers, InitialConfig: []byte(s.Server.Config),
		})
	}
	for i := range s.Gates.Count {
		startGate(*s.Gates, i)
	}
	<-ctx.Done()
	return nil
}

// startGate starts a session that reports baseline alone.
func startGate(s gatesSpec, index int) {
	cfg := peer.GateConfig{
		Relays: s.Relays, Pool: s.Pool, Addr: fmt.Sprint(s.Process, ":", index), Cores: 1,
		Logger: slog.New(slog.DiscardHandler),
	}
	if s.Shards > 0 {
		cfg.Shard = shardName(index % s.Shards)
	}
	if all := s.services(); s.Pool == servingPool {
		cfg.Pool = all[index%len(all)].serving
	}
	last := mono.Now()
	cfg.Report = func() *ebbv1.GateReport {
		span := mono.Now().Sub(last)
		last = last.Add(span)
		return gateReport(s.Pool, span)
	}
	peer.StartGate(cfg)
}
