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
				how, took = r.opened(now, dice.Float64() < c.queued), own+c.setup
			}
			if c.oneShot {
				own = took
			}
			with, without = append(with, took), append(without, own)
			r.answered(now, nil, how, took)
			if closed = i > 500 && took < c.held && !r.ration.Excessive(now); closed {
				holds++
				r.caused(now, c.held)
			}
		}
		slices.Sort(with)
		slices.Sort(without)
		if ratio := float64(with[calls*99/100]) / float64(without[calls*99/100]); ratio > 1.1 || holds/calls < c.fewest || holds/calls > c.mostHeld {
			t.Errorf("%s: p99 is %.2f times its own, with %.3f of answers held", name, ratio, holds/calls)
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
