package uplift

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"
	"unsafe"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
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

// checkpointBytes is what a checkpoint takes after an hour of one service's guardrails, whose outcomes come up to so many seconds late.
// It has the estimators in memory, their saved form, a batch and a memtable at once.
func checkpointBytes(t *testing.T, latest int64) int {
	const plans, segments, guardrails, sample, copies = 16, 128, 8, 32, 4
	e, random, due := New(true), rand.New(rand.NewPCG(1, 1)), map[int64][]Record{}
	e.ShareMemory(plans*segments*guardrails, true)
	for second := range int64(3600) {
		for segment := range sample {
			a := token.Assignment{Issued: second, Segment: strconv.Itoa(segment), Plan: "p", Probability: 0.7, Treated: second%10 < 7, SampleRate: 1, Level: 1.1}
			at := second + int64(math.Pow(float64(1+latest), random.Float64())) - 1
			due[second] = append(due[second], Record{Assignment: a, First: true})
			due[at] = append(due[at], Record{Assignment: a, HasOutcome: true, Outcome: random.NormFloat64()})
		}
		for _, r := range due[second] {
			e.Observe(time.Duration(second)*time.Second, &r)
		}
		delete(due, second)
	}
	saved, err := e.MarshalBinary()
	if err != nil {
		t.Fatal(err)
	}
	return copies * len(saved) / sample * plans * segments * guardrails
}

// This is expected to fail: journal/bugs/bug-guardrails-overrun-ledgers-memory.md.
func TestACheckpointOfOneServicesGuardrailsFitsInTheLedgersMemory(t *testing.T) {
	const stated = 400 << 20
	prompt, late := checkpointBytes(t, 0), checkpointBytes(t, 3600)
	knownbug.Shows(t, max(prompt, late) > stated, fmt.Sprintf("after an hour, a checkpoint takes %d MiB, and %d if outcomes come late", prompt>>20, late>>20))
}
