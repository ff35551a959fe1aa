// Package directory is the list of gates that every relay and controller keeps,
// and what clients and dispatchers are told of it. It does no I/O and reads no clock.
//
// A gate's record is written only by the relay that it is connected to, and is sent only when it
// changes. Records may arrive late, twice or in any order. One stands for as long as a Source that
// keeps it is heard from, and a little longer. So nothing has to be cleaned up after a relay that
// dies, and its gates stay listed while they move to another.
package directory

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/cells"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// RefreshEvery is how often a server of 0.3 repeats every record, and must have them repeated.
	RefreshEvery = time.Second
	// lapse is longer than a lease, so that a gate is listed while it may work.
	lapse = 6 * time.Second
	// hold is how long an unusable gate stays a member of its cells, so that one
	// which only stalled is back in use without a new handshake.
	hold = 6 * time.Second
	// forget is how long an empty group is kept, for clients to hear that it is empty.
	forget = time.Minute
	// longestStep is the most that one Advance ages the records. The owner was
	// paused if it took longer, and could not have heard them repeated.
	longestStep = 500 * time.Millisecond
)

// The limits on what gates may announce.
const (
	MaxGates = 50_000
	MaxName  = 128
	MaxZone  = 63
	MaxAddr  = 261 // a host name, a colon and a port
	MaxCores = 4096
)

// Check reports what is wrong with a gate's description.
func Check(r *ebbv1.GateRecord) error {
	switch {
	case r.GetId() == 0:
		return errors.New("the gate has no id")
	case r.GetAddr() == "" || len(r.GetAddr()) > MaxAddr:
		return fmt.Errorf("the gate's address must be 1 to %d bytes long", MaxAddr)
	case r.GetPool() == "":
		return errors.New("the gate has no pool")
	case max(len(r.GetPool()), len(r.GetShard()), len(r.GetCell())) > MaxName:
		return fmt.Errorf("the gate's pool, shard and cell must each be at most %d bytes long", MaxName)
	case r.GetCores() < 1 || r.GetCores() > MaxCores:
		return fmt.Errorf("the gate must have 1 to %d cores, not %d", MaxCores, r.GetCores())
	case len(r.GetCells()) > cells.MaxDispatchers || slices.ContainsFunc(r.GetCells(), func(cell uint32) bool { return cell >= cells.Max }):
		return fmt.Errorf("the gate must be in at most %d formed cells, numbered below %d", cells.MaxDispatchers, cells.Max)
	case len(r.GetZoneCells()) > cells.MaxZoneCells || slices.ContainsFunc(r.GetZoneCells(), isNoZoneCell):
		return fmt.Errorf("the gate must be in at most %d cells, each of them named or in a zone", cells.MaxZoneCells)
	}
	return cmp.Or(CheckCell(r.GetCell()), CheckZone(r.GetZone()))
}

func isNoZoneCell(name string) bool {
	zone, _, formed := cells.Parse(name)
	return formed && zone == "" || len(name) > MaxName
}

// CheckZone reports what is wrong with the zone that a process states.
func CheckZone(name string) error {
	if len(name) > MaxZone {
		return fmt.Errorf("the name of a zone must be at most %d bytes long", MaxZone)
	}
	return nil
}

// CheckService reports what is wrong with the service that a client states.
func CheckService(name string) error {
	if len(name) > MaxName || !utf8.ValidString(name) {
		return fmt.Errorf("the name of a service must be at most %d bytes of UTF-8", MaxName)
	}
	return nil
}

// CheckCell reports what is wrong with the cell that a gate or a client names.
func CheckCell(name string) error {
	switch {
	case len(name) > MaxName:
		return fmt.Errorf("the name of a cell must be at most %d bytes long", MaxName)
	case strings.HasPrefix(name, cells.Prefix):
		return fmt.Errorf("the name of a cell must not begin with %q, which is kept for the cells that Ebb forms", cells.Prefix)
	}
	return nil
}

// Directory is one process's list. It is not safe for concurrent use.
type Directory struct {
	last mono.Time
	age  time.Duration // time spent running

	version uint64 // counts the changes that clients could see
	gates   map[uint64]*entry
	byID    []*entry // in order, or nil after a gate has come or gone
	listing *Listing // nil after any change
	cells   map[string]*cell
	pools   []*pool
}

type entry struct {
	record  *ebbv1.GateRecord
	address *ebbv1.GateAddress
	place   uint64
	groups  []*group // one in each of its cells
	heard   time.Duration
	sources []*Source     // those that keep this very record
	lost    time.Duration // when it became unusable
}

type pool struct {
	name    string
	cores   uint32
	changed uint64
	// alarm is the version of the last fall that all clients should hear of at
	// once, and peak is the most cores since.
	alarm uint64
	peak  uint32
}

// New returns an empty directory.
func New(now mono.Time) *Directory {
	return &Directory{last: now, gates: map[uint64]*entry{}, cells: map[string]*cell{}}
}

// Version rises with every change to the usable gates or to the cells.
func (d *Directory) Version() uint64 { return d.version }

// Full reports whether there is no room for the gate.
func (d *Directory) Full(id uint64) bool { return len(d.gates) >= MaxGates && d.gates[id] == nil }

// Hear takes in a record, which must not be changed afterwards. One that is
// older than the record held, or fails Check, or finds no room, is ignored.
func (d *Directory) Hear(r *ebbv1.GateRecord) { d.hear(r) }

// hear returns the gate's entry unless it ignores the record, and reports whether that was new.
func (d *Directory) hear(r *ebbv1.GateRecord) (e *entry, changed bool) {
	if e = d.gates[r.GetId()]; e != nil {
		if order := cmp.Or(cmp.Compare(r.GetSession(), e.record.GetSession()), cmp.Compare(r.GetRevision(), e.record.GetRevision())); order < 0 {
			return nil, false
		} else if e.heard = d.age; order == 0 {
			return e, false
		}
	}
	// Relays refuse gates at the limit, but each by its own count. What they have admitted is not sent twice, so it must find room.
	if Check(r) != nil || e == nil && len(d.gates) >= 2*MaxGates {
		return nil, false
	}
	if e == nil {
		e = &entry{heard: d.age, place: placeOf(r.GetAddr())}
		d.gates[r.GetId()], d.byID = e, nil
	}
	d.replace(e, r)
	e.sources = e.sources[:0]
	return e, true
}

// replace gives an entry a new record, or none.
func (d *Directory) replace(e *entry, r *ebbv1.GateRecord) {
	old := e.record
	d.listing = nil
	if e.record = r; old.GetMisfit() != r.GetMisfit() {
		d.version++ // The leader reports such gates.
	}
	if !old.GetUsable() && !r.GetUsable() || old.GetUsable() && r.GetUsable() && old.GetOpportunistic() == r.GetOpportunistic() && old.GetCores() == r.GetCores() && SameCells(old, r) {
		return
	}
	d.version++
	if !r.GetUsable() {
		d.addCores(old.GetPool(), -int(old.GetCores()))
		e.lost, e.address = d.age, nil
	} else {
		if !old.GetUsable() {
			d.addCores(r.GetPool(), int(r.GetCores()))
		} else if r.GetCores() != old.GetCores() {
			d.addCores(r.GetPool(), int(r.GetCores())-int(old.GetCores()))
		}
		e.address = &ebbv1.GateAddress{Id: r.GetId(), Addr: r.GetAddr(), Opportunistic: r.GetOpportunistic(), Cores: r.GetCores()}
		d.seat(e, d.cellsOf(r))
	}
	for _, g := range e.groups {
		d.touch(g)
	}
}

// alarmingFall is the loss of a pool's cores that is pushed to every client,
// and not only to those whose own gates went.
const alarmingFall = 0.05

func (d *Directory) addCores(name string, cores int) {
	i, found := slices.BinarySearchFunc(d.pools, name, func(p *pool, name string) int { return cmp.Compare(p.name, name) })
	if !found {
		d.pools = slices.Insert(d.pools, i, &pool{name: name})
	}
	p := d.pools[i]
	p.cores, p.changed = uint32(max(int(p.cores)+cores, 0)), d.version
	p.peak = max(p.peak, p.cores)
	if float64(p.cores) < (1-alarmingFall)*float64(p.peak) {
		p.alarm, p.peak = d.version, p.cores
	}
}

// Advance ages the records, and returns the ids of those that have lapsed. Call it a few times a second.
func (d *Directory) Advance(now mono.Time) (lapsed []uint64) {
	d.age += min(max(now.Sub(d.last), 0), longestStep)
	d.last = now
	for _, e := range d.entries() {
		if !d.stands(e) {
			id := e.record.GetId()
			lapsed, d.byID = append(lapsed, id), nil
			d.replace(e, nil)
			d.seat(e, nil)
			delete(d.gates, id)
		} else if e.address == nil && d.age-e.lost > hold {
			d.seat(e, nil)
		}
	}
	d.dropEmpty()
	return lapsed
}

// Placement is a gate's formed cells, as its record or its allowance has them.
type Placement interface {
	GetCells() []uint32
	GetZoneCells() []string
}

// SameCells reports whether two placements are the same.
func SameCells(a, b Placement) bool {
	return slices.Equal(a.GetCells(), b.GetCells()) && slices.Equal(a.GetZoneCells(), b.GetZoneCells())
}

// Record returns a gate's record, or nil.
func (d *Directory) Record(id uint64) *ebbv1.GateRecord {
	if e := d.gates[id]; e != nil {
		return e.record
	}
	return nil
}

func (d *Directory) entries() []*entry {
	if d.byID == nil {
		for _, id := range slices.Sorted(maps.Keys(d.gates)) {
			d.byID = append(d.byID, d.gates[id])
		}
	}
	return d.byID
}

// Listing is a directory at one moment. It never changes.
type Listing struct {
	Version uint64
	Records []*ebbv1.GateRecord // in order of id
	// Encoded returns the records as Encode does. It is safe for concurrent use, and does the work once.
	Encoded func() [][]byte
}

// Listing returns the same one until any record changes.
func (d *Directory) Listing() *Listing {
	if d.listing == nil {
		d.listing = &Listing{Version: d.version, Records: make([]*ebbv1.GateRecord, 0, len(d.gates))}
		for _, e := range d.entries() {
			d.listing.Records = append(d.listing.Records, e.record)
		}
		news := &ebbv1.GateNews{Gates: d.listing.Records}
		d.listing.Encoded = sync.OnceValue(func() [][]byte { return Encode(news) })
	}
	return d.listing
}
