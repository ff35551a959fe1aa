package lanternfeed

import (
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/lanternfeed/ebb/lanternfeed/proto/lanternfeed/v1"
	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

func TestSpinLeavesOutPreemption(t *testing.T) {
	var now time.Duration
	readings := 0
	on := spin(100*time.Microsecond, func() time.Duration {
		if readings++; readings == 50 {
			now += 3 * time.Millisecond
		}
		now += time.Microsecond
		return now
	})
	if on != 100*time.Microsecond || readings != 102 {
		t.Errorf("counted %v in %d readings, want 100µs in 102", on, readings)
	}
}

func TestTimedCallsAreServedInOrderAtTheirCost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var order []uint64
		var ends []time.Duration
		start := time.Now()
		h := &Host{Faults: newFaults(0), cores: newCores(1), cfg: HostConfig{Timed: true, Costs: DefaultCosts(), OnExtra: func(w ExtraWork) {
			order, ends = append(order, w.Request), append(ends, time.Since(start))
		}}}
		h.SetSpeed(2)
		h.SetCostFactor(Upstream, ranking.Deep, 3)
		var calls sync.WaitGroup
		for id := range uint64(3) {
			calls.Go(func() {
				job := &pb.Job{Request: id, Plan: uint32(ranking.Deep), Size: 0.5}
				if _, err := (service{host: h}).Candidates(t.Context(), &pb.CandidatesRequest{Job: job, To: 10}); err != nil {
					t.Error(err)
				}
			})
			synctest.Wait()
		}
		calls.Wait()
		const each = 4500 * time.Microsecond // 6 ms x 0.5 x 3 / 2
		if !slices.Equal(order, []uint64{0, 1, 2}) || !slices.Equal(ends, []time.Duration{each, 2 * each, 3 * each}) {
			t.Errorf("calls %v ended at %v", order, ends)
		}
	})
}

func TestHostRefusesBadCalls(t *testing.T) {
	s := service{host: &Host{Faults: newFaults(0), cores: newCores(1)}}
	for field, in := range map[string]*pb.CandidatesRequest{
		"job.plan": {Job: &pb.Job{Plan: 4}},
		"job.size": {Job: &pb.Job{Size: math.NaN()}},
		"from":     {From: 2, To: 1},
		"to":       {To: math.MaxUint32},
	} {
		if _, err := s.Candidates(t.Context(), in); status.Code(err) != codes.InvalidArgument || !strings.Contains(err.Error(), field) {
			t.Errorf("bad %s: got %v", field, err)
		}
	}
}

// BenchmarkHold is how long a timed host really takes over a call of 1.6 ms.
func BenchmarkHold(b *testing.B) {
	faults := newFaults(0)
	for b.Loop() {
		must(b, (&task{faults: faults, left: 1600 * time.Microsecond}).hold(b.Context()))
	}
}
