package gate

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/extra"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func await[T any](t *testing.T, what string, c <-chan T) T {
	t.Helper()
	select {
	case v := <-c:
		return v
	case <-time.After(20 * time.Second):
		t.Fatalf("gave up waiting for %s", what)
		panic("unreachable")
	}
}

func TestDetachedWorkRunsOnOnceItsPausedJobHasEnded(t *testing.T) {
	for name, end := range map[string]func(g *Gate, c caller, leave chan<- struct{}){
		"cancelled":       func(_ *Gate, c caller, _ chan<- struct{}) { _ = c.Close() },
		"switched off":    func(g *Gate, _ caller, _ chan<- struct{}) { g.SetOff(true) },
		"closed":          func(g *Gate, _ caller, _ chan<- struct{}) { _ = g.Close() },
		"handler returns": func(_ *Gate, _ caller, leave chan<- struct{}) { leave <- struct{}{} },
	} {
		t.Run(name, func(t *testing.T) {
			started, leave := make(chan context.Context), make(chan struct{})
			defer close(leave)
			g := leasedGate(t, func(ctx context.Context) error { started <- context.WithoutCancel(ctx); <-leave; return nil })
			c := connect(t, g)
			c.start(1)
			detached := <-started
			defer g.Baseline().End()
			<-Preempted(detached)
			yielded := make(chan error, 1)
			go func() { yielded <- Yield(detached) }()
			end(g, c, leave)
			if err := await(t, "Yield", yielded); err != nil || Preempted(detached) != nil {
				t.Errorf("work that baseline may share got %v, or is preempted for good", err)
			}
		})
	}
}

func TestAJobThatIsEndedWhileItWaitsIsPreempted(t *testing.T) {
	started, woken := make(chan struct{}), make(chan error, 1)
	g := leasedGate(t, func(ctx context.Context) error {
		preempted := Preempted(ctx)
		close(started)
		<-preempted
		woken <- Yield(ctx)
		return nil
	})
	connect(t, g).start(1)
	<-started
	if g.SetOff(true); await(t, "the handler", woken) == nil {
		t.Error("Yield let it go on")
	}
}

func TestYieldEndsAPlanAndNeverBaseline(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	plan := extra.With(ctx, extra.Mark{})
	before := Yield(plan)
	if cancel(); before != nil || Yield(plan) == nil || Yield(ctx) != nil {
		t.Errorf("a plan got %v and then %v, and baseline %v", before, Yield(plan), Yield(ctx))
	}
}

func TestAPausedJobLetsGoOfALockThatBaselineWants(t *testing.T) {
	var model sync.Mutex
	started, served := make(chan struct{}), make(chan struct{})
	g := leasedGate(t, func(ctx context.Context) (err error) {
		model.Lock()
		defer model.Unlock()
		for close(started); err == nil; {
			err = Yield(ctx)
		}
		return err
	})
	g.Baseline().End()
	c := connect(t, g)
	c.start(1)
	<-started
	go func() {
		defer g.Baseline().End()
		model.Lock()
		defer model.Unlock()
		close(served)
	}()
	await(t, "baseline", served)
	c.expect(pb.JobNews_JOB_NEWS_REFUSED)
}

func TestALockIsLetGoWhateverElseComputesAndFromTheFirstCall(t *testing.T) {
	for _, earlier := range []int{0, 1} {
		var model sync.Mutex
		started, served := make(chan struct{}), make(chan struct{})
		g := freshGate(t, 1, func(ctx context.Context) (err error) {
			model.Lock()
			defer model.Unlock()
			for close(started); err == nil; {
				err = Yield(ctx)
			}
			return err
		})
		for range earlier {
			g.Baseline().End()
		}
		connect(t, g).start(1)
		<-started
		for range 2 {
			go func() {
				for burning := true; burning; {
					select {
					case <-served:
						burning = false
					default:
					}
				}
			}()
		}
		go func() {
			defer close(served)
			defer g.Baseline().End()
			model.Lock()
			defer model.Unlock()
		}()
		await(t, "baseline", served)
	}
}
