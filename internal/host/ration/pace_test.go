package ration

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestP99IsKeptWhereSlotsShowNoWait(t *testing.T) {
	const calls, usual = 50_000, float64(30 * time.Millisecond)
	for name, c := range map[string]struct {
		spread, blocked float64 // of baseline's own times, and the chance that extra work has a call's worker
		leastOpen       float64
	}{
		"even calls, no harm":        {spread: 0.02, leastOpen: 0.95},
		"a long tail, no harm":       {spread: 0.7, leastOpen: 0.5},
		"even calls, rare waits":     {spread: 0.02, blocked: 0.002, leastOpen: 0.9},
		"a queue for each worker":    {spread: 0.02, blocked: 0.4},
		"a long tail, and own queue": {spread: 0.7, blocked: 0.4},
	} {
		var (
			p             Pace
			ration        Crowding
			with, without []time.Duration
			open          float64
		)
		now, r := time.Now(), rand.New(rand.NewPCG(1, 2))
		for range calls {
			const quietShare = 0.025
			beside, took := !ration.Excessive(now) && r.Float64() > quietShare, time.Duration(usual*math.Exp(c.spread*r.NormFloat64()))
			if without = append(without, took); beside {
				if open++; r.Float64() < c.blocked {
					took += time.Duration(r.Float64() * 4 * usual)
				}
			}
			with = append(with, took)
			ration.Ended(now, p.Judge(took, beside))
		}
		slices.Sort(with)
		slices.Sort(without)
		ratio := float64(with[calls*99/100]) / float64(without[calls*99/100])
		if t.Logf("%s: p99 is %.3f times its own, with extra work beside %.2f of calls", name, ratio, open/calls); ratio > 1.1 || open/calls < c.leastOpen {
			t.Fail()
		}
	}
}

func TestBaselinesOwnPaceIsLearnedAfresh(t *testing.T) {
	var p Pace
	for range MostKnown {
		p.Judge(time.Second, false)
	}
	for range knownFor {
		p.Judge(time.Millisecond, true)
	}
	if cost := p.Judge(500*time.Millisecond, true); cost == 0 {
		t.Error("a call was judged by a pace that is long gone")
	}
}
