package policy

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestAPriceThatIsSetOrCorrectedLaterAppliesToAllHours(t *testing.T) {
	t.Parallel()
	priced := func(price float64) string {
		return strings.Replace(twoLevers, "cost_per_hour: 2", fmt.Sprint("cost_per_hour: ", price), 1)
	}
	w := newWorld(t, priced(0))
	for _, price := range []float64{1000, 10} {
		w.run(4 * time.Second)
		w.brain.accounts = restoreAccounts(w.brain.accounts.save())
		w.brain.SetConfig(w.now, w.parse(priced(price)))
		w.run(time.Second)
		big := w.brain.Status(w.now).Plans[0]
		w.within("the cost of a CPU-hour", big.Cost/big.CpuHours, 0.999*price, 1.001*price)
	}
}

func TestACorrectedPriceReachesTheHoursThatVersion04Costed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, twoLevers)
	w.run(4 * time.Second)
	saved := w.brain.accounts.save()
	for _, s := range saved {
		s.PoolCosts = nil
	}
	wide := w.brain.Status(w.now).Plans[1].Cost
	w.brain.accounts = restoreAccounts(saved)
	w.brain.SetConfig(w.now, w.parse(twoLevers))
	w.within("the cost of a plan on several pools", w.brain.Status(w.now).Plans[1].Cost, 0.999*wide, 1.001*wide)
	w.brain.SetConfig(w.now, w.parse(strings.Replace(twoLevers, "cost_per_hour: 2", "cost_per_hour: 1000", 1)))
	big := w.brain.Status(w.now).Plans[0]
	w.within("the cost of a CPU-hour", big.Cost/big.CpuHours, 999, 1001)
}

func TestHoursOf04ThatAreImportedByTwoWaysArePricedOnce(t *testing.T) {
	t.Parallel()
	priced := strings.Replace(twoLevers, "web: {kind: reserved}", "web: {kind: reserved, cost_per_hour: 3}", 1)
	costsOf := func(w *world, origin uint64) []*pb.PlanCost {
		w.run(4 * time.Second)
		return Costs(&pb.PolicyState{Plans: w.brain.accounts.save()}, origin)
	}
	old, middle := costsOf(newWorld(t, priced), 1), newWorld(t, priced)
	for _, c := range old {
		c.PoolCosts = nil
	}
	middle.brain.InheritCosts(old, 2)
	passedOn := costsOf(middle, 2)
	wide := middle.brain.Status(middle.now).Plans[1].Cost
	for _, imports := range [][][]*pb.PlanCost{{old, passedOn}, {passedOn, old}, {passedOn}, {old, passedOn, old, passedOn}} {
		last := newWorld(t, priced)
		for _, costs := range imports {
			last.brain.InheritCosts(costs, 3)
		}
		last.within("the cost of a plan on several pools, over its cost before", last.brain.Status(last.now).Plans[1].Cost/wide, 0.999, 1.001)
		last.brain.SetConfig(last.now, last.parse(strings.Replace(priced, "cost_per_hour: 2", "cost_per_hour: 1000", 1)))
		big := last.brain.Status(last.now).Plans[0]
		last.within("the cost of a CPU-hour", big.Cost/big.CpuHours, 999, 1001)
	}
}
