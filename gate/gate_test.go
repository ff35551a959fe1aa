package gate

import (
	"context"
	"log/slog"
	"math"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/lease"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	"github.com/lanternfeed/ebb/internal/wire/link"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// leasedGate is a one-core gate that holds a lease from nobody.
func leasedGate(t testing.TB, handle func(ctx context.Context) error) *Gate {
	return leasedGateOf(t, 1, handle)
}

// leasedGateOf knows baseline to be slow, so that it pauses jobs and takes no test's call for late.
func leasedGateOf(t testing.TB, cores int, handle func(ctx context.Context) error) *Gate {
	g := freshGate(t, cores, handle)
	g.load.Took(mono.Now(), mono.Now().Add(time.Minute))
	return g
}

func freshGate(t testing.TB, cores int, handle func(ctx context.Context) error) *Gate {
	g, err := New(Config{Pool: "p", NoInterceptors: true, Cores: cores, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = g.Close() })
	g.HandleOpaque(func(ctx context.Context, _ string, in []byte) ([]byte, error) { return in, handle(ctx) })
	g.granted(lease.Grant{Expires: mono.Now().Add(time.Hour), Share: 1})
	return g
}

// caller speaks a dispatcher's protocol by hand.
type caller struct {
	*link.Conn
	t testing.TB
}

func connect(t testing.TB, g *Gate) caller {
	conn, err := transport.Config{}.Dial(t.Context(), g.Addr())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	c := caller{link.New(conn, lanewire.MaxDispatchFrame), t}
	c.await(func(m *pb.FromGate) bool { return m.Gate == g.host.ID })
	return c
}

// await returns the first frame that matches.
func (c caller) await(matches func(*pb.FromGate) bool) *pb.FromGate {
	c.t.Helper()
	for {
		m := new(pb.FromGate)
		kind, body, err := c.Receive()
		if err != nil || kind != lanewire.FromGate || proto.Unmarshal(body, m) != nil {
			c.t.Fatalf("got a frame of kind %d (%v)", kind, err)
		}
		if matches(m) {
			return m
		}
	}
}

func (c caller) awaitIntake(want pb.Intake) {
	c.t.Helper()
	c.await(func(m *pb.FromGate) bool { return m.Intake == want })
}

func (c caller) expect(want pb.JobNews) *pb.FromGate {
	c.t.Helper()
	m := c.await(func(m *pb.FromGate) bool { return m.Job != 0 })
	if m.News != want {
		c.t.Fatalf("got %v, want %v", m, want)
	}
	return m
}

func testJob(id uint64) *pb.Job {
	call, _ := proto.Marshal(&pb.LaneCall{Payload: []byte("work")})
	return &pb.Job{Id: id, Pool: "p", Begun: true, Units: 1, CostNs: 1e6, FinishBy: int64(mono.Now().Add(time.Minute)), Call: call}
}

func (c caller) send(job *pb.Job) { _ = c.SendProto(lanewire.ToGate, &pb.ToGate{Job: job}) }

func (c caller) start(id uint64) { c.send(testJob(id)) }

func (c caller) reply() *pb.LaneReply {
	c.t.Helper()
	r := new(pb.LaneReply)
	if err := proto.Unmarshal(c.expect(pb.JobNews_JOB_NEWS_ANSWERED).Reply, r); err != nil {
		c.t.Fatal(err)
	}
	return r
}

func TestExtraWorkStandsStillWhileBaselineRuns(t *testing.T) {
	for _, procs := range []int{1, 4} {
		func() {
			defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(procs))
			var slices atomic.Int64
			var finish atomic.Bool
			started := make(chan (<-chan struct{}))
			g := leasedGate(t, func(ctx context.Context) (err error) {
				for started <- Preempted(ctx); err == nil && !finish.Load(); slices.Add(1) {
					err = Yield(ctx)
				}
				return err
			})
			c := connect(t, g)
			c.start(1)
			preempted := <-started

			call := g.Baseline()
			<-preempted
			before := slices.Load()
			time.Sleep(20 * time.Millisecond)
			if ran := slices.Load() - before; ran > 1 {
				t.Errorf("with %d Ps, %d slices ran during a baseline call", procs, ran)
			}
			finish.Store(true)
			call.End()
			if r := c.reply(); string(r.Payload) != "work" {
				t.Errorf("got %v", r)
			}
		}()
	}
}

func TestExtraWorkGivesWayToTheCallThatWouldTakeTheFreeCore(t *testing.T) {
	expectPauseAfter(t, 2, cpus{given: 4, alone: 4})
}

func TestExtraWorkLeavesACoreFreeWithNoQuotaToo(t *testing.T) {
	expectPauseAfter(t, 2, cpus{given: math.Inf(1), alone: math.Inf(1)})
}

// expectPauseAfter has a job on four cores run beside so many baseline calls, and give way to the next.
func expectPauseAfter(t *testing.T, calls int, has cpus) {
	started := make(chan (<-chan struct{}))
	g := leasedGateOf(t, 4, func(ctx context.Context) error {
		preempted := Preempted(ctx)
		started <- preempted
		<-preempted
		return Yield(ctx)
	})
	g.resize(4, has)
	c := connect(t, g)
	c.start(1)
	preempted := <-started
	for range calls {
		defer g.Baseline().End()
	}
	g.step(g.sched.Advance)
	select {
	case <-preempted:
		t.Fatalf("the job was paused beside %d calls", calls)
	default:
	}
	next := g.Baseline()
	<-preempted
	next.End()
	c.reply()
}

func TestACallThatWaitsCountsOnce(t *testing.T) {
	g := leasedGate(t, nil)
	call := g.Baseline()
	g.Waiting(t.Context(), func() {})
	call.End()
	if n := g.Stats().BaselineCalls; n != 1 {
		t.Errorf("%d calls", n)
	}
}

func TestACallThatIsWaitingLeavesItsCoreFree(t *testing.T) {
	g := leasedGate(t, func(context.Context) error { return nil })
	c := connect(t, g)
	defer g.Baseline().End()
	g.Waiting(t.Context(), func() {
		c.start(1)
		c.reply()
	})
}

func TestExtraWorkThatWaitsHidesNoBaselineCall(t *testing.T) {
	g := leasedGate(t, nil)
	defer g.Baseline().End()
	g.Waiting(extra.With(t.Context(), extra.Mark{}), func() {
		if n := g.load.InFlight(); n != 1 {
			t.Errorf("the gate counts %d baseline calls, want 1", n)
		}
	})
}

func TestAPanicCostsOneCall(t *testing.T) {
	var calls atomic.Int32
	g := leasedGate(t, func(ctx context.Context) error {
		if calls.Add(1) == 1 || !IsExtra(ctx) {
			panic("boom")
		}
		return nil
	})
	c := connect(t, g)
	for id, want := range []codes.Code{codes.Internal, codes.OK} {
		c.start(uint64(id + 1))
		if r := c.reply(); codes.Code(r.Code) != want {
			t.Errorf("call %d: %v", id, r)
		}
	}
}

func TestADispatcherThatHangsUpFreesItsCore(t *testing.T) {
	started := make(chan struct{}, 2)
	g := leasedGate(t, func(ctx context.Context) error {
		started <- struct{}{}
		<-ctx.Done()
		return nil
	})
	for range 2 {
		c := connect(t, g)
		c.start(1)
		<-started
		_ = c.Close()
	}
}

func TestTheNoticeReachesTheDispatcherAndCanBeWithdrawn(t *testing.T) {
	g := leasedGate(t, func(context.Context) error { return nil })
	c := connect(t, g)
	g.Drain(t.Context())
	c.awaitIntake(pb.Intake_INTAKE_NONE)
	c.start(1)
	c.expect(pb.JobNews_JOB_NEWS_REFUSED)
	g.Resume()
	c.awaitIntake(pb.Intake_INTAKE_ALL)
	c.start(2)
	c.reply()
}

func TestTheLocalSwitchNeedsNoController(t *testing.T) {
	g := leasedGate(t, func(context.Context) error { return nil })
	c := connect(t, g)
	g.SetOff(true)
	c.start(1)
	c.expect(pb.JobNews_JOB_NEWS_REFUSED)
	if s := g.Stats(); !s.Off || s.Share != 0 || s.Refused != 1 {
		t.Errorf("stats: %+v", s)
	}
}

func TestWorkForAnotherPoolOrShardIsRefusedAndGarbageEndsTheLane(t *testing.T) {
	c := connect(t, leasedGate(t, func(context.Context) error { panic("must not run") }))
	_ = c.Send(200, []byte("a kind from a later version"))
	otherPool, otherShard := testJob(1), testJob(2)
	otherPool.Pool, otherShard.Shard = "q", "b"
	for _, job := range []*pb.Job{otherPool, otherShard} {
		c.send(job)
		c.expect(pb.JobNews_JOB_NEWS_REFUSED)
	}
	_ = c.Send(lanewire.ToGate, []byte{0xff})
	for range 100 {
		if _, _, err := c.Receive(); err != nil {
			return
		}
	}
	t.Error("the lane survived a malformed frame")
}

func TestABadConfigNamesItsField(t *testing.T) {
	for field, cfg := range map[string]Config{
		"Pool":      {},
		"Cores":     {Pool: "p", Cores: -1},
		"KeepFree":  {Pool: "p", Slots: 2, KeepFree: 2},
		"Listen":    {Pool: "p", Listen: "no port"},
		"Advertise": {Pool: "p", Listen: ":0", Transport: transport.Config{Insecure: true}},
		"Shard":     {Pool: "p", Shard: strings.Repeat("s", 129)},
		"Slots":     {Pool: "p", Slots: 5000},
	} {
		if _, err := New(cfg); err == nil || !strings.Contains(err.Error(), field) {
			t.Errorf("%s: %v", field, err)
		}
	}
}

func TestTheEnvironmentNamesTheCellUnlessTheConfigDoes(t *testing.T) {
	t.Setenv("EBB_CELL", "east")
	for set, want := range map[string]string{"": "east", "west": "west"} {
		g, err := New(Config{Pool: "p", Cell: set})
		if err != nil {
			t.Fatal(err)
		}
		if _ = g.Close(); g.cfg.Cell != want {
			t.Errorf("with Cell %q, it is in %q", set, g.cfg.Cell)
		}
	}
}
