package cells

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// rateMemory is the time constant of a client's measured rate.
	rateMemory = 10 * time.Second
	// stayFor is how long a client that was moved to even out demand is left alone.
	stayFor = 30 * time.Second
	// tolerance is how far a cell's demand may be from its due, beyond chance.
	tolerance = 0.02
	// movesPerTurn limits the clients that leave one cell in one turn. A wider gap is left
	// to the next relays, whose largest clients close it in fewer moves than this one's smallest.
	movesPerTurn = 2
	// maxRate keeps sums of what clients report finite.
	maxRate = 1e9
)

// Client is a relay's account of one client that names no cell.
type Client struct {
	// Zone is the one that the client states, if any.
	Zone string

	place             uint64
	in                string // the zone of its cell
	cell              uint32
	among             int // the number of cells when it was last placed
	requests, seconds float64
	stays             mono.Time
}

// NewClient returns a client with its random place, which a relay last told that it
// was in the cell former. That is nil for a client that is new.
func NewClient(place uint64, former *string) *Client {
	if former == nil {
		return &Client{place: place}
	}
	zone, cell, _ := Parse(*former)
	return &Client{place: place, in: zone, cell: cell, among: math.MaxInt}
}

// Observe takes in one of the client's reports, which may be nil.
func (c *Client) Observe(r *ebbv1.ClientReport) {
	if span := r.GetClientSeconds(); span > 0 && !math.IsInf(span, 1) {
		keep := math.Exp(-span / rateMemory.Seconds())
		c.requests, c.seconds = keep*c.requests+min(float64(r.GetRequests()), maxRate*span), keep*c.seconds+span
	}
}

func (c *Client) rate() float64 {
	if c.seconds == 0 {
		return 0
	}
	return c.requests / c.seconds
}

// Cell returns the client's cell, now that there are so many. It stays where it is,
// unless that cell has closed or its place falls in one that has opened.
func (c *Client) Cell(cells int) uint32 {
	if cells != c.among {
		if home := homeOf(c.place, cells); int(home) >= c.among || int(c.cell) >= cells {
			c.cell = home
		}
		c.among = cells
	}
	return c.cell
}

// homeOf is a jump consistent hash: as cells are added, a place moves only to new ones.
func homeOf(place uint64, cells int) (home uint32) {
	random := rand.New(rand.NewPCG(place, 0))
	for next := 0.0; next < float64(cells); next = float64(home+1) / (1 - random.Float64()) {
		home = uint32(next)
	}
	return home
}

// Demand sums the clients' requests a second by cell.
func Demand(clients []*Client, cells int) []float32 {
	if cells == 0 {
		return nil
	}
	demand := make([]float32, cells)
	for _, c := range clients {
		demand[c.Cell(cells)] += float32(c.rate())
	}
	return demand
}

// Balance moves a few of a relay's clients, if the plan gives it the turn, so that each
// cell's demand comes nearer to its share of the capacity.
func Balance(now mono.Time, plan *ebbv1.CellPlan, clients []*Client) {
	cells := len(plan.GetCapacity())
	if cells < 2 || len(plan.GetOthersDemand()) != cells {
		return
	}
	accounts := accountsOf(now, plan, clients)
	byExcess := func(a, b *account) int { return cmp.Compare(a.excess, b.excess) }
	slices.SortStableFunc(accounts, byExcess)
	for _, from := range slices.Backward(accounts) {
		for moved := 0; moved < movesPerTurn && from.excess > 0; moved++ {
			to := slices.MinFunc(accounts, byExcess)
			c := from.give(to)
			if c == nil {
				break
			}
			c.cell, c.stays = to.cell, now.Add(stayFor)
			from.excess, to.excess = from.excess-c.rate(), to.excess+c.rate()
		}
	}
}

// account is one cell's demand, in requests a second.
type account struct {
	cell          uint32
	excess, slack float64
	movable       []*Client
}

func accountsOf(now mono.Time, plan *ebbv1.CellPlan, clients []*Client) []*account {
	var accounts []*account
	var demand, capacity float64
	for cell, own := range Demand(clients, len(plan.GetCapacity())) {
		a := &account{cell: uint32(cell), excess: float64(own + plan.GetOthersDemand()[cell])}
		accounts, demand, capacity = append(accounts, a), demand+a.excess, capacity+float64(plan.GetCapacity()[cell])
	}
	for cell, a := range accounts {
		due := demand * float64(plan.GetCapacity()[cell]) / capacity
		a.excess, a.slack = a.excess-due, tolerance*due+3*math.Sqrt(due/rateMemory.Seconds())
	}
	for _, c := range clients {
		if now >= c.stays && c.requests > 0 {
			accounts[c.cell].movable = append(accounts[c.cell].movable, c)
		}
	}
	return accounts
}

// give takes out the client whose move would even the two cells most. It returns nil
// if both are near their due, or if no move would gain more than chance could explain.
func (a *account) give(to *account) *Client {
	if len(a.movable) == 0 || a.excess <= a.slack && -to.excess <= to.slack {
		return nil
	}
	gap := a.excess - to.excess - min(a.slack, to.slack)/2
	gain := func(c *Client) float64 { return c.rate() * (gap - c.rate()) }
	best := slices.MaxFunc(a.movable, func(c, d *Client) int { return cmp.Compare(gain(c), gain(d)) })
	if gain(best) <= 0 {
		return nil
	}
	a.movable = slices.DeleteFunc(a.movable, func(c *Client) bool { return c == best })
	return best
}

// In returns the zone of the client's cell, or while it has none, the zone that it states.
func (c *Client) In() string {
	if c.among == 0 || c.among == math.MaxInt && c.in == "" {
		return c.Zone
	}
	return c.in
}
