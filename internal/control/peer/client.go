package peer

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/control/meter"
	"github.com/lanternfeed/ebb/internal/control/renew"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/wire/identity"
	"github.com/lanternfeed/ebb/internal/wire/link"
	"github.com/lanternfeed/ebb/internal/wire/peerwire"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

// Gate is one gate of a client's cell.
type Gate = renew.Gate

// ClientConfig describes a client to the control plane.
type ClientConfig struct {
	Relays    []string
	Transport transport.Config
	// The client uses only gates of the same Cell.
	Cell, Zone string
	Service    string
	// Chooser gets the leases and the supply of gates. Nothing else may update it.
	Chooser *choose.Chooser
	// Meter is drained into the renewals.
	Meter *meter.Client
	// OnGates is called at once on any change, with all the usable gates that the
	// client has been told of, which it must not modify. Calls never overlap. It must not
	// block or call Close.
	OnGates func([]Gate)
	// OnCell, if set, is called likewise with the client's cluster, its cell and the relays' addresses.
	OnCell func(cluster, cell string, relays []string)
	// Seed picks the relay and the first formed cell. Zero draws one.
	Seed   uint64
	Logger *slog.Logger
}

// Client keeps one client's lease renewed, and carries its records.
type Client struct {
	cfg     ClientConfig
	place   uint64
	session session
	outbox  outbox

	signer                   atomic.Pointer[token.Signer]
	renewed, expires, joined atomic.Int64 // each a mono.Time

	// Guarded by session.mu.
	lease       renew.Client
	terms       *compiledTerms
	reported    mono.Time
	gates       []Gate // as last published
	pools       []renew.Capacity
	cell        string // as last published, with relays
	relays      []string
	cluster     identity.ID
	closed      bool
	unpublished bool // the lease has news of gates
	joining     bool // the connection has yet to renew the lease
}

// StartClient starts a client, without waiting for the network.
func StartClient(cfg ClientConfig) *Client {
	if cfg.Seed == 0 {
		cfg.Seed = rand.Uint64()
	}
	c := &Client{cfg: cfg, place: rand.New(rand.NewPCG(cfg.Seed, 0x706c616365)).Uint64(), reported: mono.Now()}
	c.outbox.init()
	c.outbox.assigned.halfFull = func() { go c.session.hurry() }
	c.session.awaits = c.outbox.awaits
	if len(cfg.Relays) == 0 {
		c.outbox.close(ErrNoRelays)
	}
	c.session.start(c, cfg.Relays, cfg.Transport, cfg.Seed, cfg.Logger)
	return c
}

// Signer signs tokens. It is nil before the first lease.
func (c *Client) Signer() *token.Signer { return c.signer.Load() }

// ClientStats describes a client's lease and records.
type ClientStats struct {
	// Renewed is when the lease was last renewed, and Expires when it ends. Zero is never.
	Renewed, Expires mono.Time
	// Joined is when it was first renewed on the latest connection that has done so.
	Joined mono.Time
	// Pending counts the calls of Record that await the ledger.
	Pending int
	// Dropped counts the calls of Record that failed, and the assignments that found no room.
	Dropped uint64
}

// Stats does not wait for the network.
func (c *Client) Stats() ClientStats {
	pending, dropped := c.outbox.stats()
	return ClientStats{
		Renewed: mono.Time(c.renewed.Load()), Expires: mono.Time(c.expires.Load()), Joined: mono.Time(c.joined.Load()),
		Pending: pending, Dropped: dropped,
	}
}

// Close stops renewing, and fails the calls of Record in progress. OnGates is
// not called after it returns.
func (c *Client) Close() {
	c.outbox.flush()
	c.session.close()
	c.outbox.close(ErrClosed)
	c.session.mu.Lock()
	defer c.session.mu.Unlock()
	c.closed = true
}

func (c *Client) attach(conn *link.Conn) error {
	hello := c.lease.Hello(c.place, c.cfg.Cell)
	hello.Cluster, hello.Zone, hello.Service = c.cfg.Transport.Cluster, c.cfg.Zone, c.cfg.Service
	if err := conn.SendProto(peerwire.Hello, hello); err != nil {
		return err
	}
	c.joining = true
	c.outbox.attach(conn)
	return nil
}

func (c *Client) detach() { c.outbox.detach() }

func (c *Client) results(r *ebbv1.RecordResults) { c.outbox.results(r) }

func (c *Client) riders() []link.Frame { return c.outbox.takeAll().frames() }

func (c *Client) renewal(now mono.Time) *ebbv1.Renewal {
	r := &ebbv1.Renewal{Request: c.lease.Ask(now), LacksTerms: c.lease.LacksTerms()}
	if span := now.Sub(c.reported); span >= renew.ClientReportEvery {
		r.ClientReport, c.reported = c.cfg.Meter.Drain(span), now
	}
	return r
}

func (c *Client) granted(now mono.Time, g *ebbv1.PeerGrant) (time.Duration, bool) {
	if g.GetUnixMs() != 0 {
		c.cfg.Chooser.SetClock(now, g.GetUnixMs())
	}
	signer := c.signer.Load()
	if key := g.GetKey(); len(key) > 0 && (signer == nil || !signer.HasKey(key)) {
		signer = token.NewSigner(key)
	}
	if signer != nil {
		signer.SetSealing(g.GetSealTokens())
		c.signer.Store(signer)
	}
	renewed, gatesChanged := c.lease.Apply(now, g)
	if c.unpublished = c.unpublished || gatesChanged; renewed {
		c.caughtUp(now)
		c.renewLocked(now)
	}
	return c.lease.Left(now), false
}

// caughtUp publishes news once for all the grants that were waiting, so that a
// client which has fallen behind does less work and not more.
func (c *Client) caughtUp(now mono.Time) {
	if c.unpublished {
		c.unpublished = false
		c.publishLocked(now)
	}
}

// renewLocked hands the lease to the chooser. With terms that cannot be read,
// the chooser's old lease runs out.
func (c *Client) renewLocked(now mono.Time) {
	terms := compile(c.lease.Terms(), c.terms)
	if terms.err != nil && terms != c.terms {
		c.session.log.Error("ebb: cannot read the terms of the lease", "error", terms.err)
	}
	if c.terms = terms; terms.err != nil {
		return
	}
	c.cfg.Chooser.Renew(now, terms.compiled, c.lease.Expires())
	if cell, relays := c.lease.Cell(), c.session.relays; c.cfg.OnCell != nil && (cell != c.cell || c.cluster != c.session.allegiance.own || !slices.Equal(relays, c.relays)) {
		c.cluster, c.cell, c.relays = c.session.allegiance.own, cell, relays
		c.cfg.OnCell(c.cluster.String(), cell, relays)
	}
	if c.joining {
		c.joining = false
		c.joined.Store(int64(now))
	}
	c.renewed.Store(int64(now))
	c.expires.Store(int64(c.lease.Expires()))
}

// publishLocked tells the chooser and OnGates what the client can use now.
func (c *Client) publishLocked(now mono.Time) {
	if c.closed {
		return
	}
	gates, pools := c.lease.Supply()
	for _, p := range pools {
		if !slices.ContainsFunc(c.pools, p.Equal) {
			c.cfg.Chooser.Capacity(now, p.Pool, p.Cores, p.LostShards...)
		}
	}
	c.pools = pools
	if c.cfg.OnGates != nil && !slices.Equal(gates, c.gates) {
		c.gates = gates
		c.cfg.OnGates(gates)
	}
}
