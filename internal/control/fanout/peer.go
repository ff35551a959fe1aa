package fanout

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/control/cells"
	"github.com/lanternfeed/ebb/internal/control/directory"
	"github.com/lanternfeed/ebb/internal/control/lease"
	"github.com/lanternfeed/ebb/internal/control/meter"
	"github.com/lanternfeed/ebb/internal/wire/peerwire"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// goneAfter is when any silent peer loses its connection.
	goneAfter = 10 * time.Second
	// awayAfter is a gap that shows a missed renewal. It is doubled for a client that renews half as often.
	awayAfter = 900 * time.Millisecond
	// claimFor is how long a gate's claim is repeated to the leader.
	claimFor = 1500 * time.Millisecond
	// For up to joinFor, the relay hurries its rounds for a new gate that has no share or no cell yet.
	joinFor = time.Second
	// maxClaimed bounds a gate's claim. No configuration that a server of 0.3 can read has more caps.
	maxClaimed = 64
)

var errTooOld = errors.New("this SDK or gate is too old for the relay, so it serves baseline only and records no outcomes; upgrade it to Ebb 0.3 or later")

// Peer is one connection's state. It belongs to the Relay that made it.
type Peer struct {
	index    int // in Relay.clients or Relay.gates; -1 after Leave
	heard    time.Duration
	zone     string
	request  uint64
	received mono.Time // when that request arrived
	// needs is the first of the relay's own requests whose lease a client may share. See noteReturn.
	needs   uint64
	waiting bool // it has been refused a lease for that reason

	// A client is in the service that it has stated, or if it is a stray, in the default one.
	stated  string
	service *service
	stray   bool

	// What a client has been told.
	sequence          uint64
	offered           uint64 // the last request that got an offer
	relaxed           bool
	sent              mono.Time // its last grant or heartbeat
	reader            directory.Reader
	terms             termsID
	variant           variant // of those terms
	takesPatches      bool
	termsAt           mono.Time
	cuts              cutID
	keys, zoneChanges uint64

	// placed is set for a client that names no cell, and moved until it is told of a new one.
	placed *cells.Client
	moved  bool

	gate *gate // nil for a client
}

type gate struct {
	hello  *ebbv1.GateRecord
	record *ebbv1.GateRecord // as last announced
	claim  *ebbv1.GateClaim
	placed directory.Placement // by the leader, or nil if it has given this relay no cells

	pulse
	notice, leased, opportunistic bool
	// left says that it has disconnected, and moving that it will be at another relay.
	left, moving bool
	// cutOff says that it has left, and may be running still. One that gave notice and then closed its connection has ended.
	cutOff bool
	// delegated says that the leader needs none of its claims for now.
	delegated bool

	// The leader's last allowance, and the relay's lease that it came with.
	allowance *ebbv1.GateAllowance
	version   lease.Version
	expires   mono.Time

	// joinsUntil is joinFor after its first allowance from this relay.
	joinsUntil mono.Time

	toldShare   float64
	toldExpires mono.Time
	toldAny     bool
}

// Join admits a peer, or says why not.
func (r *Relay) Join(hello *ebbv1.PeerHello) (*Peer, error) {
	if len(r.clients)+len(r.gates) >= r.cfg.MaxPeers {
		return nil, fmt.Errorf("this relay has its limit of %d peers", r.cfg.MaxPeers)
	}
	if hello.GetProtocol() < peerwire.MinProtocol {
		return nil, errTooOld
	}
	p := &Peer{heard: r.awake, takesPatches: hello.GetTakesPatches(), zone: spelling.Key(cmp.Or(hello.GetGate().GetZone(), hello.GetZone())), reader: directory.Reader{Cell: spelling.Key(hello.GetCell())}}
	if record := hello.GetGate(); record != nil {
		record.Pool, record.Cell, record.Zone = spelling.Key(record.Pool), spelling.Key(record.Cell), p.zone
		if err := directory.Check(record); err != nil {
			return nil, err
		}
		if r.directory.Full(record.GetId()) {
			return nil, fmt.Errorf("the cluster has its limit of %d gates", directory.MaxGates)
		}
		p.gate = &gate{hello: record, notice: hello.GetNotice()}
	} else if err := cmp.Or(directory.CheckCell(p.reader.Cell), directory.CheckZone(p.zone), directory.CheckService(hello.GetService())); err != nil {
		return nil, err
	} else if p.reader.Cell == "" {
		p.placed = cells.NewClient(hello.GetPlace(), hello.FormerCell)
		p.placed.Zone = p.zone
		r.place(p)
	}
	if p.gate == nil {
		p.stated = spelling.Key(hello.GetService())
		r.enroll(p)
	}
	peers := r.listOf(p)
	p.index, *peers = len(*peers), append(*peers, p)
	return p, nil
}

func (r *Relay) listOf(p *Peer) *[]*Peer {
	if p.gate != nil {
		return &r.gates
	}
	return &r.clients
}

// Leave forgets a peer. A gate is announced as gone, unless it is moving to
// another relay or this one is shutting down.
func (r *Relay) Leave(p *Peer, moving bool) {
	if p.index < 0 {
		return
	}
	if p.gate != nil {
		p.gate.left, p.gate.moving, p.gate.cutOff = true, moving, moving || !p.gate.notice || r.awake-p.heard > claimFor
		r.announce(p)
	} else {
		p.service.clients--
	}
	peers := r.listOf(p)
	last := (*peers)[len(*peers)-1]
	last.index, (*peers)[p.index], (*peers)[len(*peers)-1] = p.index, last, nil
	p.index, *peers = -1, (*peers)[:len(*peers)-1]
}

// Doubted returns the address of a gate that has left and may be running still, or else "".
func (p *Peer) Doubted() string {
	if p.gate == nil || !p.gate.cutOff || p.gate.moving {
		return ""
	}
	return p.gate.hello.GetAddr()
}

// Ended notes that nothing listens at a doubted gate's address.
func (r *Relay) Ended(p *Peer) {
	p.gate.cutOff = false
	r.announce(p)
}

// Renew takes in a renewal. Answer it with Grant.
func (r *Relay) Renew(now mono.Time, p *Peer, m *ebbv1.Renewal) error {
	g := p.gate
	if g == nil {
		r.noteReturn(now, p, m.GetRequest())
	}
	p.request, p.received = m.GetRequest(), now
	if g == nil {
		if p.heard = r.awake; m.GetLacksTerms() {
			p.terms = termsID{}
		}
		at := r.locate(p)
		meter.Locate(m.GetClientReport(), at.Zone, at.Cell)
		p.service.merger.AddClient(m.GetClientReport())
		if p.placed != nil {
			p.placed.Observe(m.GetClientReport())
		}
		return nil
	}
	claim := m.GetClaim()
	if claim == nil || max(len(claim.GetHeld()), len(claim.GetWants()), len(claim.GetDraws()), len(claim.GetCommonDraws())) > maxClaimed {
		return errors.New("a gate's renewal needs a claim, on no more caps than a configuration can have")
	}
	claim.Gate, claim.Pool, claim.Shard = g.hello.GetId(), g.hello.GetPool(), g.hello.GetShard()
	g.claim, g.leased, g.opportunistic = claim, m.GetLeased(), m.GetOpportunistic()
	g.delegated = g.delegated && !needsLeader(claim)
	r.merger.AddGate(claim.Pool, claim.Shard, m.GetGateReport())
	r.merger.AddZoneUse(claim.Pool, &ebbv1.ZoneUse{Zone: p.zone, Shard: claim.Shard, Borrower: cells.Borrower(g.record), Use: m.GetGateReport().GetUse()})
	// Not while a request is under way, or a slow leader would be sent ever more.
	if r.awaited == 0 && r.lease.Left(now) > 0 && (g.allowance == nil || g.expires < r.lease.Expires()) {
		r.hurry = true // The last round left this gate out.
	}
	r.Heartbeat(p)
	r.announce(p)
	return nil
}

// noteReturn makes a client that has been out of touch wait until the leader has answered
// once more. The leader may have been lost before the client came back, and what is left of
// the relay's lease would then let it work long after it last had a way to a controller.
// A gate needs no such rule, since after any gap its allowance answers its own claim.
func (r *Relay) noteReturn(now mono.Time, p *Peer, request uint64) {
	away := awayAfter
	if p.relaxed {
		away *= 2
	}
	returned := p.request == 0 || now.Sub(p.received) > away
	// A process that has just started may share a lease that is being renewed.
	if returned && (request > 1 || r.lease.Left(now) < lease.Max-awayAfter) {
		p.needs, r.hurry = r.asked+1, true
	}
}

// Heartbeat notes that a gate is running. A silent one is back in use at once.
func (r *Relay) Heartbeat(p *Peer) {
	gap := r.awake - p.heard
	if p.heard = r.awake; p.gate != nil && p.gate.revive(r.awake, gap) {
		r.announce(p)
	}
}

// Notice notes that a gate is being reclaimed, or no longer is.
func (r *Relay) Notice(p *Peer, reclaiming bool) {
	if p.gate != nil {
		p.gate.notice = reclaiming
		r.announce(p)
	}
}

// announce publishes a gate's record if it has changed. Nothing is said before
// its first renewal, so that a gate arriving from another relay never flickers.
func (r *Relay) announce(p *Peer) {
	g := p.gate
	usable := g.leased && (r.cfg.NoDetection || !g.notice && !g.silent && (!g.left || g.moving))
	misfit := usable && g.allowance.GetMisfit()
	usable = usable && !misfit
	formed := g.placed
	if formed == nil {
		formed = r.directory.Record(g.hello.GetId()) // As its last relay had them.
	}
	if g.claim == nil || g.record != nil && g.record.GetUsable() == usable && g.record.GetMisfit() == misfit && g.record.GetKept() != g.left && g.record.GetCutOff() == g.cutOff &&
		g.record.GetOpportunistic() == g.opportunistic && directory.SameCells(g.record, formed) {
		return
	}
	record := proto.CloneOf(g.hello)
	record.Revision, record.Usable, record.Opportunistic = g.record.GetRevision()+1, usable, g.opportunistic
	record.Cells, record.ZoneCells, record.Misfit, g.record = formed.GetCells(), formed.GetZoneCells(), misfit, record
	record.Kept, record.CutOff = !g.left, g.cutOff
	r.publish(record)
}

// HasNews reports whether News would return anything, or Request is in a hurry.
func (r *Relay) HasNews() bool { return len(r.news) > 0 || r.hurry && r.awaited == 0 }
