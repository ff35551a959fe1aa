package uplift

import (
	"math"
	"testing"
	"time"
	"unsafe"

	"github.com/lanternfeed/ebb/internal/value/token"
)

func TestOneServicesGuardrailsFitInTheLedgersMemory(t *testing.T) {
	const cells, budget = 16 * 128 * 8, 150 << 20
	crowded, alone := New(true), New(true)
	crowded.ShareMemory(cells, true)
	for second := int64(0); second < 6*24*3600; second += 5 {
		a := token.Assignment{Issued: second, Plan: "p", Probability: 0.7, Treated: second%50 < 35, SampleRate: 1}
		for _, e := range []*Estimator{crowded, alone} {
			e.Observe(time.Duration(second)*time.Second, &Record{Assignment: a, First: true, HasOutcome: true, Outcome: 1.1})
		}
	}
	cell := Cell{Plan: "p"}
	size := int(unsafe.Sizeof(watch{})) + cap(*crowded.cells[cell])*int(unsafe.Sizeof(evidence{})) +
		cap(crowded.watches[cell].Cohorts.List)*int(unsafe.Sizeof(cohort{})+unsafe.Sizeof(amounts{}))
	if cells*size > budget {
		t.Errorf("after six days they take %d MiB", cells*size>>20)
	}
	outcomes := func(e *Estimator) (n int, weight float64) {
		for _, c := range e.watches[cell].Cohorts.List {
			n, weight = n+c.Outcomes, weight+c.Score.Weight
		}
		return n, math.Round(weight)
	}
	n, weight := outcomes(crowded)
	if all, allWeight := outcomes(alone); n != all || weight != allWeight {
		t.Errorf("it keeps %d outcomes of %d, and a weight of %g of %g", n, all, weight, allWeight)
	}
}
