package ebb

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"

	"github.com/lanternfeed/ebb/internal/choose"
	"github.com/lanternfeed/ebb/internal/failure"
	"github.com/lanternfeed/ebb/internal/lanewire"
	"github.com/lanternfeed/ebb/internal/meter"
	"github.com/lanternfeed/ebb/internal/peer"
	"github.com/lanternfeed/ebb/internal/script"
)

// Client holds a lease and the connections that extra work uses. A process needs
// one. It is safe for concurrent use, and a nil Client runs baseline only.
type Client struct {
	log     *slog.Logger
	script  script.Script
	chooser *choose.Chooser
	meter   *meter.Client
	session *peer.Client
	route   *route
	caller  *lanewire.Caller
	tally   tally
	// failures counts plans that failed. panics rations the log, and includes plans that were already given up.
	failures, panics failure.Tally
	off              atomic.Bool
}

// New returns a client at once; it connects in the background. It fails only on
// a Config that could never work.
func New(cfg Config) (*Client, error) {
	if err := cfg.Transport.Validate(); err != nil {
		return nil, fmt.Errorf("ebb: %w", err)
	}
	for _, addr := range cfg.Relays {
		if _, _, err := net.SplitHostPort(addr); err != nil {
			return nil, fmt.Errorf("ebb: Relays: %w", err)
		}
	}
	seed := cmp.Or(cfg.Seed, rand.Uint64())
	c := &Client{
		log: cmp.Or(cfg.Logger, slog.Default()), script: cfg.Script,
		chooser: choose.NewChooser(seed), meter: meter.NewClient(seed),
	}
	c.off.Store(cfg.Off)
	c.caller = lanewire.NewCaller(lanewire.ExtraTarget, cfg.Transport.CertDir != "", lanewire.Hooks{Interceptors: cfg.Interceptors, Stats: cfg.StatsHandlers})
	c.route = newRoute(c, cfg.Transport, seed)
	c.session = peer.StartClient(peer.ClientConfig{
		Relays: cfg.Relays, Transport: cfg.Transport, Cell: cfg.Cell, Seed: seed, Logger: c.log,
		Chooser: c.chooser, Meter: c.meter, OnGates: gateChanges(cfg.OnGate), OnCell: c.route.aim,
	})
	return c, nil
}

// gateChanges turns lists of usable gates into calls of Config.OnGate.
func gateChanges(onGate func(addr string, usable bool)) func([]peer.Gate) {
	if onGate == nil {
		return nil
	}
	var before []peer.Gate
	return func(gates []peer.Gate) {
		for _, g := range before {
			if !slices.Contains(gates, g) {
				onGate(g.Addr, false)
			}
		}
		for _, g := range gates {
			if !slices.Contains(before, g) {
				onGate(g.Addr, true)
			}
		}
		before = gates
	}
}

// SetOff is the local switch, which needs no controller. While it is off, Do
// runs baseline only.
func (c *Client) SetOff(off bool) {
	if c != nil {
		c.off.Store(off)
	}
}

// Record reports the outcome of the reply that carried token, in the units that
// hints are in. It returns nil only once a majority of the ledger's nodes has the
// record on disk, and keeps trying until then or until ctx ends, so call it off
// the request path. After an error it is safe to call again: an outcome counts
// once. An empty token is a reply that was not sampled, and needs no record.
//
// While calls overlap, one may wait up to 0.6 s to share a write with others, and
// never over a tenth of the time that ctx leaves it.
func (c *Client) Record(ctx context.Context, token string, outcome float64) error {
	switch {
	case token == "":
		return nil
	case c == nil:
		return errors.New("ebb: Record on a nil client")
	}
	return c.session.Record(ctx, token, outcome)
}

// Close stops extra work and releases the client's connections. Do still runs baseline.
func (c *Client) Close() error {
	if c != nil {
		c.off.Store(true)
		c.route.close()
		c.session.Close()
		c.caller.Close()
	}
	return nil
}
