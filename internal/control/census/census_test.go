package census

import (
	"math"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/control/cells"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// counted has 300 requests a second of one endpoint in the cell east of zone a, and 100 of another in zone b's formed cells.
func counted(unlocatedSeconds float64, uses ...*pb.ZoneUse) *Census {
	c := &Census{}
	for range 20 {
		c.Learn(Step, &pb.Report{
			Pools: []*pb.PoolReport{{Name: "p", Zones: uses}},
			Clients: &pb.ClientReport{ClientSeconds: 1 + unlocatedSeconds, Zones: []*pb.ZoneReport{
				{Name: "a", ClientSeconds: 0.5, Requests: 150, Cells: []*pb.CellRequests{{Cell: "east", Endpoint: "Home", Requests: 150}}},
				{Name: "b", ClientSeconds: 0.5, Requests: 50, Cells: []*pb.CellRequests{{Endpoint: "reports", Requests: 50}}},
			}},
		})
	}
	return c
}

func TestSupplyCountsWhereItCanBeReached(t *testing.T) {
	east, b := cells.Place{Cell: "east"}, cells.Place{Zone: "b"}
	portions := counted(0).Divide("p", []cells.Reach{
		{Zone: "a", Serves: []cells.Place{east}, Cores: 4},
		{Zone: "a", Serves: []cells.Place{east, b}, Cores: 4},
		{Zone: "a", Serves: []cells.Place{{Cell: "no clients"}}, Cores: 2},
	}, func(string) float64 { return 1 })
	for i, want := range []Portion{{Cores: 6, Share: 0.6}, {Cores: 2, Borrowed: 2, Share: 0.2}} {
		if got := portions[i]; math.Abs(got.Cores-want.Cores)+math.Abs(got.Borrowed-want.Borrowed)+math.Abs(got.Share-want.Share) > 0.02 {
			t.Errorf("zone %d has %+v, want %+v", i, got, want)
		}
	}
}

func TestOnlyRequestsThatCanUseAPoolWantIt(t *testing.T) {
	if wants := counted(0).Spread(10, map[string]float64{"home": 13}); len(wants) != 2 || math.Abs(wants[0].Cores-10) > 1e-9 || wants[1].Cores != 0 {
		t.Errorf("got %v", wants)
	}
}

func TestACensusThatOldRelaysLeaveGapsInIsNotUsed(t *testing.T) {
	if zones := counted(0.5).Zones(); zones != nil {
		t.Errorf("got %d zones", len(zones))
	}
}

func TestALoansDelayIsItsLongerTrip(t *testing.T) {
	use := func(trip float64) *pb.GateUse { return &pb.GateUse{Total: 1, Calls: 10, TripSeconds: 10 * trip} }
	c := counted(0, &pb.ZoneUse{Zone: "b", Use: use(0.001)}, &pb.ZoneUse{Zone: "b", Borrower: new("east"), Use: use(0.006)})
	if delays := c.Delays("p"); len(delays) != 1 || delays[cells.Route{From: "b", To: "a"}].Round(time.Microsecond) != 5*time.Millisecond {
		t.Errorf("got %v", delays)
	}
}

func TestALoanThatBringsNoCallIsGivenUpForAWhile(t *testing.T) {
	c, route := &Census{}, cells.Route{From: "a", To: "b"}
	idle := []*pb.ZoneUse{{Zone: "a", Borrower: new(cells.NameIn("b", 0)), Use: &pb.GateUse{Total: 1}}}
	for range 2 * unusedAfter / Step {
		c.Learn(Step, &pb.Report{Pools: []*pb.PoolReport{{Name: "p", Zones: idle}}})
	}
	if delay := c.Delays("p")[route]; delay < time.Minute {
		t.Errorf("the delay is %v", delay)
	}
	if c.Learn(2*unusedLasts, nil); len(c.Delays("p")) > 0 {
		t.Errorf("later it is %v", c.Delays("p"))
	}
}
