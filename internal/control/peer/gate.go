package peer

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/lease"
	"github.com/lanternfeed/ebb/internal/control/renew"
	"github.com/lanternfeed/ebb/internal/wire/link"
	"github.com/lanternfeed/ebb/internal/wire/peerwire"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

// idleCheckEvery is how often a stopped gate looks whether its last handler has returned.
const idleCheckEvery = 10 * time.Millisecond

// GateConfig describes a gate to the control plane.
type GateConfig struct {
	// ID must be new with each process. Zero draws one.
	ID        uint64
	Relays    []string
	Transport transport.Config
	// Only clients of the same Cell use the gate. Addr is where they dial it.
	Pool, Shard, Cell, Zone, Addr string
	Cores                         int
	// CoresNow, if set, returns the cores of a gate that can be resized. It is called like Report.
	CoresNow func() int
	// Report returns what the gate has seen since the last call, or nil.
	Report func() *ebbv1.GateReport
	// OnGrant must have put the grant in force when it returns. It and Report are
	// never called at the same time, and must not call Close.
	OnGrant func(lease.Grant)
	// Running reports whether any handler of extra work has yet to return, cancelled or not.
	// A stop is not confirmed while one has. It is called like Report, and may be nil.
	Running func() bool
	// Runs is the same for one plan, or for one zone's requests.
	Runs   func(lease.Scope) bool
	Logger *slog.Logger
}

// GateSession announces one gate and keeps its lease renewed.
type GateSession struct {
	cfg     GateConfig
	id      uint64
	session session
	renewed atomic.Int64 // a mono.Time; see GateStats.Renewed

	// Guarded by session.mu.
	lease    renew.GateLease
	reported mono.Time
	sessions uint64
	idle     *time.Timer // runs while the leader believes that a stopped gate is Running

	// mu is taken after session.mu and is never held over a callback, so neither a
	// notice nor a heartbeat waits for one.
	mu      sync.Mutex
	conn    *link.Conn
	notice  bool
	beating bool
	beat    *time.Timer
}

// StartGate starts a session, without waiting for the network.
func StartGate(cfg GateConfig) *GateSession {
	g := &GateSession{cfg: cfg, id: cmp.Or(cfg.ID, rand.Uint64()|1), reported: mono.Now()}
	g.beat = time.AfterFunc(time.Hour, g.heartbeat)
	g.beat.Stop()
	g.idle = time.AfterFunc(time.Hour, g.checkIdle)
	g.idle.Stop()
	g.session.start(g, cfg.Relays, cfg.Transport, g.id, cfg.Logger)
	return g
}

// ID is the gate's id, as clients see it in Gate.ID.
func (g *GateSession) ID() uint64 { return g.id }

// Notice tells every client that the gate is being reclaimed, or no longer is.
// It does not block.
func (g *GateSession) Notice(reclaiming bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.notice = reclaiming
	if g.conn == nil {
		return
	}
	kind := peerwire.Resume
	if reclaiming {
		kind = peerwire.Notice
	}
	_ = g.conn.Send(kind) // If this fails, the next hello carries it.
}

// GateStats describes a gate's lease.
type GateStats struct {
	// Renewed is when a grant was last accepted. Zero is never.
	Renewed mono.Time
}

// Stats does not block.
func (g *GateSession) Stats() GateStats { return GateStats{Renewed: mono.Time(g.renewed.Load())} }

// Close withdraws the gate. No callback runs after it returns.
func (g *GateSession) Close() { g.session.close() }

func (g *GateSession) attach(conn *link.Conn) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.sessions++
	g.conn = conn
	g.setBeatingLocked(g.lease.Grant().Opportunistic)
	hello := renew.GateHello(&ebbv1.GateRecord{
		Id: g.id, Session: g.sessions, Addr: g.cfg.Addr, NamesRunningPlans: g.cfg.Runs != nil, NamesRunningZones: g.cfg.Runs != nil,
		Pool: g.cfg.Pool, Shard: g.cfg.Shard, Cell: g.cfg.Cell, Zone: g.cfg.Zone, Cores: uint32(max(g.cfg.Cores, 1)),
	}, g.notice)
	hello.Cluster = g.cfg.Transport.Cluster
	return conn.SendProto(peerwire.Hello, hello)
}

func (g *GateSession) detach() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.conn = nil
	g.setBeatingLocked(false)
}

func (*GateSession) riders() []link.Frame { return nil }

func (g *GateSession) renewal(now mono.Time) *ebbv1.Renewal {
	return g.renewalWith(now, now.Sub(g.reported) >= renew.GateReportEvery)
}

func (g *GateSession) renewalWith(now mono.Time, reporting bool) *ebbv1.Renewal {
	var report *ebbv1.GateReport
	if span := now.Sub(g.reported); reporting && g.cfg.Report != nil {
		report, g.reported = g.cfg.Report(), now
		g.lease.Observe(span, report)
	}
	r := g.lease.Renewal(now)
	r.GateReport = report
	for _, plan := range g.lease.Grant().StoppedPlans {
		if g.cfg.Runs != nil && g.cfg.Runs(lease.Scope{Plan: plan}) {
			r.Claim.RunningPlans = append(r.Claim.RunningPlans, plan)
		}
	}
	for _, zone := range g.lease.Grant().StoppedZones {
		if g.cfg.Runs != nil && g.cfg.Runs(lease.Scope{Zone: zone}) {
			r.Claim.RunningZones = append(r.Claim.RunningZones, zone)
		}
	}
	if r.Claim.Running = g.overrunning(); r.Claim.Running {
		g.idle.Reset(idleCheckEvery)
	}
	return r
}

// overrunning reports whether extra work goes on under a grant that allows none, or has run out.
func (g *GateSession) overrunning() bool {
	barred := g.lease.Grant().Share == 0 || g.lease.Left(mono.Now()) == 0
	return barred && g.cfg.Running != nil && g.cfg.Running()
}

// checkIdle confirms a stop as soon as the last handler has returned.
func (g *GateSession) checkIdle() {
	g.session.mu.Lock()
	defer g.session.mu.Unlock()
	switch {
	case g.session.conn == nil: // The next connection begins with a renewal.
	case g.overrunning():
		g.idle.Reset(idleCheckEvery)
	default:
		g.session.route.Hurry(mono.Now())
		g.session.stepLocked()
	}
}

func (g *GateSession) granted(now mono.Time, m *ebbv1.PeerGrant) (time.Duration, bool) {
	renewed, urgent := g.lease.Apply(now, m)
	if renewed {
		if g.cfg.OnGrant != nil {
			g.cfg.OnGrant(g.lease.Grant())
		}
		g.renewed.Store(int64(now))
		g.mu.Lock()
		g.setBeatingLocked(g.lease.Grant().Opportunistic)
		g.mu.Unlock()
	}
	return g.lease.Left(now), urgent
}

func (*GateSession) results(*ebbv1.RecordResults) {}

func (g *GateSession) setBeatingLocked(on bool) {
	if on == g.beating {
		return
	}
	if g.beating = on; on {
		g.beat.Reset(renew.HeartbeatEvery)
	} else {
		g.beat.Stop()
	}
}

func (g *GateSession) heartbeat() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.beating && g.conn != nil {
		_ = g.conn.Send(peerwire.Heartbeat) // The reader sees a broken connection.
		g.beat.Reset(renew.HeartbeatEvery)
	}
}
