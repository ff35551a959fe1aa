package front

import (
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
)

// pools models callers before a churn as it is shipped. A call takes baseline one tick, and its plan planTicks.
type pools struct {
	churn
	now   time.Time
	idle  [17]int // by pool
	calls []*modelCall
	// Counts of dials, of calls, of those with a plan, and the most connections that the backend has had, if there is one pool.
	dials, made, planned, most int
}

const tick, planTicks = 10 * time.Millisecond, 15

type modelCall struct {
	pool, age              int
	planned, once, yielded bool
	unsettled              <-chan struct{}
}

func newPools() *pools { return &pools{churn: churn{settle: settleTime}, now: time.Now()} }

// call takes an idle connection of its pool if it can, unless it is made once on a connection of its own.
func (p *pools) call(pool int, once bool) {
	if once || p.idle[pool] == 0 {
		p.opened(p.now)
		p.dials++
	} else {
		p.idle[pool]--
	}
	c := &modelCall{pool: pool, planned: !p.pausing(p.now), once: once}
	if p.calls, p.made = append(p.calls, c), p.made+1; c.planned {
		p.planned++
	}
}

// run starts the counts afresh, and has callers act at each tick.
func (p *pools) run(span time.Duration, callers func(nth int)) {
	p.dials, p.made, p.planned, p.most = 0, 0, 0, 0
	for nth := range int(span / tick) {
		p.now = p.now.Add(tick)
		p.calls = slices.DeleteFunc(p.calls, p.advance)
		callers(nth)
		connected := p.idle[0]
		for _, c := range p.calls {
			if c.yielded = c.yielded || isClosed(c.unsettled); !c.yielded {
				connected++
			}
		}
		p.most = max(p.most, connected)
	}
}

func (p *pools) advance(c *modelCall) (over bool) {
	if c.age++; c.planned && c.age < planTicks {
		if c.age == 1 {
			c.unsettled = p.unsettled(p.now)
		}
		return false
	}
	switch {
	case c.yielded:
		p.taken(p.now)
	case c.once:
		p.ended(p.now, p.now)
	default:
		p.idle[c.pool]++
	}
	return true
}

func TestAPoolOfASteadySizeIsSoonLeftAlone(t *testing.T) {
	for name, c := range map[string]struct{ every, apart int }{
		"all at once":             {every: 20},
		"all at once, but rarely": {every: 500},
		"each in its own time":    {every: 20, apart: 1},
		"each seldom":             {every: 250, apart: 15},
	} {
		p := newPools()
		threads := func(nth int) {
			for thread := range 16 {
				if (nth+thread*c.apart)%c.every == 0 {
					p.call(thread, false)
				}
			}
		}
		p.run(20*time.Second, threads)
		for _, after := range []string{"its start", "another caller's connection"} {
			if p.run(2*time.Minute, threads); p.dials > 0 || p.planned < p.made {
				t.Errorf("%s, after %s: %d dials, and %d of %d calls had plans", name, after, p.dials, p.planned, p.made)
			}
			p.call(16, true)
			if p.run(10*time.Second, threads); p.planned < p.made {
				t.Errorf("%s: one more connection paused plans", name)
			}
		}
	}
}

func TestHoldsTakeNoMoreConnectionsThanCallersWould(t *testing.T) {
	for name, once := range map[string]bool{"a pool that grows on demand": false, "a connection for each call": true} {
		p, dice := newPools(), rand.New(rand.NewPCG(1, 2))
		const atOnce = 3
		p.run(20*time.Minute, func(int) {
			for range dice.IntN(atOnce + 1) {
				p.call(0, once)
			}
		})
		if share := float64(p.planned) / float64(p.made); p.most > atOnce || share < 0.98 {
			t.Errorf("%s: the backend had %d connections, and %.3f of calls had plans", name, p.most, share)
		}
	}
}

func TestAReconnectClosesNoHold(t *testing.T) {
	c, now := churn{settle: settleTime}, time.Now()
	c.opened(now)
	c.opened(now)
	now = now.Add(settleTime)
	hold := c.unsettled(now)
	if c.taken(now); !c.opened(now) || isClosed(hold) {
		t.Error("a reconnect was taken for a connection more")
	}
	if c.opened(now); !isClosed(hold) {
		t.Error("a connection more was taken for a reconnect")
	}
}

func TestAPoolThatHasIdledOutIsNotGrownAgain(t *testing.T) {
	c, began := churn{settle: settleTime}, time.Now()
	for range 3 {
		c.opened(began)
	}
	now := began.Add(settleTime)
	c.taken(now)
	c.taken(now)
	c.ended(now, began)
	c.opened(now)
	c.opened(now)
	c.owed++ // as a pool that had grown leaves it
	hold := c.unsettled(now)
	if c.opened(now); !isClosed(hold) {
		t.Error("a connection that its caller gave up was taken for kept")
	}
}

func TestACallerThatKeepsItsConnectionComesToBeLeftIt(t *testing.T) {
	slow := stage(func(ctx context.Context, method string, in, out proto.Message) error {
		time.Sleep(10 * briefHold)
		return heavy(ctx, method, in, out)
	})
	_, addr := startFront(t, serveHTTP(t, light), holding(t, time.Hour, slow), func(f *Front) { f.briefHold, f.churn.settle = briefHold, 50*time.Millisecond })
	via := &http.Client{Transport: new(http.Transport)}
	defer via.CloseIdleConnections()
	for began, kept := time.Now(), 0; kept < 20; {
		resp, err := via.Post("http://"+addr+"/predict", "", nil)
		if err != nil {
			t.Fatal(err)
		}
		body := must(io.ReadAll(resp.Body))
		if resp.Body.Close(); resp.Close {
			kept = 0
		} else if string(body) == "heavy:" {
			kept++
		}
		if time.Since(began) > patience {
			t.Fatal("it is still made to reconnect")
		}
	}
}

// This test is expected to fail. It shows a limit that docs/front.md states, and is skipped while that stands.
func TestAConnectionEachSecondLeavesASteadyPoolAlone(t *testing.T) {
	p := newPools()
	callers := func(nth int) {
		if thread := nth % 20; thread < 16 {
			p.call(thread, false)
		}
		if nth%100 == 0 {
			p.call(16, true)
		}
	}
	p.run(time.Minute, callers)
	if p.run(time.Minute, callers); p.dials > p.made/2 {
		t.Skipf("expected to fail: %d dials for %d calls, of which 60 would have dialled", p.dials, p.made)
	}
	t.Error("the limit is gone: make this an ordinary test, and change the documents")
}
