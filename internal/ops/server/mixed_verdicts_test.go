package server_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/ops/admin"
)

// mixedCell is one plan in one segment.
type mixedCell struct{ plan, segment string }

func (cell mixedCell) has(c mixedCall) bool { return cell == mixedCell{c.plan, c.segment} }

// One plan loses the outcome that ranks it, and the other breaks its guardrail. Every other cell only gains.
var losing, breaking = mixedCell{"harmful", "adults"}, mixedCell{"rude", "adults"}

// mixedOutcomes are so far apart that chance can bring no wrong verdict. The service feed has them in a larger unit, in the same segments.
func mixedOutcomes(c mixedCall, enhanced bool, random *rand.Rand) (outcome, complaints float64) {
	outcome, complaints = 5+random.Float64(), random.Float64()
	switch {
	case enhanced && losing.has(c):
		outcome -= 3
	case enhanced:
		outcome += 3
	}
	if enhanced && breaking.has(c) {
		complaints += 3
	} else if enhanced {
		complaints -= 0.5
	}
	if c.plan == "quick" {
		outcome *= 100
	}
	return outcome, complaints
}

// withdrawn asks the leader, and fails the test for any plan that it has withdrawn with no cause.
func (f *mixedFleet) withdrawn(op *admin.Client) (cells []mixedCell) {
	for _, p := range must(op.Status(f.t.Context()))(f.t).Policy.Plans {
		for _, s := range p.Segments {
			if cell := (mixedCell{p.Name, s.Name}); s.Value == nil || s.Value.Ceiling > 0 || s.Name == "minors" {
				continue
			} else if cells = append(cells, cell); cell != losing && cell != breaking {
				f.t.Fatalf("%v is withdrawn, and its replies only gained", cell)
			}
		}
	}
	return cells
}

// awaitVerdicts returns once both plans are withdrawn from the segments that they harm. The check
// that it returns is that clients have since done no more than explore them there, and get them elsewhere.
func (f *mixedFleet) awaitVerdicts(op *admin.Client) (check func(after string)) {
	// A proof takes about 25 controls. A ledger that is short of CPU gets a minute to say so.
	const proof, patience = 60, time.Minute
	cells := []mixedCell{losing, breaking}
	for _, cell := range cells {
		for end := time.Now().Add(patience); !slices.Contains(f.withdrawn(op), cell); f.awaitServed(cell.plan, "a") {
			if controls := f.units(&f.heldOut, cell.has); controls < proof {
				end = time.Now().Add(patience)
			} else if time.Now().After(end) {
				f.t.Fatalf("%v is not withdrawn after %d controls", cell, controls)
			}
		}
		f.t.Logf("%v is withdrawn after %d attempts and %d controls", cell, f.units(&f.attempted, cell.has), f.units(&f.heldOut, cell.has))
	}
	time.Sleep(5 * time.Second) // No earlier terms outlast their lease.
	count := func(cell mixedCell) (offered, attempted float64) {
		return float64(f.units(&f.offered, cell.has)), float64(f.units(&f.attempted, cell.has))
	}
	before := map[mixedCell][2]float64{}
	for _, cell := range cells {
		offered, attempted := count(cell)
		before[cell] = [2]float64{offered, attempted}
	}
	return func(after string) {
		for _, cell := range cells {
			for range 4 {
				f.awaitServed(cell.plan, "a")
			}
			const explores = 0.05
			offered, attempted := count(cell)
			explored, attempted := explores*(offered-before[cell][0]), attempted-before[cell][1]
			if f.t.Logf("after %s, %v has had %v attempts, where %.0f may explore", after, cell, attempted, explored); attempted > explored+5*math.Sqrt(explored)+4 {
				f.t.Fail()
			}
			if !slices.Contains(f.withdrawn(op), cell) {
				f.t.Errorf("after %s, %v is not said to be withdrawn", after, cell)
			}
		}
	}
}
