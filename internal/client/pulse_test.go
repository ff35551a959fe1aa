package client

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/choose"
)

func TestAClientThatIsShortOfCPUStopsStartingPlans(t *testing.T) {
	c := withSecondChoice(t, 1)
	c.script.Decide = nil
	var hog sync.WaitGroup
	t.Cleanup(func() {
		hog.Wait()
		runtime.SetDefaultGOMAXPROCS()
		thisProcess.stalls.Store(nil)
	})
	runtime.GOMAXPROCS(1)
	for range 2 {
		hog.Go(func() {
			for ctx := t.Context(); ctx.Err() == nil; {
				_ = mono.Now()
			}
		})
	}
	for end := time.Now().Add(30 * time.Second); time.Now().Before(end); {
		if c.decide(mono.Now(), &choose.Input{Deadline: 20 * time.Millisecond}, &thisProcess).Reason == choose.Starved {
			return
		}
	}
	t.Error("plans went on being started")
}
