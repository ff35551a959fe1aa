package proxy

import (
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/transport"
)

func oneWorkerReplica(t *testing.T, reply func(conn net.Conn, nth int, body string) (goOn bool)) (*httpBackend, *atomic.Int64) {
	b, accepted := oneWorker(t, reply)
	b.kept, b.spare = nil, new(spare)
	return b, accepted
}

func TestAReplicasNextConnectionIsOpenedAheadAndSoonLeavesItsWorkerToOthers(t *testing.T) {
	b, accepted := oneWorkerReplica(t, always)
	if err := post(t.Context(), b, "x"); err != nil {
		t.Fatal(err)
	}
	for began := time.Now(); accepted.Load() < 2; time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("no connection was opened ahead")
		}
	}
	if err := post(t.Context(), newHTTPBackend(transport.Config{}, b.addr, ""), "another's"); err != nil {
		t.Error(err)
	}
}

// A connection that carried two calls could give the second a late or repeated answer to the first.
func TestAReplicasConnectionCarriesOneCallAndHoldsNoWorkerThatACallWaitsFor(t *testing.T) {
	b, _ := oneWorkerReplica(t, func(_ net.Conn, nth int, _ string) bool {
		if nth > 0 {
			t.Error("a connection had a second call")
		}
		return true
	})
	var callers sync.WaitGroup
	for caller := range 3 {
		callers.Go(func() {
			for i := range 50 * (1 + caller) {
				if err := post(t.Context(), b, fmt.Sprint(caller, i, strings.Repeat("x", i%10/9*smallBody))); err != nil {
					t.Error(err)
				}
				time.Sleep(time.Duration(i%4) * spareAfter * 3)
			}
		})
	}
	callers.Wait()
}

func TestACallThatKillsItsWorkerIsNotSentAgain(t *testing.T) {
	for name, start := range map[string]func(*testing.T, func(net.Conn, int, string) bool) (*httpBackend, *atomic.Int64){
		"to a replica":                    oneWorkerReplica,
		"to a twin, when its time is out": oneWorker,
	} {
		var starts atomic.Int64
		b, _ := start(t, func(_ net.Conn, _ int, body string) bool { return body != "fatal" || starts.Add(1) == 0 })
		job := extra.Mark{Plan: "heavy", FinishBy: mono.Now()}
		if b.spare != nil {
			job.FinishBy = job.FinishBy.Add(time.Hour)
		}
		ctx := extra.With(t.Context(), job)
		if err := post(ctx, b, "x"); err != nil {
			t.Fatal(err)
		}
		if err := post(ctx, b, "fatal"); err == nil || starts.Load() != 1 {
			t.Errorf("%s: it was started %d times, and ended with %v", name, starts.Load(), err)
		}
	}
}
