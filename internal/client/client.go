// Package client is the machinery behind package ebb: it races a plan against baseline,
// carries the plan's calls to a dispatcher, and counts how requests end.
package client

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/base/failure"
	"github.com/lanternfeed/ebb/internal/base/pulse"
	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/client/script"
	"github.com/lanternfeed/ebb/internal/control/meter"
	"github.com/lanternfeed/ebb/internal/control/peer"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	"github.com/lanternfeed/ebb/transport"
)

// Config is what a client takes from ebb.Config, which documents the fields.
type Config struct {
	Relays     []string
	Transport  transport.Config
	Cell, Zone string
	Service    string
	Off        bool
	MaxHeld    int
	Hooks      lanewire.Hooks
	Logger     *slog.Logger
	OnGate     func(addr string, usable bool)
	Seed       uint64
	Script     script.Script
}

// Client is the state that a process's requests share.
type Client struct {
	log     *slog.Logger
	script  script.Script
	chooser *choose.Chooser
	meter   *meter.Client
	session *peer.Client
	route   *route
	caller  *lanewire.Caller
	tally   tally
	room    Room
	escapes extra.Escapes
	// attached has, by extra.Code, whether all of its reads that gave up a turn have ended with it.
	attached sync.Map
	// answered has the stores that baseline has read without an error.
	answered sync.Map
	// stragglers has the plans that return without their calls.
	stragglers extra.Stragglers
	// failures counts plans that failed. panics rations the log, and includes plans that were already given up.
	failures, panics failure.Tally
	off              atomic.Bool
	closed           context.Context
	close            context.CancelFunc
}

// Start returns a client at once; it connects in the background.
func Start(cfg Config) *Client {
	seed := cmp.Or(cfg.Seed, rand.Uint64())
	c := &Client{
		log: cmp.Or(cfg.Logger, slog.Default()), script: cfg.Script,
		chooser: choose.NewChooser(seed), meter: meter.NewClient(seed),
	}
	c.off.Store(cfg.Off)
	c.closed, c.close = context.WithCancel(context.Background())
	c.room.SetMaxHeld(cfg.MaxHeld)
	pulse.Observe(thisProcess.Stalled)
	c.caller = lanewire.NewCaller(lanewire.ExtraTarget, cfg.Transport.CertDir != "", cfg.Hooks)
	c.route = newRoute(c, cfg.Transport, seed)
	c.route.core.Zone, c.route.service = spelling.Key(cfg.Zone), spelling.Key(cfg.Service)
	c.session = peer.StartClient(peer.ClientConfig{
		Relays: cfg.Relays, Transport: cfg.Transport, Cell: cfg.Cell, Zone: c.route.core.Zone, Service: cfg.Service, Seed: seed, Logger: c.log,
		Chooser: c.chooser, Meter: c.meter, OnGates: gateChanges(cfg.OnGate), OnCell: c.route.aim,
	})
	return c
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

// SetLogger replaces the logger for plans' failures, before the first request.
func (c *Client) SetLogger(log *slog.Logger) { c.log = log }

// SetOff sets the local switch.
func (c *Client) SetOff(off bool) { c.off.Store(off) }

// Off reads the local switch.
func (c *Client) Off() bool { return c.off.Load() }

// Session is the client's connection to a relay, which brings leases and carries records.
func (c *Client) Session() *peer.Client { return c.session }

// Close stops extra work and releases the connections.
func (c *Client) Close() {
	c.off.Store(true)
	c.close()
	c.route.close()
	c.session.Close()
	c.caller.Close()
}
