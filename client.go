package ebb

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"

	"github.com/lanternfeed/ebb/internal/base/pulse"
	"github.com/lanternfeed/ebb/internal/client"
	"github.com/lanternfeed/ebb/internal/control/directory"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
)

// Client holds a lease and the connections that extra work uses. A process needs
// one. It is safe for concurrent use, and a nil Client runs baseline only.
type Client struct {
	core *client.Client
}

// inner returns the machinery, of which a nil Client has none.
func (c *Client) inner() *client.Client {
	if c == nil {
		return nil
	}
	return c.core
}

// New returns a client at once; it connects in the background. It fails only on
// a Config that could never work.
func New(cfg Config) (*Client, error) {
	if err := cmp.Or(cfg.Transport.Load(), directory.CheckZone(cfg.Zone), directory.CheckService(cfg.Service)); err != nil {
		return nil, fmt.Errorf("ebb: %w", err)
	}
	if cfg.MaxHeld < 0 {
		return nil, errors.New("ebb: MaxHeld, or EBB_MAX_HELD, must be a whole number of replies, or 0 to state none")
	}
	for _, addr := range cfg.Relays {
		if _, _, err := net.SplitHostPort(addr); err != nil {
			return nil, fmt.Errorf("ebb: Relays: %w", err)
		}
	}
	return &Client{client.Start(client.Config{
		Relays: cfg.Relays, Transport: cfg.Transport, Cell: cfg.Cell, Zone: cfg.Zone, Service: cfg.Service, Off: cfg.Off, MaxHeld: cfg.MaxHeld,
		Hooks:  lanewire.Hooks{Interceptors: cfg.Interceptors, Stats: cfg.StatsHandlers},
		Logger: cfg.Logger, OnGate: cfg.OnGate, Seed: cfg.Seed, Script: cfg.Script,
	})}, nil
}

// SetOff is the local switch, which needs no controller. While it is off, Do
// runs baseline only.
func (c *Client) SetOff(off bool) {
	if c != nil {
		c.core.SetOff(off)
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
	return c.RecordNamed(ctx, token, "", outcome)
}

// RecordNamed is [Client.Record] for one of a reply's several outcomes, such as "clicks" or "complaints".
// Each name counts once for a token. A name is up to 64 lower-case letters, digits and underscores,
// and starts with a letter. The empty name is the outcome that Record reports.
func (c *Client) RecordNamed(ctx context.Context, token, name string, outcome float64) error {
	switch {
	case token == "":
		return nil
	case c == nil:
		return errors.New("ebb: Record on a nil client")
	}
	pulse.Await()
	defer pulse.Awaited()
	return c.core.Session().RecordNamed(ctx, token, name, outcome)
}

// TokenKey returns what the ledger's export has in its column "key" for the reply that carried a token.
// Log it to join your own data to the export. An empty token has an empty key.
func TokenKey(signed string) (string, error) {
	if signed == "" {
		return "", nil
	}
	a, err := token.Parse(signed)
	if err != nil {
		return "", err
	}
	return a.ID.String(), nil
}

// Close stops extra work and releases the client's connections. Do still runs baseline.
func (c *Client) Close() error {
	if c != nil {
		c.core.Close()
	}
	return nil
}
