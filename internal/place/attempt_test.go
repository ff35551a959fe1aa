package place

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/choose"
	"github.com/lanternfeed/ebb/internal/mono"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const ms = time.Millisecond

var (
	heavy = &choose.Plan{Name: "heavy", Stages: []choose.Stage{{Name: "score", Pool: "replicas", Cost: 12 * ms}}}
	deep  = &choose.Plan{Name: "deep", Stages: []choose.Stage{
		{Name: "list", Pool: "serving", Cost: 6 * ms, Busy: 0.5},
		{Name: "fetch", Pool: "features", Sharded: true, Cost: 4 * ms, Busy: 0.5},
		{Name: "score", Pool: "serving", Or: "replicas", OrPrice: 1, Cost: 12 * ms, Busy: 0.5},
	}}
	fleet = Directory[string]{
		{Pool: "serving"}:              {List: []string{"s1", "s2"}},
		{Pool: "replicas"}:             {List: []string{"r1", "r2"}, Opportunistic: true},
		{Pool: "features", Shard: "7"}: {List: []string{"f7"}},
	}
)

// client is an attempt on virtual time, with its effects written down.
type client struct {
	*Attempt[string]
	t       *testing.T
	now     mono.Time
	log     []string
	resting string
	tickets map[uint64]*pb.LaneTicket
}

func attempt(t *testing.T, plan *choose.Plan, begun bool) *client {
	c := &client{t: t, now: mono.Time(time.Hour), tickets: map[uint64]*pb.LaneTicket{}}
	c.Attempt = New(Order{Plan: plan, Value: 3, Size: 1, Shard: "7", Cutoff: c.now.Add(50 * ms), Begun: begun}, fleet, c)
	return c
}

func (c *client) note(what, gate string, id uint64) {
	c.log = append(c.log, fmt.Sprint(what, " ", gate, " ", id))
}
func (c *client) Ticket(g string, t *pb.LaneTicket)                 { c.note("ticket", g, t.Id); c.tickets[t.Id] = t }
func (c *client) Book(g string, t *pb.LaneTicket)                   { c.note("book", g, t.Id) }
func (c *client) Cancel(g string, id uint64)                        { c.note("cancel", g, id) }
func (c *client) Send(g string, _ int, id uint64, _ *pb.LaneTicket) { c.note("send", g, id) }
func (c *client) Resting(g string, _ mono.Time) bool                { return g == c.resting }
func (c *client) Fail()                                             { c.log = append(c.log, "fail") }
func (c *client) offer(g string, id uint64)                         { c.Offer(c.now, g, id, time.Second, 3*ms) }

// expect compares the effects since the last call, in any order.
func (c *client) expect(want string) {
	c.t.Helper()
	wanted := slices.DeleteFunc(strings.Split(want, ", "), func(s string) bool { return s == "" })
	slices.Sort(wanted)
	slices.Sort(c.log)
	if !slices.Equal(c.log, wanted) {
		c.t.Fatalf("effects %q, want %q", c.log, wanted)
	}
	c.log = nil
}

func (c *client) waitForNext() {
	c.now = c.Next()
	c.Advance(c.now)
}

func TestThePayloadGoesOnlyToTheFirstOffer(t *testing.T) {
	c := attempt(t, heavy, false)
	c.Call(c.now, 0, 1)
	c.expect("ticket r1 1, ticket r2 1")
	c.offer("r2", 1)
	c.offer("r1", 1)
	c.expect("send r2 1, cancel r1 1")
	if _, ok := c.Reply("r1", 1); ok {
		t.Error("took a reply from a gate that was never sent the work")
	}
	if call, ok := c.Reply("r2", 1); !ok || call != 0 {
		t.Errorf("Reply = %d, %v", call, ok)
	}
	if _, ok := c.Reply("r2", 1); ok {
		t.Error("took the same reply twice")
	}
}

func TestAPlanIsAdmittedWholeBeforeItsOtherPartsAsk(t *testing.T) {
	c := attempt(t, deep, false)
	c.Call(c.now, 0, 0.5)
	c.Call(c.now, 0, 0.5)
	c.expect("book f7 1")
	c.offer("f7", 1)
	c.expect("ticket s1 2, ticket s2 2")
	c.offer("s1", 2)
	c.expect("send s1 2, cancel s2 2, ticket s1 3, ticket s2 3")
	if c.tickets[2].Committed || !c.tickets[3].Committed {
		t.Error("only parts after the lead should be committed")
	}
	c.Reply("s1", 2)
	c.Call(c.now, 1, 0.5)
	c.expect("send f7 4")
	c.End()
	c.expect("cancel s1 3, cancel s2 3, cancel f7 4, cancel f7 1")
}

func TestARefusedBookingCostsNothing(t *testing.T) {
	c := attempt(t, deep, false)
	c.Call(c.now, 0, 0.25)
	c.Refuse(c.now, "f7", 1)
	c.expect("book f7 1, cancel f7 1, fail")
}

func TestSilenceEndsAPlanWhileThereWouldStillBeTimeToRunIt(t *testing.T) {
	c := attempt(t, heavy, false)
	c.Call(c.now, 0, 1)
	c.waitForNext()
	c.expect("ticket r1 1, ticket r2 1, cancel r1 1, cancel r2 1, fail")
	if left := c.Cutoff.Sub(c.now); left < 12*ms || c.Next() != Never {
		t.Errorf("gave up with %v left", left)
	}
}

func TestAnOfferFromTooFarAwayIsDeclined(t *testing.T) {
	c := attempt(t, heavy, false)
	c.Call(c.now, 0, 1)
	c.Offer(c.now.Add(20*ms), "r1", 1, 0, 12*ms)
	c.expect("ticket r1 1, ticket r2 1, cancel r1 1")
}

func TestRefusedWorkIsPlacedOnceMoreAndLostWorkNever(t *testing.T) {
	c := attempt(t, heavy, false)
	c.Call(c.now, 0, 1)
	c.offer("r1", 1)
	c.log = nil
	c.Refuse(c.now, "r1", 1)
	c.offer("r2", 2)
	c.Refuse(c.now, "r2", 2)
	c.expect("ticket r1 2, ticket r2 2, send r2 2, cancel r1 2, fail")

	c = attempt(t, heavy, false)
	c.Call(c.now, 0, 1)
	c.offer("r1", 1)
	c.log = nil
	c.Lost(c.now, "r1")
	c.expect("fail")
}

func TestALatePartMayUseAReplicaButNeverFallsBackFromOne(t *testing.T) {
	c := attempt(t, &choose.Plan{Name: "score", Stages: deep.Stages[2:]}, true)
	c.Call(c.now, 0, 0.25)
	c.expect("ticket s1 1, ticket s2 1")
	c.waitForNext()
	c.expect("ticket r1 1, ticket r2 1")
	c.offer("r1", 1)
	c.log = nil
	c.Refuse(c.now, "r1", 1)
	c.expect("ticket r1 2, ticket r2 2")
}

func TestLargerRequestsAndShorterCutoffsGetMoreParts(t *testing.T) {
	parts := func(size float64, cutoff time.Duration) int {
		return (&Order{Plan: heavy, Size: size, Cutoff: mono.Time(cutoff)}).Parts(0, 4)
	}
	if small, large, rushed := parts(0.2, 50*ms), parts(9, 50*ms), parts(0.2, 2*ms); small != 1 || large != 4 || rushed != 4 {
		t.Errorf("parts: small %d, large %d, rushed %d", small, large, rushed)
	}
}

func TestReaches(t *testing.T) {
	if !fleet.reaches(deep, "7") || fleet.reaches(deep, "8") || (Directory[string]{}).reaches(heavy, "") {
		t.Error("a plan is reachable exactly when each stage has a gate")
	}
}

func TestABookingAheadOfThePlanEndsSoonEitherWay(t *testing.T) {
	c := attempt(t, deep, false)
	c.Attempt.Book(c.now, 0)
	if c.Booked() {
		t.Error("booked before the shard answered")
	}
	c.offer("f7", 1)
	if c.Call(c.now, 0, 1); !c.Booked() {
		t.Error("not booked after the shard answered")
	}
	c.expect("book f7 1, ticket s1 2, ticket s2 2")

	c = attempt(t, deep, false)
	began := c.now
	c.Attempt.Book(c.now, 2*ms)
	c.waitForNext()
	if c.expect("book f7 1, cancel f7 1, fail"); c.now.Sub(began) != 2*ms || c.Booked() {
		t.Errorf("gave up after %v", c.now.Sub(began))
	}
}

func TestAGateThatSaidToStayAwayIsNotAsked(t *testing.T) {
	c := attempt(t, heavy, false)
	c.resting = "r1"
	c.Call(c.now, 0, 1)
	c.expect("ticket r2 1")

	c = attempt(t, deep, false)
	c.resting = "f7"
	c.Attempt.Book(c.now, 0)
	c.expect("fail")
}

func TestReservedHostsWithSeveralCoresGetFewerTickets(t *testing.T) {
	for _, want := range []struct {
		cores, tickets int
		replicas       bool
	}{{1, 4, false}, {0, 4, false}, {2, 2, false}, {4, 1, false}, {64, 1, false}, {4, 4, true}} {
		dir := Directory[string]{}
		for i := range 6 {
			dir.Add(Site{Pool: "replicas"}, fmt.Sprint("g", i), want.replicas, want.cores)
		}
		c := attempt(t, heavy, false)
		c.Attempt = New(c.Order, dir, c)
		if c.Call(c.now, 0, 1); len(c.log) != want.tickets {
			t.Errorf("%+v: %q", want, c.log)
		}
	}
}
