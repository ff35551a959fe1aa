package place

import (
	"cmp"
	"hash/fnv"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/cells"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Never is what Next returns when nothing is due.
const Never = mono.Time(math.MaxInt64)

const (
	// A dispatcher is asked for a sign of life when an order has had no answer for askAfter,
	// or it has said nothing for idleAfter. It is left if it gives none for silentAfter.
	askAfter    = 100 * time.Millisecond
	idleAfter   = time.Second
	silentAfter = 200 * time.Millisecond
	// A ping and its answer wait behind large frames. Each over bulky bytes is allowed
	// perByte, and all of them together mostBulk.
	bulky, perByte, mostBulk = 128 << 10, 100 * time.Nanosecond, 1500 * time.Millisecond
	// A new connection has greetWithin to be greeted. The next relay is tried meanwhile, after headStart.
	greetWithin = 3 * time.Second
	headStart   = 250 * time.Millisecond
	// A relay that failed is tried again after about rest.
	rest = time.Second
	// linger is how long a connection is kept for its attempts once a better one serves.
	linger = 5 * time.Second
	// mostClosed is how many dispatchers that send it elsewhere a client stays connected to.
	// If that many do, it uses the first. The fault is then seldom theirs, so it tries the
	// others only while its orders are turned down, and does not stay with one that is closed too.
	mostClosed = 3
	// A relay is taken to be in the zone that it stated for zoneMemory. Its address may be another's by then.
	zoneMemory = 10 * time.Minute
)

// Effects carries out a Route's decisions. Its methods must not call the Route.
type Effects interface {
	// Dial opens a connection and sends the hello. Hangup closes it, and fails its attempts.
	Dial(l *Line, cell string)
	Hangup(l *Line)
	Send(l *Line, m *pb.FromClient)
}

// Line is one connection to a relay's dispatcher.
type Line struct {
	Addr string
	// Link belongs to whoever carries out the Effects.
	Link any

	batchCosts  *pb.BatchCosts
	clock       mono.Remote
	trip        time.Duration
	newest      int64 // the latest clock that it has brought
	greeted     bool
	startsPlans bool   // as in pb.ToClient; it never changes once the line is in use
	closed      string // why it sends its clients elsewhere
	partly      bool   // it serves some plans all the same
	// Each is zero if there is none: since when an answer has been awaited, and the ping that asked for one.
	awaited, pinged mono.Time
	dialed, heard   mono.Time
	// clearAt is when the large frames on the line should have got through.
	clearAt mono.Time
	// spareUntil is set once the line is no longer needed.
	spareUntil mono.Time
	backoff    backoff
	lastOrder  uint64 // the latest that it has brought word of
}

func (l *Line) await(now mono.Time) { l.awaited = cmp.Or(l.awaited, now) }

// carry notes a frame's payload, whichever way it goes.
func (l *Line) carry(now mono.Time, bytes int) {
	if bytes > bulky {
		l.clearAt = min(max(l.clearAt, now).Add(time.Duration(bytes)*perByte), now.Add(mostBulk))
	}
}

// Route keeps a client connected to its cell's dispatcher. Every relay can dispatch. All the
// clients of a cell rank the relays alike, and use the first that serves. So they agree
// without a word, the cells spread over the relays, and a relay's loss moves only its own.
// A relay that turns out to be in another zone than the cell ranks after all the others.
//
// It is not safe for concurrent use. After any call, Advance is due at Next.
type Route struct {
	// Zone is the client's, if it states one. It stands for the zone of a cell that the client names.
	Zone string

	fx      Effects
	rand    *rand.Rand
	cell    string
	relays  []*relay // the best first
	lines   []*Line  // all that are open
	current *Line
	why     string
	next    mono.Time
	// searchUntil is shortly after a closed dispatcher last turned an order down.
	searchUntil mono.Time
	zones       map[string]statedZone // by address
}

type statedZone struct {
	zone  string
	until mono.Time
}

type relay struct {
	addr      string
	line      *Line // or nil
	restUntil mono.Time
	failed    bool // the last line was never of use
	rank      int  // its place in Rank
	far       bool // it is known to be in another zone than the cell
}

// NewRoute returns a route with no relays.
func NewRoute(seed uint64, fx Effects) *Route {
	return &Route{fx: fx, rand: rand.New(rand.NewPCG(seed, 0)), next: Never, zones: map[string]statedZone{}}
}

// Rank returns the relays' addresses in the order in which a cell's clients try them.
func Rank(cell string, addrs []string) []string {
	weight := func(addr string) uint64 {
		h := fnv.New64a()
		h.Write([]byte(cell + "\x00" + addr))
		return rand.NewPCG(h.Sum64(), 0).Uint64() // FNV alone leaves neighbouring ports side by side.
	}
	return slices.SortedFunc(slices.Values(addrs), func(a, b string) int { return cmp.Compare(weight(a), weight(b)) })
}

// Aim takes the client's cell and the relays that it knows.
func (r *Route) Aim(now mono.Time, cell string, addrs []string) {
	old := r.relays
	r.relays = nil
	for _, addr := range slices.Compact(Rank(cell, addrs)) {
		if i := slices.IndexFunc(old, func(y *relay) bool { return y.addr == addr }); i >= 0 && cell == r.cell {
			r.relays = append(r.relays, old[i])
		} else {
			r.relays = append(r.relays, &relay{addr: addr})
		}
	}
	for i, y := range r.relays {
		y.rank = i
	}
	r.cell = cell
	r.Advance(now)
}

// sortByZone moves the relays that are known to be in another zone to the end.
func (r *Route) sortByZone(now mono.Time) {
	if len(r.zones) == 0 {
		return
	}
	near, _, formed := cells.Parse(r.cell)
	if !formed {
		near = r.Zone
	}
	maps.DeleteFunc(r.zones, func(addr string, s statedZone) bool {
		return now >= s.until && !slices.ContainsFunc(r.lines, func(l *Line) bool { return l.Addr == addr })
	})
	for _, y := range r.relays {
		zone := r.zones[y.addr].zone
		y.far = zone != near && zone != "" && near != ""
	}
	place := func(y *relay) int {
		if y.far {
			return y.rank + len(r.relays)
		}
		return y.rank
	}
	slices.SortFunc(r.relays, func(a, b *relay) int { return cmp.Compare(place(a), place(b)) })
}

// Current is the line for new attempts. If there is none, why says what was last wrong.
func (r *Route) Current() (l *Line, why string) { return r.current, r.why }

// Serves reports whether a line is the current one. Only that dispatcher's terms count.
func (r *Route) Serves(l *Line) bool { return l == r.current }

// Report sends the current dispatcher a frame that needs no answer, if there are both.
func (r *Route) Report(m *pb.FromClient) {
	if m != nil && r.current != nil {
		r.fx.Send(r.current, m)
	}
}

// Trouble says why the client has no dispatcher that serves it, or is "".
func (r *Route) Trouble() string {
	switch {
	case r.current == nil:
		return r.why
	case r.current.partly:
		return ""
	}
	return r.current.closed
}

// Next is when Advance is due if nothing else happens. That includes an attempt's frame.
func (r *Route) Next() mono.Time {
	if l := r.current; l != nil && l.awaited != 0 && l.pinged == 0 {
		return min(r.next, l.awaited.Add(askAfter))
	}
	return r.next
}

// Hear takes any frame from a line.
func (r *Route) Hear(now mono.Time, l *Line, m *pb.ToClient) {
	l.carry(now, lanewire.Size(m.Replies))
	if m.Id > l.lastOrder {
		l.lastOrder = m.Id
		l.backoff.hear(now, time.Duration(m.CongestionNs), r.rand.Float64)
	}
	if l.heard, l.awaited, l.pinged = now, 0, 0; m.Clock < l.newest {
		return // It is a large answer, and newer frames have overtaken it.
	}
	l.clock.Hear(now, mono.Time(m.Clock))
	l.newest, l.trip = m.Clock, min(time.Duration(m.TripNs), greetWithin)
	if !l.greeted {
		l.startsPlans = m.StartsPlans
	}
	l.batchCosts = cmp.Or(m.BatchCosts, l.batchCosts)
	if m.Zone != "" {
		r.zones[l.Addr] = statedZone{m.Zone, now.Add(zoneMemory)}
	}
	spurned := m.Closed != "" && m.Verdict == pb.Verdict_VERDICT_NO_HOST
	if spurned {
		r.searchUntil = now.Add(rest)
	}
	if closed := cmp.Or(m.Closed, m.Lacking); !l.greeted || l.closed != closed || spurned {
		l.greeted, l.closed, l.partly, r.why = true, closed, closed != m.Closed, cmp.Or(closed, r.why)
		r.Advance(now)
	}
}

// Broken is the end of a line's connection, or the failure to make one.
func (r *Route) Broken(now mono.Time, l *Line, why string) {
	if slices.Contains(r.lines, l) {
		r.fail(now, l, why)
		r.Advance(now)
	}
}

func (r *Route) fail(now mono.Time, l *Line, why string) {
	for _, y := range r.relays {
		if y.line == l {
			y.restUntil, y.failed, r.why = now.Add(scale(rest, 0.5+r.rand.Float64())), true, why
		}
	}
	r.hangUp(l)
}

func (r *Route) hangUp(l *Line) {
	for _, y := range r.relays {
		if y.line == l {
			y.line = nil
		}
	}
	r.lines = slices.DeleteFunc(r.lines, func(other *Line) bool { return other == l })
	r.fx.Hangup(l)
}

// Advance does what is due at now.
func (r *Route) Advance(now mono.Time) {
	// After a pause of the client's own, answers may be lying unread.
	paused := r.next != Never && now.Sub(r.next) > silentAfter/2
	r.next = Never
	for _, l := range slices.Clone(r.lines) {
		r.watch(now, l, paused)
	}
	r.sortByZone(now)
	needed := r.choose(now)
	for _, l := range slices.Clone(r.lines) {
		if slices.Contains(needed, l) {
			l.spareUntil = 0
		} else if l.spareUntil = cmp.Or(l.spareUntil, now.Add(linger)); r.passed(now, l.spareUntil) {
			r.hangUp(l)
		}
	}
}

// passed reports whether t has come. If not, Advance is due then.
func (r *Route) passed(now, t mono.Time) bool {
	if now < t {
		r.next = min(r.next, t)
	}
	return now >= t
}

func (r *Route) watch(now mono.Time, l *Line, paused bool) {
	if !l.greeted {
		if r.passed(now, l.dialed.Add(greetWithin)) {
			r.fail(now, l, "the dispatcher at "+l.Addr+" does not answer")
		}
		return
	}
	if l.pinged == 0 && (l.awaited != 0 && r.passed(now, l.awaited.Add(askAfter)) || r.passed(now, l.heard.Add(idleAfter))) || l.pinged != 0 && paused {
		l.pinged = now
		r.fx.Send(l, &pb.FromClient{Ping: true})
	}
	if l.pinged != 0 && r.passed(now, min(max(l.pinged, l.clearAt), l.pinged.Add(mostBulk)).Add(silentAfter+2*l.trip)) {
		r.fail(now, l, "the dispatcher at "+l.Addr+" has fallen silent")
	}
}

// choose picks the best line that serves, dials the relays that rank above it, and returns the lines to keep.
func (r *Route) choose(now mono.Time) (needed []*Line) {
	r.current = nil
	var lastResort *Line
	closed, waiting, servedNear := 0, false, false
	for _, y := range r.relays {
		if y.far && servedNear {
			break
		}
		if y.line == nil && !waiting && (closed < mostClosed || now < r.searchUntil) && r.passed(now, y.restUntil) {
			y.line = &Line{Addr: y.addr, dialed: now}
			r.lines = append(r.lines, y.line)
			r.passed(now, now.Add(greetWithin))
			r.fx.Dial(y.line, r.cell)
		}
		l := y.line
		if l == nil {
			continue
		}
		servedNear = servedNear || l.partly && !y.far
		// The first that serves in part is kept, however many before it serve nothing.
		better := l.partly && (lastResort == nil || !lastResort.partly)
		if closed >= mostClosed && l.closed != "" && !better {
			y.restUntil = now.Add(scale(linger, 1+r.rand.Float64()))
		} else {
			needed = append(needed, l)
		}
		if l.greeted && l.closed == "" {
			r.current, y.failed = l, false
			break
		}
		// A dispatcher that has just been given the cell needs a moment to reach its gates.
		waiting = waiting || !y.failed && !r.passed(now, l.dialed.Add(headStart))
		if l.greeted {
			if closed++; lastResort == nil || better {
				lastResort = l
			}
		}
	}
	r.current = cmp.Or(r.current, lastResort)
	return needed
}
