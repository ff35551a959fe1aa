package governor

import (
	"fmt"
	"testing"
	"time"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestACutOutlastsALongTimeWithNoHosts(t *testing.T) {
	for _, gone := range []int{0, 100} {
		t.Run(fmt.Sprint(gone, " fewer requests"), func(t *testing.T) { outlastsNoHosts(t, gone) })
	}
}

func outlastsNoHosts(t *testing.T, gone int) {
	c := newCell(t, 1)
	c.run(20 * second)
	c.failing = func(string) float64 { return either(c.share["deep"] > 0.5, 0.2, 0) }
	c.run(10 * second)
	c.closed, c.gone = true, gone
	c.run(10 * time.Minute)
	c.closed = false
	c.within("the time that it does harm on their return", c.timeOver(0.5, 5*second), 0, 0)
	c.failing = nil
	c.run(3 * time.Minute)
	c.within("its share once the harm has passed", c.run(second)["deep"], 1, 1)
}

func TestOfTwoRestoredCutsTheDeeperHolds(t *testing.T) {
	s := NewCell(cellLag)
	for _, limit := range []float64{60, 20, 40} {
		s.Restore(&pb.SavedScope{Cuts: []*pb.SavedCut{{Plan: "deep", Endpoint: "home", Limit: limit}}})
	}
	if got := s.Limit("deep"); got != 20 {
		t.Errorf("the limit is %v", got)
	}
}
