package sched

import (
	"math"
	"testing"
	"time"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A dispatcher sends no job to a host that is too far away, and only jobs measure the distance.
func TestAHostDoesNotSeemFarAwayForGoodAfterJobsCameLate(t *testing.T) {
	h := leased(t, Config{Cores: 1})
	var held []*pb.Job
	for range 60 {
		held = append(held, h.part(1, ms, 50*ms))
	}
	h.wait(time.Second)
	for i, j := range held {
		h.send(uint64(i+1), j)
	}
	if len(h.running) > 0 || time.Duration(h.told.TripNs) < 50*ms {
		t.Fatalf("%d late jobs run, and the gate last said %v", len(h.running), h.told)
	}
	for range 8 {
		h.wait(250 * ms)
		h.Hear(h.now, 0, &pb.ToGate{Ping: true})
	}
	if !h.told.Pong || time.Duration(h.told.TripNs) > 10*ms {
		t.Errorf("two seconds later it says %v", h.told)
	}
}

func TestADeadlineLongPastDoesNotWrapRound(t *testing.T) {
	h := leased(t, Config{Cores: 1})
	j := h.part(1, ms, 0)
	j.FinishBy = math.MinInt64
	h.send(1, j)
	h.expect("refuse 1")
}

func TestAJobThatComesTwiceRunsOnce(t *testing.T) {
	h := leased(t, Config{Cores: 2})
	h.start(1, h.part(1, ms, 50*ms))
	h.send(1, h.part(1, ms, 50*ms))
	h.expect()
}

func TestAReclaimRefusesAWaitingJobThatNoLongerFits(t *testing.T) {
	h := leased(t, Config{Cores: 1})
	h.start(1, h.part(2, 150*ms, time.Second))
	h.send(2, h.part(1, 100*ms, 2*time.Second))
	h.Reclaim(h.now, 200*ms)
	h.wait(150 * ms)
	h.expect("refuse 2")
}
