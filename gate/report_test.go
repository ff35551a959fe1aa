package gate

import (
	"context"
	"net"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/served"
	"github.com/lanternfeed/ebb/internal/control/lease"
	"github.com/lanternfeed/ebb/internal/wire/link"
	"github.com/lanternfeed/ebb/internal/wire/peerwire"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// reportsOf connects a gate to a relay that only listens. It returns once the gate has asked for a lease.
func reportsOf(t *testing.T, g *Gate) (next func() *pb.GateReport) {
	relay, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer relay.Close()
	g.cfg.Relays = []string{relay.Addr().String()}
	g.Ready()
	conn, err := relay.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	frames := link.New(conn, peerwire.MaxFrame)
	next = func() *pb.GateReport {
		for {
			var m pb.Renewal
			if kind, body, err := frames.Receive(); err != nil {
				t.Fatal("the gate sent no further report:", err)
			} else if kind == peerwire.Renewal && proto.Unmarshal(body, &m) == nil {
				return m.GateReport
			}
		}
	}
	next()
	return next
}

func TestAGateThatEndsHasReportedAllItsWork(t *testing.T) {
	for name, end := range map[string]func(*Gate){
		"Drain": func(g *Gate) { g.Drain(t.Context()); g.session.Close() }, // as when the process exits
		"Close": func(g *Gate) { _ = g.Close() },
	} {
		g := leasedGate(t, func(context.Context) error { return nil })
		c := connect(t, g)
		c.start(1)
		c.reply()
		next := reportsOf(t, g)
		if end(g); len(next().GetStages()) != 1 {
			t.Errorf("after %s, the job is in no report", name)
		}
	}
}

func TestWorkThatCloseCutsShortIsReported(t *testing.T) {
	started := make(chan struct{})
	g := leasedGate(t, func(context.Context) error { close(started); <-t.Context().Done(); return nil })
	connect(t, g).start(1)
	<-started
	next := reportsOf(t, g)
	if _ = g.Close(); next().GetUse().GetExtra() == 0 {
		t.Error("the job's time is in no report")
	}
}

func TestSlotsCountAsTheCoresBehindThem(t *testing.T) {
	for cores, want := range map[int]float64{0: 7.0 / 8, 2: 6.0 / 8, 8: 0, 16: -1} {
		g, err := New(Config{Pool: "p", Slots: 8, Cores: cores})
		if err != nil {
			t.Fatal(err)
		}
		if use := g.report().Use; use.Surplus != want*use.Total {
			t.Errorf("with %d cores, the report is %v", cores, use)
		}
		_ = g.Close()
	}
}

func TestWorkOfAnUnknownPlanHoldsUpEveryStopAndAWarmUpOnlyTheWhole(t *testing.T) {
	yes := func() bool { return true }
	for _, cfg := range []Config{{Pool: "p", Running: yes}, {Pool: "p", RunningAnyPlan: yes}} {
		g, err := New(cfg)
		if err != nil {
			t.Fatal(err)
		}
		if want := cfg.RunningAnyPlan != nil; !g.running() || g.runs(lease.Scope{Plan: "heavy"}) != want {
			t.Errorf("a stop waits: %v, and a plan's: %v, want %v", g.running(), g.runs(lease.Scope{Plan: "heavy"}), want)
		}
		_ = g.Close()
	}
}

func TestAnAnswerNamesItsGatesPoolEvenWithNoVersion(t *testing.T) {
	c := connect(t, leasedGate(t, func(context.Context) error { return nil }))
	c.start(1)
	var plan served.Log
	if reply := c.reply(); plan.Note("the stage's first choice", reply.Version, reply.Versions) != nil || plan.Note("p", "v2", nil) == nil {
		t.Errorf("after %v, an answer from another version of the pool is taken", reply)
	}
}
