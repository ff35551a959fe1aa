package extra

import (
	"errors"
	"fmt"
	"reflect"
	"testing"

	"github.com/lanternfeed/ebb/internal/base/failure"
	"github.com/lanternfeed/ebb/internal/base/mono"
)

func leave(until <-chan struct{}) { go func() { <-until }() }

var leaves = Code{Func: reflect.ValueOf(leave).Pointer()}

func TestAPlanWhoseGoroutineNeverCallsIsDoubtedOnce(t *testing.T) {
	var s Stragglers
	offspring, before := s.Follow(t.Context(), leaves), mono.Now()
	leave(t.Context().Done())
	offspring.Await()
	if err := s.Vet(before.Add(probation), leaves); !errors.Is(err, failure.ErrLingers) {
		t.Errorf("on probation: %v", err)
	}
	if err := s.Vet(mono.Now().Add(probation), leaves); err != nil || s.Follow(t.Context(), leaves) != nil {
		t.Errorf("afterwards it is still followed, or: %v", err)
	}
}

func BenchmarkOneLookForOffspring(b *testing.B) {
	for _, goroutines := range []int{100, 1000, 10_000} {
		b.Run(fmt.Sprint(goroutines), func(b *testing.B) {
			for range goroutines {
				leave(b.Context().Done())
			}
			offspring := new(Stragglers).Follow(b.Context(), leaves)
			for b.Loop() {
				offspring.alive()
			}
		})
	}
}

func TestASoundPlanCostsItsProcessOneLook(t *testing.T) {
	sound := Code{Plan: fmt.Sprint(runs.Add(1)), Func: leaves.Func}
	new(Stragglers).Follow(t.Context(), sound).Await()
	if new(Stragglers).Follow(t.Context(), sound) != nil {
		t.Error("it is followed again")
	}
}
