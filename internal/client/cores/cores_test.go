package cores

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"
)

// The tests spin on every core that they have, which would starve other packages' tests on a large machine.
func TestMain(m *testing.M) {
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), 4))
	m.Run()
}

func TestATurnGetsNoCoreWhileOthersWantThemAll(t *testing.T) {
	turn, err := Take(t.Context(), 0)
	if err != nil {
		t.Fatal(err)
	}
	var baseline, spinning sync.WaitGroup
	busy, finish := context.WithCancel(t.Context())
	for range 2 * runtime.GOMAXPROCS(0) {
		spinning.Add(1)
		baseline.Go(func() {
			for spinning.Done(); busy.Err() == nil; {
				continue
			}
		})
	}
	spinning.Wait()
	time.Sleep(lookEvery)
	cutoff, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if err := turn.Yield(cutoff); err == nil {
		t.Error("the turn went on beside a baseline that wanted every core")
	}
	finish()
	baseline.Wait()
	if err := turn.Yield(t.Context()); err != nil {
		t.Error(err)
	}
	turn.End()
}

func TestOneOfSeveralCoresIsNeverTaken(t *testing.T) {
	for range max(runtime.GOMAXPROCS(0)-1, 1) {
		turn, err := Take(t.Context(), 0)
		if err != nil {
			t.Fatal(err)
		}
		defer turn.End()
	}
	cutoff, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if _, err := Take(cutoff, 0); err == nil {
		t.Error("the last core was taken")
	}
}

func TestDetachedWorkRunsOnOnceItsTurnOrPlanHasEnded(t *testing.T) {
	for _, ended := range []string{"turn", "plan"} {
		plan, abandon := context.WithCancel(t.Context())
		turn, err := Take(plan, 0)
		if err != nil {
			t.Fatal(err)
		}
		end := sync.OnceValue(turn.End)
		time.Sleep(2 * lookEvery)
		var baseline sync.WaitGroup
		busy, finish := context.WithTimeout(t.Context(), 5*time.Second)
		for range 2 * runtime.GOMAXPROCS(0) {
			baseline.Go(func() {
				for busy.Err() == nil {
					continue
				}
			})
		}
		if ended == "turn" {
			go end()
		} else {
			go abandon()
		}
		if err := turn.Yield(context.WithoutCancel(plan)); err != nil || busy.Err() != nil {
			t.Errorf("after the %s's end, Yield waited for an idle core or failed: %v", ended, err)
		}
		finish()
		abandon()
		end()
		baseline.Wait()
	}
}

func TestAStageOnTheOnlyCoreDoesNotSleepWhileNothingElseWantsIt(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	turn, err := Take(t.Context(), 0)
	if err != nil {
		t.Fatal(err)
	}
	defer turn.End()
	quick := 0
	for range 200 {
		began := time.Now()
		for range 4 {
			turn.looked = turn.looked.Add(-time.Second)
			_ = turn.Yield(t.Context())
		}
		if time.Since(began) < time.Millisecond {
			quick++
		}
	}
	if quick < 50 { // A busy machine may delay many.
		t.Errorf("only %d of 200 runs of four looks at the scheduler had no sleep", quick)
	}
}
