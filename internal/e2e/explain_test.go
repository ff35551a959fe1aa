package e2e_test

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/internal/base/bubble"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/host/sched"
	"github.com/lanternfeed/ebb/internal/ops/admin"
	"github.com/lanternfeed/ebb/internal/ops/server"
	"github.com/lanternfeed/ebb/internal/ops/statusview"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// shortOf is a service with a cutoff of 20 ms, whose plan takes a millisecond and then perSize for each unit of a request's size.
type shortOf struct {
	perSize  time.Duration
	rate     float64
	replicas int
	// parts is the most that the plan splits into.
	parts int32
}

type explained struct {
	*testing.T
	shortOf
	server             *server.Server
	op                 *admin.Client
	most               atomic.Int32
	requests, enhanced atomic.Int64
}

func (c shortOf) config(cutoff string) string {
	return fmt.Sprintf("pools: {model: {kind: opportunistic}}\nendpoints: {home: {cutoff: %s, allow_slower_p99: true}}\nplans: {better: {uses: {model: %v}, mode: live}}", cutoff, c.perSize)
}

func (c shortOf) start(t *testing.T) *explained {
	e := &explained{T: t, shortOf: c, server: startServer(t, c.config("20ms"))}
	e.op = operate(t, e.server)
	e.addReplicas()
	e.most.Store(c.parts)
	client := startClient(t, e.server)
	offer(t, c.rate, func(random *rand.Rand) func() {
		size := math.Exp(0.4 * random.NormFloat64())
		return func() {
			res, _ := ebb.Do(context.Background(), client, ebb.Request{Endpoint: "home", Size: size},
				func(context.Context) (bool, error) { time.Sleep(5 * time.Millisecond); return false, nil },
				ebb.Plans[bool]{"better": func(ctx context.Context) (bool, error) {
					_, err := ebb.Split(ctx, int(e.most.Load()), func(ctx context.Context, _, parts int) (any, error) {
						return nil, callModel(ctx, time.Millisecond+time.Duration(size*float64(c.perSize)/float64(parts)))
					})
					return true, err
				}})
			if e.requests.Add(1); res.Value {
				e.enhanced.Add(1)
			}
		}
	})
	return e
}

func (e *explained) addReplicas() {
	for range e.replicas {
		addModel(e.T, e.server, 1)
	}
}

// coverage lets things settle, and then counts.
func (e *explained) coverage() float64 {
	time.Sleep(25 * time.Second)
	requests, enhanced := e.requests.Load(), e.enhanced.Load()
	time.Sleep(10 * time.Second)
	return float64(e.enhanced.Load()-enhanced) / float64(e.requests.Load()-requests)
}

func (e *explained) follow(w *pb.WhatIf) {
	switch w.Kind {
	case "replicas":
		e.addReplicas()
	case "split":
		e.most.Store(max(4, 2*e.parts))
	case "cutoff":
		fatalOnError(e.T)(e.op.Apply(e.Context(), admin.Author{}, []byte(e.config(strings.Fields(w.Change)[3]+"ms"))))
	}
}

// Each change that explain weighs is made, and must gain about what was said.
func TestExplainTellsFullFromTooSlowAndWhatWouldHelp(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		shortOf
		kind, remedy string
	}{
		"too slow":            {shortOf{24 * time.Millisecond, 50, 8, 1}, "cutoff", "More replicas would not help"},
		"full":                {shortOf{8 * time.Millisecond, 250, 1, 1}, "pool", "Add replicas"},
		"full, and it splits": {shortOf{30 * time.Millisecond, 200, 4, 4}, "pool", "Add replicas"},
	} {
		for _, change := range []string{"replicas", "cutoff", "split"} {
			t.Run(name+"/"+change, func(t *testing.T) {
				if name != "too slow" || change != "split" {
					slowtest.Sweep(t)
				}
				bubble.Test(t, func(t *testing.T) {
					e := c.start(t)
					before := e.coverage()
					why, err := e.op.Explain(t.Context(), "better")
					fatalOnError(t)(nil, err)
					words := fmt.Sprintln(strings.Join(statusview.Verdict(why), "\n"), statusview.WhatIfs(why).Rows, statusview.Constraints(why).Rows)
					if main := why.Constraints[0]; main.Kind != c.kind || main.Share < 0.6*(1-before) || !strings.Contains(words, "Remedy: "+c.remedy) {
						t.Fatalf("with a coverage of %.2f, explain says\n%s", before, words)
					}
					if cost := 1 + 1e3*c.perSize.Seconds(); math.Abs(why.Shortfall.CostMs/cost-1) > 0.25 || why.Shortfall.CutoffMs != 20 {
						t.Errorf("the median request costs %v ms, and explain says\n%s", cost, words)
					}
					said := why.Shortfall.WhatIfs[slices.IndexFunc(why.Shortfall.WhatIfs, func(w *pb.WhatIf) bool { return w.Kind == change })]
					e.follow(said)
					gained := e.coverage() - before
					t.Logf("from %.2f, %s gained %.2f against %.2f\n%s", before, said.Change, gained, said.Gain, words)
					if math.Abs(gained-said.Gain) > 0.12 {
						t.Error("that is too far off")
					}
				})
			})
		}
	}
}

func TestStatusIsNotGreenWhileMostWorkIsRefused(t *testing.T) {
	for perSize, want := range map[time.Duration]statusview.Tone{5 * time.Millisecond: statusview.Good, 26 * time.Millisecond: statusview.Warn} {
		bubble.Run(t, perSize.String(), func(t *testing.T) {
			e := shortOf{perSize, 50, 8, 1}.start(t)
			time.Sleep(25 * time.Second)
			status, err := e.op.Status(t.Context())
			fatalOnError(t)(nil, err)
			if notes := statusview.New(status).Notes; notes[0].Tone != want || strings.Contains(fmt.Sprint(notes), "refused") != (want == statusview.Warn) {
				t.Errorf("the notes are %v, and requests ended as %v", notes, status.Policy.Reasons)
			}
		})
	}
}

// heldTwin stands in for the two processes that a twin watches.
type heldTwin string

func (h heldTwin) Sight() sched.Sight { return sched.Sight{Taken: 2, Held: string(h)} }
func (heldTwin) License(bool)         {}

func TestExplainSaysWhyATwinHoldsBack(t *testing.T) {
	for reason, words := range map[heldTwin]string{"spinning": "OMP_WAIT_POLICY=passive", "100%s\x1b": `because of "100%s\x1b"`} {
		bubble.Run(t, string(reason[:3]), func(t *testing.T) {
			e := shortOf{5 * time.Millisecond, 50, 0, 1}.start(t)
			g, err := gate.New(gate.Config{Pool: "model", NoInterceptors: true, Slots: 2, Beside: reason, Relays: []string{e.server.RelayAddr()}, Logger: silent})
			fatalOnError(t)(nil, err)
			defer g.Close()
			time.Sleep(15 * time.Second)
			why, err := e.op.Explain(t.Context(), "better")
			fatalOnError(t)(nil, err)
			if said := strings.Join(statusview.Verdict(why), "\n"); why.Constraints[0].Kind != "twin" || why.Constraints[0].Share < 0.7 || !strings.Contains(said, words) {
				t.Errorf("explain says\n%s\n%v", said, why.Constraints)
			}
			status, err := e.op.Status(t.Context())
			if notes := fmt.Sprint(statusview.New(status).Notes); err != nil || !strings.Contains(notes, words) {
				t.Errorf("status says %s, %v", notes, err)
			}
		})
	}
}

// The plan is declared at 5 ms and takes 150, so no call of it ever ends.
func TestACostFromCallsThatWereCutOffIsALowerBound(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		e := shortOf{150 * time.Millisecond, 50, 0, 1}.start(t)
		g, err := gate.New(gate.Config{Pool: "model", NoInterceptors: true, Slots: 8, Relays: []string{e.server.RelayAddr()}, Logger: silent})
		fatalOnError(t)(nil, err)
		defer g.Close()
		g.HandleOpaque(costly{heeds: true}.handle)
		fatalOnError(t)(e.op.Apply(t.Context(), admin.Author{}, []byte(shortOf{perSize: 5 * time.Millisecond}.config("20ms"))))
		time.Sleep(40 * time.Second)
		why, err := e.op.Explain(t.Context(), "better")
		fatalOnError(t)(nil, err)
		status, err := e.op.Status(t.Context())
		fatalOnError(t)(nil, err)
		words := fmt.Sprintln(strings.Join(statusview.Verdict(why), "\n"), statusview.WhatIfs(why).Rows, statusview.Constraints(why).Rows, statusview.Costs(status, "better").Rows)
		t.Log(words)
		if why.Constraints[0].Kind != "cutoff" || !strings.Contains(words, "It costs at least") || !strings.Contains(words, "ms x size at least") {
			t.Error("the cost is not shown as a lower bound")
		}
		if slices.ContainsFunc(why.GetShortfall().GetWhatIfs(), func(w *pb.WhatIf) bool { return w.Gain > 0.01 }) {
			t.Error("a gain is promised")
		}
	})
}

// tryingTwin holds back, but for one second in each twenty.
type tryingTwin struct{ since time.Time }

func (h tryingTwin) Sight() sched.Sight {
	if time.Since(h.since)%(20*time.Second) < time.Second {
		return sched.Sight{Usable: 8}
	}
	return sched.Sight{Held: "spinning"}
}
func (tryingTwin) License(bool) {}

// Each try opens the pool for a moment, so the latest prices give requests a plan that they did not get.
func TestATwinThatTriesAgainIsStillTheCause(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		e := shortOf{5 * time.Millisecond, 30, 0, 1}.start(t)
		fatalOnError(t)(e.op.Apply(t.Context(), admin.Author{}, []byte(strings.Replace(e.config("20ms"), "opportunistic", "reserved", 1))))
		g, err := gate.New(gate.Config{Pool: "model", NoInterceptors: true, Slots: 8, Beside: tryingTwin{time.Now()}, Relays: []string{e.server.RelayAddr()}, Logger: silent})
		fatalOnError(t)(nil, err)
		defer g.Close()
		g.HandleOpaque(costly{}.handle)
		time.Sleep(30 * time.Second)
		for range 80 {
			time.Sleep(500 * time.Millisecond)
			why, err := e.op.Explain(t.Context(), "better")
			if fatalOnError(t)(nil, err); why.Constraints[0].Kind != "twin" {
				t.Fatalf("explain says %v", why.Constraints)
			}
		}
	})
}
