package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternfeed/ebb/internal/base/owncpu"
	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/ops/admin"
	"github.com/lanternfeed/ebb/internal/ops/config"
	"github.com/lanternfeed/ebb/internal/ops/server"
	"github.com/lanternfeed/ebb/transport"
)

// groupAddrs names every node of the two Raft groups.
type groupAddrs struct {
	Controllers addrList `env:"EBB_CONTROLLERS" placeholder:"ADDR" help:"Every controller's address, separated by commas."`
	Ledgers     addrList `env:"EBB_LEDGERS" placeholder:"ADDR" help:"Every ledger node's address, separated by commas."`
}

type serverCmd struct {
	Roles     []string `name:"role" enum:"controller,ledger,relay" default:"controller,ledger,relay" help:"Roles to run (default ${default})."`
	Config    string   `placeholder:"FILE" help:"The first configuration. Once the cluster has one, use config apply."`
	Data      string   `default:"ebb-data" placeholder:"DIR" help:"Folder for the controller and the ledger (default ${default})."`
	Bootstrap bool     `help:"If the folder is empty, create a cluster with a fresh id and this server as its only node."`
	groupAddrs

	Listen      string `default:"127.0.0.1:7400" placeholder:"ADDR" help:"Address for commands and other servers (default ${default})."`
	Advertise   string `placeholder:"ADDR" help:"How --controllers and --ledgers spell this server, if not as --listen."`
	RelayListen string `default:"127.0.0.1:7410" placeholder:"ADDR" help:"Address for clients and gates (default ${default})."`
	HTTP        string `default:"127.0.0.1:7480" placeholder:"ADDR" help:"Address for the status page, metrics, probes and outcomes (default ${default})."`
	MaxPeers    int    `help:"The most clients and gates that the relay takes."`
	Zone        string `env:"EBB_ZONE" placeholder:"NAME" help:"Where the relay runs, such as us-east-1a. Clients and gates prefer the relays of their own zone."`
	securityFlags
}

func (c *serverCmd) config() (cfg server.Config, err error) {
	cfg = server.Config{
		Controller: slices.Contains(c.Roles, "controller"), Ledger: slices.Contains(c.Roles, "ledger"), Relay: slices.Contains(c.Roles, "relay"),
		Listen: c.Listen, Advertise: c.Advertise, RelayListen: c.RelayListen, Controllers: c.Controllers, Ledgers: c.Ledgers,
		Transport: c.transport(), DataDir: c.Data, Bootstrap: c.Bootstrap, MaxPeers: c.MaxPeers, Zone: c.Zone,
	}
	if c.Config != "" {
		if !cfg.Controller {
			return cfg, errors.New("--config is for a controller")
		}
		if cfg.InitialConfig, _, err = readConfigWith(c.Config, config.Load); err != nil {
			return cfg, err
		}
	}
	if cfg.Controller || cfg.Ledger {
		err = checkAdvertised(c.Listen, c.Advertise)
	}
	return cfg, errors.Join(err, cfg.Validate())
}

type serverAddrs struct {
	Server string `json:"server,omitempty"`
	Relay  string `json:"relay,omitempty"`
	HTTP   string `json:"http"`
}

// heapFloor counts as live heap, though it is never touched and takes no memory. A relay's own
// is so small that it would otherwise collect garbage after every few large calls.
const heapFloor = 32 << 20

func (c *serverCmd) Run(ctx context.Context, out *console) error {
	cfg, err := c.config()
	if err != nil {
		return badInput(err)
	}
	defer runtime.KeepAlive(make([]byte, heapFloor))
	if cfg.Ledger && os.Getenv("GOGC") == "" {
		defer paceCollector(ctx, ledgerPace)()
	}
	// The routes come later, so that a bad address is refused before any data is touched.
	routes := http.NewServeMux()
	web, webListener, err := c.transport().HTTPServer(c.HTTP, routes)
	if err != nil {
		return badInput(fmt.Errorf("--http: %w", err))
	}
	defer webListener.Close()
	node, err := server.Start(cfg)
	if errors.Is(err, transport.ErrOffLoopback) {
		return badInput(err)
	} else if err != nil {
		return err
	}
	defer node.Close()
	site := newServerSite(cfg, node)
	routes.Handle("/", site.routes())

	running, ctx := errgroup.WithContext(ctx)
	running.Go(func() error { return node.Wait(ctx) })
	running.Go(func() error { return serveHTTP(ctx, web, webListener) })
	if !cfg.Controller && !cfg.Ledger {
		running.Go(func() error { owncpu.FitThreads(ctx); return nil })
	}
	if cfg.Controller {
		running.Go(func() error { site.page.Watch(ctx); return nil })
	}
	running.Go(func() error { c.advise(ctx, node, site.cluster, cfg.InitialConfig); return nil })
	running.Go(func() error {
		addrs := serverAddrs{node.Addr(), node.RelayAddr(), c.webURL(webListener)}
		return out.print(addrs, func(w io.Writer) {
			for _, line := range [][2]string{{"EBB_SERVERS", addrs.Server}, {"EBB_RELAYS", addrs.Relay}, {"web", addrs.HTTP}} {
				if line[1] != "" {
					fmt.Fprintf(w, "%s\t%s\n", line[0], line[1])
				}
			}
		})
	})
	return running.Wait()
}

// settleTime is how long a server may take to find its feet before it is given advice.
const settleTime = 2 * time.Second

// advise warns of the ways in which a server silently does not do what was meant.
func (c *serverCmd) advise(ctx context.Context, node *server.Server, cluster *admin.Client, fromFile []byte) {
	if !wait.Sleep(ctx, settleTime) {
		return
	}
	if id := node.ID(); id.Known() && c.Cluster == "" && !c.Bootstrap {
		slog.Warn("this server has not been given its cluster's id; set EBB_CLUSTER on every server, command, client and gate", "cluster", id)
	}
	for group, member := range node.Stats().Members {
		if member.State == "empty" {
			slog.Warn("this node is empty and has found no cluster; for a new one, run `ebb bootstrap`, and otherwise check that its list names the other members", "group", group)
		}
	}
	if c.Config == "" {
		return
	}
	if inForce, err := cluster.Config(ctx, 0); err == nil && inForce.GetNumber() > 0 && !bytes.Equal(inForce.GetConfig(), fromFile) {
		slog.Warn("the cluster keeps the configuration that it has; `ebb config apply` replaces it", "unused", c.Config, "change", inForce.GetNumber())
	}
}

type bootstrapCmd struct {
	groupAddrs
	Timeout time.Duration `default:"5m" help:"How long to wait for every node to be up (default ${default})."`
	securityFlags
}

func (c *bootstrapCmd) Run(ctx context.Context, out *console) error {
	nodes := slices.Concat(c.Controllers, c.Ledgers)
	if len(nodes) == 0 {
		return badInput(errors.New("give --controllers, --ledgers or both"))
	}
	if err := c.transport().Validate(); err != nil {
		return badInput(err)
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	defer out.whenSlow("waiting for %s, for at most %v", strings.Join(nodes, ", "), c.Timeout)()
	if err := server.Bootstrap(ctx, c.transport(), c.Controllers, c.Ledgers); err != nil {
		return err
	}
	id, err := admin.IDOf(ctx, c.transport(), c.Controllers, c.Ledgers)
	if err != nil {
		return err
	}
	return out.print(bootstrapped{id.String(), c.Controllers, c.Ledgers}, func(w io.Writer) {
		fmt.Fprintf(w, "The cluster exists. `ebb members` shows its nodes.\nEBB_CLUSTER\t%v\n", id)
	})
}

type bootstrapped struct {
	Cluster     string   `json:"cluster"`
	Controllers []string `json:"controllers"`
	Ledgers     []string `json:"ledgers"`
}
