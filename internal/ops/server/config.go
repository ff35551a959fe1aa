package server

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternfeed/ebb/internal/control/directory"
	"github.com/lanternfeed/ebb/internal/ops/config"
	"github.com/lanternfeed/ebb/transport"
)

// The usual addresses of a server.
const (
	DefaultListen      = "127.0.0.1:7400"
	DefaultRelayListen = "127.0.0.1:7410"
)

// Config describes one server process.
type Config struct {
	// The roles to run: at least one.
	Controller, Ledger, Relay bool

	// Listen is the gRPC address of the controller and the ledger, and RelayListen
	// is where clients and gates connect. Empty means a free port on loopback.
	Listen, RelayListen string
	// Advertise is how Controllers and Ledgers spell this process's gRPC address.
	// It defaults to the address that it listens on.
	Advertise string
	// Controllers and Ledgers are the gRPC addresses of each whole group. One that
	// is empty means this process alone, if it has the role. With no ledger there
	// are leases, but no records and no measured value.
	Controllers, Ledgers []string
	Transport            transport.Config

	// DataDir holds a folder for each of the controller and the ledger.
	DataDir string
	// FS holds DataDir. Nil means the real file system.
	FS vfs.FS
	// Bootstrap makes an empty server a single-node cluster with a fresh id. It is refused beside
	// Transport.Cluster or another member. A larger cluster is created by the function [Bootstrap].
	Bootstrap bool
	// InitialConfig is applied if the cluster has never had a configuration.
	InitialConfig []byte

	// MaxPeers limits a relay's clients and gates. Zero means fanout.DefaultMaxPeers.
	MaxPeers int
	// NoDetection keeps a relay from withdrawing gates that have gone.
	NoDetection bool
	// Zone is where the relay runs. Clients and gates prefer the relays of their own zone.
	Zone string
	// OnGate, if set, is told when a relay's cell starts or stops dispatching to a gate. It must not block.
	OnGate func(addr string, using bool)

	// BeforeTurn is a controller's, for tests.
	BeforeTurn func(service string)

	// WallClock stamps changes and tokens. Nil means time.Now.
	WallClock func() time.Time
	Logger    *slog.Logger
}

func (c *Config) stores() bool { return c.Controller || c.Ledger }

// Validate reports what is wrong, without touching the disk or the network.
func (c *Config) Validate() error {
	switch {
	case !c.stores() && !c.Relay:
		return errors.New("a server needs at least one role: controller, ledger or relay")
	case c.stores() && c.DataDir == "":
		return errors.New("a controller or a ledger needs a data folder")
	case c.Relay && !c.Controller && len(c.Controllers) == 0:
		return errors.New("a relay needs the controllers' addresses")
	case c.Bootstrap && c.Transport.Cluster != "":
		return errors.New("--bootstrap creates a cluster with a fresh id, so it cannot go with --cluster or EBB_CLUSTER: start without --bootstrap, and run `ebb bootstrap` once if the cluster is new")
	case c.Bootstrap && (c.Controller && len(c.Controllers) > 1 || c.Ledger && len(c.Ledgers) > 1):
		return errors.New("--bootstrap is for a single node: start every node without it, then run `ebb bootstrap` once")
	case c.MaxPeers < 0:
		return fmt.Errorf("the limit on peers cannot be %d", c.MaxPeers)
	}
	if _, err := config.Load(c.InitialConfig); err != nil {
		return fmt.Errorf("configuration: %w", err)
	}
	return errors.Join(checkAddrs("controllers", c.Controllers), checkAddrs("ledgers", c.Ledgers), c.Transport.Validate(), directory.CheckZone(c.Zone))
}

func checkAddrs(group string, addrs []string) error {
	for i, addr := range addrs {
		if _, _, err := net.SplitHostPort(addr); err != nil {
			return fmt.Errorf("%s: %w", group, err)
		}
		if slices.Contains(addrs[:i], addr) {
			return fmt.Errorf("%s: %s is listed twice", group, addr)
		}
	}
	return nil
}

// seat settles this process's place in its groups, once it listens on bound.
func (c *Config) seat(bound net.Addr) error {
	if c.Advertise == "" {
		c.Advertise = bound.String()
	}
	for _, g := range []struct {
		name   string
		member bool
		addrs  *[]string
	}{{"controllers", c.Controller, &c.Controllers}, {"ledgers", c.Ledger, &c.Ledgers}} {
		if g.member && len(*g.addrs) == 0 {
			*g.addrs = []string{c.Advertise}
		} else if g.member && !slices.Contains(*g.addrs, c.Advertise) {
			return fmt.Errorf("this server advertises %s, which is not among the %s %v", c.Advertise, g.name, *g.addrs)
		}
	}
	return nil
}
