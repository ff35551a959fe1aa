package front

import (
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/internal/client/choose"
	scripted "github.com/lanternfeed/ebb/internal/client/script"
	"github.com/lanternfeed/ebb/internal/host/ration"
)

func TestReconnectsLeaveBaselinesP99Alone(t *testing.T) {
	const calls, ms = 30_000, time.Millisecond
	for name, c := range map[string]struct {
		setup, held      time.Duration
		slow, queued     float64 // the shares of calls that take 140 ms more, and of dials that find the queue full
		oneShot          bool
		fewest, mostHeld float64
	}{
		"a slow setup, and a tail":         {setup: 80 * ms, held: 100 * ms, slow: 0.04, fewest: 0.08, mostHeld: 0.2},
		"a slow setup, and no tail":        {setup: 80 * ms, held: 11 * ms, mostHeld: 0.01},
		"a quick setup":                    {setup: ms / 5, held: 100 * ms, slow: 0.04, fewest: 0.9, mostHeld: 1},
		"a short listen queue":             {held: 100 * ms, slow: 0.04, queued: 0.5, mostHeld: 0.02},
		"callers that dial for every call": {setup: 80 * ms, held: 100 * ms, slow: 0.04, oneShot: true, fewest: 0.9, mostHeld: 1},
	} {
		r, dice := reconnects{routes: map[*route]*routePace{}}, rand.New(rand.NewPCG(1, 2))
		pool := churn{settle: settleTime}
		var with, without []time.Duration
		now, closed, holds := time.Now(), true, 0.0
		for i := range calls {
			now = now.Add(10 * ms)
			own, how := 10*ms+time.Duration(dice.Int64N(int64(ms))), reused
			if dice.Float64() < c.slow {
				own += 140 * ms
			}
			took := own
			if closed || c.oneShot {
				how, took = arrivalOf(pool.opened(now), dice.Float64() < c.queued), own+c.setup
			}
			if c.oneShot {
				own = took
			}
			with, without = append(with, took), append(without, own)
			r.answered(now, nil, how, took)
			if closed = i > 500 && took < c.held && !r.ration.Excessive(now); closed {
				holds++
				pool.taken(now)
				r.caused(nil, c.held)
			}
		}
		slices.Sort(with)
		slices.Sort(without)
		if ratio := float64(with[calls*99/100]) / float64(without[calls*99/100]); ratio > 1.1 || holds/calls < c.fewest || holds/calls > c.mostHeld {
			t.Errorf("%s: p99 is %.2f times its own, with %.3f of answers held", name, ratio, holds/calls)
		}
	}
}

func TestOneRoutesCutoffExcusesNoWaitOnAnother(t *testing.T) {
	const ms = time.Millisecond
	for name, heldBefore := range map[string]bool{"that has no holds": false, "whose holds have ended": true} {
		r, now := reconnects{routes: map[*route]*routePace{}}, time.Now()
		slow, quick := new(route), new(route)
		if heldBefore {
			r.caused(quick, 100*ms)
		}
		for range ration.MostKnown {
			r.answered(now, quick, reused, 8*ms)
		}
		for range 10 {
			r.caused(slow, 100*ms)
			r.answered(now, quick, reconnected, 28*ms)
		}
		if !r.ration.Excessive(now) {
			t.Errorf("reconnects may triple the time of a route %s", name)
		}
	}
}

func TestAnHTTP1RequestIsOfferedNoPlanWhileReconnectsRest(t *testing.T) {
	offered := make(chan bool, 1)
	client := must(ebb.New(ebb.Config{Script: scripted.Script{Decide: func(in *choose.Input) choose.Decision {
		offered <- in.Has("heavy")
		return choose.Decision{Reason: choose.NoPlan}
	}}}))
	defer client.Close()
	f, addr := startFront(t, serveHTTP(t, func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) }), client)
	via := new(http.Client)
	defer via.CloseIdleConnections()
	for _, want := range []bool{true, false} {
		if post(t, via, addr+"/predict", nil); <-offered != want {
			t.Errorf("the plan is offered: %v", !want)
		}
		f.reconnects.ration.Ended(time.Now(), ration.CallsPerWait)
	}
}
