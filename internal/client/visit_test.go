package client

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/bubble"
	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/client/room"
	"github.com/lanternfeed/ebb/internal/client/script"
)

const ms = time.Millisecond

// heldOut marks the context of a request that is to get no plan.
type heldOut struct{}

// heeding returns a client that gives all other requests the plan "first", within a cutoff of 60 ms and its deadline.
func heeding(t *testing.T, maxHeld int) *Client {
	c := Start(Config{MaxHeld: maxHeld, Script: script.Script{Stub: &script.Stub{Ending: choose.Enhanced}, Decide: func(in *choose.Input) choose.Decision {
		cutoff := 60 * ms
		if in.Deadline > 0 {
			cutoff = min(cutoff, in.Deadline)
		}
		if in.Segment == "held out" {
			return choose.Decision{Reason: choose.Holdout, Cutoff: cutoff}
		}
		return choose.Decision{Plan: &choose.Plan{Name: "first"}, Reason: choose.Chosen, Cutoff: cutoff, SafeCutoff: cutoff}
	}}})
	t.Cleanup(c.Close)
	return c
}

func taking(d time.Duration) plan {
	return func(ctx context.Context) (string, error) {
		select {
		case <-time.After(d):
			return "done", nil
		case <-ctx.Done():
			return "", ctx.Err()
		}
	}
}

// serve sends 200 requests a second for 20 s, each with a baseline of about 20 ms and a plan of 50 ms. It returns the share enhanced.
func serve(c *Client, handle func(do func(context.Context))) float64 {
	const requests = 4000
	var all sync.WaitGroup
	var enhanced atomic.Int64
	random := rand.New(rand.NewPCG(1, 1))
	for range requests {
		time.Sleep(time.Duration(random.ExpFloat64() * float64(5*ms)))
		baseline := taking(10*ms + time.Duration(random.ExpFloat64()*float64(10*ms)))
		all.Go(func() {
			handle(func(ctx context.Context) {
				var in choose.Input
				if ctx.Value(heldOut{}) != nil {
					in.Segment = "held out"
				}
				if res, _ := Do(ctx, c, in, time.Time{}, baseline, Plans[string]{"first": taking(50 * ms)}); res.Ending == choose.Enhanced {
					enhanced.Add(1)
				}
			})
		})
	}
	all.Wait()
	return float64(enhanced.Load()) / requests
}

// gauge has the most that have been in progress at once.
type gauge struct {
	mu         sync.Mutex
	open, most int
}

func (g *gauge) add(n int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.open += n
	g.most = max(g.most, g.open)
}

func TestWorkAfterDoHasNoMoreRequestsInProgressThanBaselineAndTheStatedRoom(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		run := func(c *Client) (most int, enhanced float64) {
			var g gauge
			enhanced = serve(c, func(do func(context.Context)) {
				ctx, end := context.WithCancel(t.Context())
				defer end()
				g.add(1)
				defer g.add(-1)
				do(ctx)
				time.Sleep(40 * ms)
			})
			return g.most, enhanced
		}
		off := heeding(t, 0)
		off.SetOff(true)
		alone, _ := run(off)
		if most, _ := run(heeding(t, 0)); most > alone {
			t.Errorf("%d were in progress, and %d with no plan", most, alone)
		}
		if most, enhanced := run(heeding(t, 8)); most > alone+8 || enhanced < 0.7 {
			t.Errorf("with room for 8, %d were in progress, and %d with no plan; %.2f were enhanced", most, alone, enhanced)
		}
	})
}

func TestHoldsEndSoonerOnceACallerHasLeftDuringOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		missed := func(c *Client) int64 {
			var missed atomic.Int64
			serve(c, func(do func(context.Context)) {
				ctx, leave := context.WithCancel(t.Context())
				defer leave()
				defer time.AfterFunc(40*ms, leave).Stop()
				if do(ctx); ctx.Err() != nil {
					missed.Add(1)
				}
			})
			return missed.Load()
		}
		off := heeding(t, 0)
		off.SetOff(true)
		if with, without := missed(heeding(t, 0)), missed(off); with > without+20 {
			t.Errorf("%d callers left, and %d with no plan", with, without)
		}
	})
}

func TestAHoldLeavesItsCallerTimeForTheWorkAfterDo(t *testing.T) {
	slowtest.Sweep(t)
	const timeout, rest = 130 * ms, 90 * ms
	for name, within := range map[string]func(context.Context) (context.Context, func()){
		"stated": func(ctx context.Context) (context.Context, func()) { return context.WithTimeout(ctx, timeout) },
		"unstated": func(ctx context.Context) (context.Context, func()) {
			ctx, leave := context.WithCancel(ctx)
			time.AfterFunc(timeout, leave)
			return ctx, leave
		},
	} {
		bubble.Run(t, name, func(t *testing.T) {
			missed := func(c *Client) int64 {
				var sent, missed atomic.Int64
				serve(c, func(do func(context.Context)) {
					ctx, end := within(t.Context())
					defer end()
					if sent.Add(1)%50 == 0 {
						ctx = context.WithValue(ctx, heldOut{}, true)
					}
					do(ctx)
					if _, err := taking(rest)(ctx); err != nil {
						missed.Add(1)
					}
				})
				return missed.Load()
			}
			off := heeding(t, 0)
			off.SetOff(true)
			with, without := missed(heeding(t, 100)), missed(off)
			if t.Log(with, without); with > without+400 {
				t.Errorf("%d callers left, and %d with no plan", with, without)
			}
		})
	}
}

func TestAHoldThatIsReleasedShowsNoTimeout(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := heeding(t, 100)
		ctx, release := context.WithCancelCause(t.Context())
		time.AfterFunc(40*ms, func() { release(ErrReleased) })
		run(ctx, c, time.Time{}, endless, nil)
		if res := run(t.Context(), c, time.Time{}, taking(50*ms), nil); res.Ending != choose.Enhanced {
			t.Errorf("got %+v", res)
		}
	})
}

func TestARushPassesTheRoomByUntilAPlanIsWanted(t *testing.T) {
	var r Room
	now := mono.Time(time.Hour)
	rush := func() {
		for range 1000 {
			now = now.Add(rushGap / 2)
			seat := r.Enter(now, now, "home", room.Signs{})
			r.Leave(now, &seat, 0)
		}
	}
	if rush(); !r.pass(now) {
		t.Fatal("a request waited for the lock")
	}
	r.want(now)
	if rush(); r.pass(now) {
		t.Error("a request passed unseen beside plans")
	}
	seat := r.Enter(now, now, "home", room.Signs{})
	mayHold := func() (held bool) {
		r.with(func(r *room.Room) { held = r.Hold(now, &room.Hold{Place: seat.Place}) })
		return held
	}
	if mayHold() {
		t.Error("a reply took the place of the request that had passed")
	}
	if r.passed(); !mayHold() {
		t.Error("that place never came free")
	}
}
