// Package server runs any set of the roles controller, ledger and relay in one process.
package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/control/controller"
	"github.com/lanternfeed/ebb/internal/control/relay"
	"github.com/lanternfeed/ebb/internal/ops/admin"
	"github.com/lanternfeed/ebb/internal/quorum"
	"github.com/lanternfeed/ebb/internal/value/ledger"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/wire/identity"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

// Server is one running process. A field is nil if it lacks the role.
type Server struct {
	cfg        Config
	pin        *identity.Pin
	listener   net.Listener
	controller *controller.Controller
	ledger     *ledger.Node
	relay      *relay.Relay
	// These reach the two groups, wherever their addresses are known.
	controllers *admin.Client
	ledgers     *ledgerclient.Client

	failed  chan error     // has room for the listener and each group
	closers []func() error // run last to first
	close   sync.Once
}

// Start returns once the server listens, without waiting for its groups.
func Start(cfg Config) (_ *Server, err error) {
	if err := cfg.Validate(); err != nil {
		return nil, err
	}
	if cfg.WallClock == nil {
		cfg.WallClock = time.Now
	}
	if cfg.Logger == nil {
		cfg.Logger = slog.Default()
	}
	pin, _ := identity.NewPin(cfg.Transport.Cluster) // It was just checked.
	s := &Server{cfg: cfg, pin: pin, failed: make(chan error, 3)}
	defer func() {
		if err != nil {
			err = errors.Join(err, s.Close())
		}
	}()
	if cfg.stores() {
		err = s.startGroups()
	} else {
		err = s.dialGroups()
	}
	if err != nil {
		return nil, err
	}
	if cfg.Relay {
		if s.relay, err = relay.Start(relay.Config{
			Listen: cfg.RelayListen, Transport: cfg.Transport, Pin: pin, Controllers: s.cfg.Controllers, Ledgers: s.cfg.Ledgers,
			MaxPeers: cfg.MaxPeers, NoDetection: cfg.NoDetection, Zone: spelling.Key(cfg.Zone), OnGate: cfg.OnGate, Logger: cfg.Logger.With("role", "relay"),
		}); err != nil {
			return nil, fmt.Errorf("relay: %w", err)
		}
		s.closers = append(s.closers, s.relay.Close)
	}
	s.followGroups()
	return s, nil
}

// startGroups opens the controller and the ledger on one gRPC server, which is
// stopped after them so that they can hand leadership over.
func (s *Server) startGroups() error {
	rpc, listener, err := s.cfg.Transport.GRPCServer(s.cfg.Listen, s.identityChecks()...)
	if err != nil {
		return err
	}
	var serving sync.WaitGroup
	s.listener = listener
	s.closers = append(s.closers, func() error {
		rpc.Stop()
		listener.Close() // In case Serve never ran.
		serving.Wait()
		return nil
	})
	if err := s.cfg.seat(listener.Addr()); err != nil {
		return err
	}
	if err := s.dialGroups(); err != nil {
		return err
	}
	var nodes []*quorum.Node
	if s.cfg.Ledger {
		if s.ledger, err = ledger.Open(ledger.Config{Quorum: s.group(admin.LedgerGroup, s.cfg.Ledgers), WallClock: s.cfg.WallClock}); err != nil {
			return fmt.Errorf("ledger: %w", err)
		}
		s.closers = append(s.closers, s.ledger.Close)
		s.ledger.Register(rpc)
		nodes = append(nodes, s.ledger.Group())
	}
	if s.cfg.Controller {
		if err := s.openController(); err != nil {
			return fmt.Errorf("controller: %w", err)
		}
		s.controller.Register(rpc)
		nodes = append(nodes, s.controller.Group())
	} else {
		ebbv1.RegisterAdminServer(rpc, signpost{locate: s.locate})
	}
	if s.cfg.Bootstrap {
		if err := s.bootstrap(nodes); err != nil {
			return err
		}
	}
	quorum.Register(rpc, nodes...)
	serving.Go(func() {
		if err := rpc.Serve(listener); err != nil && !errors.Is(err, grpc.ErrServerStopped) {
			s.failed <- err
		}
	})
	return nil
}

func (s *Server) dialGroups() (err error) {
	if len(s.cfg.Controllers) > 0 {
		if s.controllers, err = admin.DialControllers(s.cfg.Transport, s.cfg.Controllers, s.pin); err != nil {
			return err
		}
		s.closers = append(s.closers, s.controllers.Close)
	}
	if len(s.cfg.Ledgers) > 0 {
		if s.ledgers, err = ledgerclient.New(ledgerclient.Config{Addrs: s.cfg.Ledgers, Transport: s.cfg.Transport, Pin: s.pin, AskKey: s.askKey}); err != nil {
			return err
		}
		s.closers = append(s.closers, s.ledgers.Close)
	}
	return nil
}

// askKeyWithin outlasts an election.
const askKeyWithin = 2 * time.Second

func (s *Server) askKey(ctx context.Context) ([]byte, error) {
	if s.controllers == nil {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, askKeyWithin)
	defer cancel()
	return s.controllers.SigningKey(ctx)
}

// Ledger returns this server's client of the ledger, or nil if it knows none.
func (s *Server) Ledger() *ledgerclient.Client { return s.ledgers }

func (s *Server) openController() error {
	cfg := controller.Config{
		Quorum: s.group(admin.ControllerGroup, s.cfg.Controllers), InitialConfig: s.cfg.InitialConfig,
		WallClock: s.cfg.WallClock, Locate: s.locate, BeforeTurn: s.cfg.BeforeTurn,
	}
	cfg.Logger = cfg.Quorum.Logger
	if s.ledgers != nil {
		cfg.Ledger = s.ledgers
	}
	opened, err := controller.Open(cfg)
	if err != nil {
		return err
	}
	s.controller, s.closers = opened, append(s.closers, opened.Close)
	return nil
}

func (s *Server) group(name string, peers []string) quorum.Config {
	told, _ := identity.Parse(s.cfg.Transport.Cluster) // Validate has checked it.
	return quorum.Config{
		ID: told.Group(name), Seated: func(g identity.Group) { s.pin.Learn(identity.Half(name, g)) },
		Group: name, Dir: filepath.Join(s.cfg.DataDir, name), FS: s.cfg.FS, Addr: s.cfg.Advertise, Peers: peers,
		Transport: s.cfg.Transport, Logger: s.cfg.Logger.With("role", name),
	}
}

// bootstrap makes each empty node a group of one. The flag is refused on a member of a larger
// group, which would found a second cluster on the day that it lost its disk.
func (s *Server) bootstrap(nodes []*quorum.Node) error {
	for _, n := range nodes {
		if size := n.ID().Size; size > 1 {
			return fmt.Errorf("--bootstrap is for a single node, and %s belongs to a group of %d: start without it", s.cfg.DataDir, size)
		}
	}
	for _, n := range nodes {
		s.spawn(n.BootstrapAlone)
	}
	return nil
}

// spawn runs task until the server closes.
func (s *Server) spawn(task func(context.Context)) {
	ctx, cancel := context.WithCancel(context.Background())
	var done sync.WaitGroup
	done.Go(func() { task(ctx) })
	s.closers = append(s.closers, func() error {
		cancel()
		done.Wait()
		return nil
	})
}

// Bootstrap creates the two groups unless they exist, under t.Cluster if that is set, and is safe to repeat. It
// waits for their servers until ctx ends. A group with no addresses is left out.
func Bootstrap(ctx context.Context, t transport.Config, controllers, ledgers []string) error {
	id, err := identity.Parse(t.Cluster)
	if err != nil {
		return err
	}
	groups := []quorum.Admin{
		{Group: admin.ControllerGroup, ID: id.Controller, Addrs: controllers, Transport: t},
		{Group: admin.LedgerGroup, ID: id.Ledger, Addrs: ledgers, Transport: t},
	}
	errs := make([]error, len(groups))
	var all sync.WaitGroup
	for i, g := range groups {
		if len(g.Addrs) > 0 {
			all.Go(func() {
				if _, err := g.Bootstrap(ctx); err != nil {
					errs[i] = fmt.Errorf("creating the %s group: %w", g.Group, err)
				}
			})
		}
	}
	all.Wait()
	return errors.Join(errs...)
}

// Run runs a server until ctx ends or it fails.
func Run(ctx context.Context, cfg Config) error {
	s, err := Start(cfg)
	if err != nil {
		return err
	}
	return s.Wait(ctx)
}

// Wait returns when ctx ends or the server fails, and closes it.
func (s *Server) Wait(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return s.Close()
	case err := <-s.failed:
		return errors.Join(err, s.Close())
	}
}

// Close stops every role. Only the first call does anything.
func (s *Server) Close() (err error) {
	s.close.Do(func() {
		for _, closer := range slices.Backward(s.closers) {
			err = errors.Join(err, closer())
		}
	})
	return err
}

// Addr is where the controller and the ledger listen, or "" for a relay alone.
func (s *Server) Addr() string {
	if s.listener == nil {
		return ""
	}
	return s.listener.Addr().String()
}

// ID is that of the server's cluster, as far as it knows it yet.
func (s *Server) ID() identity.ID { return s.pin.ID() }

// Controllers returns this server's client of the controllers, or nil if it knows none.
func (s *Server) Controllers() *admin.Client { return s.controllers }

// RelayAddr is where clients and gates connect, or "" without that role.
func (s *Server) RelayAddr() string {
	if s.relay == nil {
		return ""
	}
	return s.relay.Addr()
}

// Stats describes this process. A role that it lacks is nil.
type Stats struct {
	// Leader says that this process leads the controllers.
	Leader bool
	// Members has this process's node in each of its groups, by group name.
	Members map[string]quorum.Member
	Relay   *relay.Stats
	Ledger  *ebbv1.LedgerInfo
}

// Stats does not wait for the network.
func (s *Server) Stats() Stats {
	stats := Stats{Members: map[string]quorum.Member{}}
	if s.controller != nil {
		stats.Leader, stats.Members[admin.ControllerGroup] = s.controller.Leading(), s.controller.Group().Status()
	}
	if s.ledger != nil {
		stats.Ledger, stats.Members[admin.LedgerGroup] = s.ledger.Info(), s.ledger.Group().Status()
	}
	if s.relay != nil {
		stats.Relay = new(s.relay.Stats())
	}
	return stats
}
