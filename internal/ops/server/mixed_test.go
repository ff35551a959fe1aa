package server_test

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/internal/base/bubble"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/ops/admin"
	"github.com/lanternfeed/ebb/internal/ops/server"
	"github.com/lanternfeed/ebb/transport"
)

// mixedConfig takes the service of the plans that move.
const mixedConfig = `
pools: {model: {kind: opportunistic}}
segments: {minors: {max_coverage: 0%%}}
measure: {outcomes: {complaints: {missing: zero, better: lower}}}
plans:
  quick: {service: feed, uses: {model: 1ms}, mode: live, guardrails: {complaints: {tolerated_loss: 0.1}}}
  rude: {service: %[1]s, uses: {model: 1ms}, mode: live, guardrails: {complaints: {tolerated_loss: 0.1}}}
  harmful: {service: %[1]s, uses: {model: 1ms}, mode: live}
  slow: {service: %[1]s, uses: {model: 10ms}, mode: live}
  doomed: {service: %[1]s, uses: {model: 1ms}, mode: live}
`

// Each zone has a gate of mixedSlots. The plan slow takes slowUnit for each unit of size, which is twice what it declares.
const mixedSlots, slowUnit = 4, 20 * time.Millisecond

// mixedCall is what a handler or a client saw of one plan.
type mixedCall struct {
	plan, zone, segment string
	size                int
}

type mixedFleet struct {
	t     *testing.T
	relay string

	mu            sync.Mutex
	begun, served []mixedCall
	// offered has every request, attempted those that tried their plan, and heldOut its controls. In these, each has the size 1.
	offered, attempted, heldOut []mixedCall
}

func (f *mixedFleet) note(in *[]mixedCall, c mixedCall) {
	f.mu.Lock()
	defer f.mu.Unlock()
	*in = append(*in, c)
}

// units sums the sizes of some calls.
func (f *mixedFleet) units(in *[]mixedCall, counts func(mixedCall) bool) (sum int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, c := range *in {
		if counts(c) {
			sum += c.size
		}
	}
	return sum
}

func (f *mixedFleet) startGate(zone string) {
	g := must(gate.New(gate.Config{Pool: "model", NoInterceptors: true, Slots: mixedSlots, Zone: zone, Relays: []string{f.relay}, Logger: slog.New(slog.DiscardHandler)}))(f.t)
	f.t.Cleanup(func() { _ = g.Close() })
	g.HandleOpaque(func(_ context.Context, _ string, in []byte) ([]byte, error) {
		var text wrapperspb.StringValue
		if err := proto.Unmarshal(in, &text); err != nil {
			return nil, err
		}
		var c mixedCall
		_, err := fmt.Sscan(text.Value, &c.plan, &c.zone, &c.segment, &c.size)
		if f.note(&f.begun, c); c.plan == "slow" {
			time.Sleep(time.Duration(c.size) * slowUnit)
		}
		return nil, err
	})
}

// startFrontEnd offers one of the plans in each request, until end is called.
func (f *mixedFleet) startFrontEnd(workers uint64, service, zone string, plans ...string) (end func()) {
	client := must(ebb.New(ebb.Config{
		Relays: []string{f.relay}, Service: service, Zone: zone, Logger: slog.New(slog.DiscardHandler),
	}))(f.t)
	ctx, cancel := context.WithCancel(f.t.Context())
	var load sync.WaitGroup
	for worker := range workers {
		load.Go(func() {
			for random := rand.New(rand.NewPCG(52, worker)); ctx.Err() == nil; {
				segment := []string{"minors", "adults", "adults", "guests"}[random.IntN(4)]
				c := mixedCall{plans[random.IntN(len(plans))], zone, segment, 1 + random.IntN(3)}
				res := f.request(client, c, random)
				outcome, complaints := mixedOutcomes(c, res.Label == ebb.Enhanced, random)
				// A record is given up only when its front end ends, whichever way its request went.
				load.Go(func() { _ = client.Record(ctx, res.Token, outcome) })
				load.Go(func() { _ = client.RecordNamed(ctx, res.Token, "complaints", complaints) })
			}
		})
	}
	end = sync.OnceFunc(func() { cancel(); load.Wait(); _ = client.Close() })
	f.t.Cleanup(end)
	return end
}

func (f *mixedFleet) request(client *ebb.Client, c mixedCall, random *rand.Rand) ebb.Result[string] {
	took := time.Duration(30+random.IntN(90)) * time.Millisecond
	req := ebb.Request{Segment: c.segment, Size: float64(c.size), Hints: []ebb.Hint{{Plan: c.plan, Value: 0.1 + random.Float64()}}}
	res, err := ebb.Do(context.Background(), client, req,
		func(context.Context) (string, error) { time.Sleep(took); return "base", nil },
		ebb.Plans[string]{c.plan: func(ctx context.Context) (string, error) {
			in := wrapperspb.String(fmt.Sprintln(c.plan, c.zone, c.segment, c.size))
			return c.plan, ebb.Stage(ctx, "model").Invoke(ctx, "/t/Score", in, &wrapperspb.StringValue{})
		}})
	if want := map[ebb.Label]string{ebb.Baseline: "base", ebb.Enhanced: c.plan}[res.Label]; err != nil || res.Value != want {
		f.t.Errorf("%v got %+v, %v", c, res, err)
	} else if res.Label == ebb.Enhanced {
		f.note(&f.served, c)
	}
	one := mixedCall{c.plan, c.zone, c.segment, 1}
	if f.note(&f.offered, one); res.Plan != "" {
		f.note(&f.attempted, one)
	} else if res.Reason == "holdout" {
		f.note(&f.heldOut, one)
	}
	return res
}

func (f *mixedFleet) awaitServed(plan, zone string) {
	f.t.Helper()
	served := func() int {
		return f.units(&f.served, func(c mixedCall) bool { return c.plan == plan && c.zone == zone })
	}
	for before, end := served(), time.Now().Add(3*time.Minute); served() < before+10; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(end) {
			f.t.Fatalf("%s is not served in zone %s", plan, zone)
		}
	}
}

// Every check is an upper bound on work, so a machine that is short of CPU only takes longer.
func TestLimitsStopsAndVerdictsHoldAcrossServicesAndZonesThroughARestartAndAMove(t *testing.T) {
	slowtest.Sweep(t)
	bubble.Test(t, func(t *testing.T) {
		addrs, ctx, by := freeAddrs(t, 2), t.Context(), admin.Author{}
		cfg := server.Config{
			Controller: true, Ledger: true, Relay: true, Bootstrap: true, Listen: addrs[0], RelayListen: addrs[1],
			DataDir: t.TempDir(), InitialConfig: fmt.Appendf(nil, mixedConfig, "ads"), Logger: slog.New(slog.DiscardHandler),
		}
		s := must(server.Start(cfg))(t)
		t.Cleanup(func() { _ = s.Close() })
		f, op := &mixedFleet{t: t, relay: s.RelayAddr()}, dial(t, transport.Config{}, s.Addr())
		ends := map[string]func(){}
		for _, zone := range []string{"a", "b"} {
			f.startGate(zone)
			f.startFrontEnd(6, "feed", zone, "quick")
			ends[zone] = f.startFrontEnd(6, "ads", zone, "slow", "slow", "doomed")
		}
		endJudged, endCrowd := f.startFrontEnd(6, "ads", "a", "rude", "harmful"), f.startFrontEnd(24, "ads", "b", "rude", "harmful")
		for _, plan := range []string{"quick", "slow", "doomed"} {
			f.awaitServed(plan, "b")
		}
		checkVerdicts := f.awaitVerdicts(op)
		endCrowd()

		const limit = 0.05
		must(op.LimitIn(ctx, by, admin.Scope{Plan: "slow"}, limit))(t)
		stops := []admin.Scope{{Plan: "doomed"}, {Zone: "b", Unseen: true}}
		for _, in := range stops {
			must(op.StopIn(ctx, by, in))(t)
		}
		for _, in := range stops {
			must(op.AwaitStopIn(ctx, in, nil))(t)
		}
		stopped, slow := func(c mixedCall) bool { return c.plan == "doomed" || c.zone == "b" }, func(c mixedCall) bool { return c.plan == "slow" }
		confirmed, stoppedBefore, slowBefore := time.Now(), f.units(&f.begun, stopped), f.units(&f.begun, slow)
		check := func(after string) {
			checkVerdicts(after)
			f.awaitServed("quick", "a")
			f.awaitServed("slow", "a")
			if late, minors := f.units(&f.begun, stopped)-stoppedBefore, f.units(&f.begun, func(c mixedCall) bool { return c.segment == "minors" }); late+minors > 0 {
				t.Errorf("after %s, %d units of stopped work have run, and %d for minors", after, late, minors)
			}
			// A limit holds on average over a few seconds, and a new leader or service must first measure the plan.
			used := (time.Duration(f.units(&f.begun, slow)-slowBefore) * slowUnit).Seconds()
			allowed := limit * 2 * mixedSlots * (time.Since(confirmed) + 6*time.Second).Seconds()
			if t.Logf("after %s, the limited plan has used %.1f s of %.1f", after, used, allowed); used > allowed {
				t.Fail()
			}
		}
		for range 3 {
			f.awaitServed("slow", "a")
		}
		check("the stops")

		_ = s.Close()
		s = must(server.Start(cfg))(t)
		check("a restart")

		must(op.Apply(ctx, by, fmt.Appendf(nil, mixedConfig, "search")))(t)
		for zone, end := range ends {
			end()
			f.startFrontEnd(6, "search", zone, "slow", "slow", "doomed")
		}
		endJudged()
		f.startFrontEnd(6, "search", "a", "rude", "harmful")
		for range 4 {
			f.awaitServed("slow", "a")
		}
		check("a move")
	})
}
