package client

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/client/script"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// withSecondChoice returns a client whose first choice is "first", with a cutoff of a minute.
// Its lease, which has a cutoff of ten, offers "second" to the given share of requests.
func withSecondChoice(t *testing.T, share float64) *Client {
	first := &choose.Plan{Name: "first"}
	c := Start(Config{Script: script.Script{Stub: &script.Stub{Ending: choose.Enhanced}, Decide: func(*choose.Input) choose.Decision {
		return choose.Decision{Plan: first, Book: first, About: first.Name, Reason: choose.Chosen, Cutoff: time.Minute}
	}}})
	t.Cleanup(c.Close)
	sure := slices.Repeat([]float32{1}, choose.Classes)
	c.chooser.Renew(mono.Now().Add(-time.Minute), choose.Compile(&pb.Terms{
		Pools: []*pb.PoolTerms{{Name: "spot", Cores: 8}},
		Plans: []*pb.PlanTerms{{
			Name: "second", Mode: pb.PlanMode_PLAN_MODE_LIVE, Users: 1, Finish: sure, Served: sure,
			Stages: []*pb.StageTerms{{Name: "spot", Pool: "spot", CostMs: 1}},
		}},
		Endpoints: []*pb.EndpointTerms{{CutoffUs: 600e6}},
		Segments:  []*pb.SegmentTerms{{Plans: []*pb.ValueTerms{{Unhinted: 1, Ceiling: 1, Holdout: 1 - share}}}},
	}), mono.Now().Add(time.Hour))
	return c
}

type plan = func(context.Context) (string, error)

// judged is a plan that gets a verdict.
func judged(verdict pb.Verdict) plan {
	return func(ctx context.Context) (string, error) {
		a := scopeOf(ctx).attempt
		a.step(func(now mono.Time) { a.hearLocked(now, &pb.ToClient{Verdict: verdict}) })
		a.onVerdict(a)
		return "", ctx.Err()
	}
}

func run(ctx context.Context, c *Client, arrived time.Time, first, second plan) Result[string] {
	res, _ := Do(ctx, c, choose.Input{}, arrived, func(context.Context) (string, error) { return "base", nil }, Plans[string]{"first": first, "second": second})
	return res
}

func TestAFirstChoiceThatWasDroppedIsLateUnlessTheSecondHadItsTurn(t *testing.T) {
	timeLeft := func(ctx context.Context) (string, error) {
		deadline, _ := ctx.Deadline()
		return time.Until(deadline).Round(time.Minute).String(), nil
	}
	late := Result[string]{Value: "base", Ending: choose.Late, Plan: "first"}
	for name, c := range map[string]struct {
		share     float64
		switchOff bool
		second    plan
		want      Result[string]
	}{
		"served, under the first's cutoff": {1, false, timeLeft, Result[string]{Value: "1m0s", Ending: choose.Enhanced, Plan: "second"}},
		"held out":                         {0, false, timeLeft, late},
		"after the client is switched off": {1, true, timeLeft, late},
		"without a host":                   {1, false, judged(pb.Verdict_VERDICT_NO_HOST), late},
		"refused":                          {1, false, judged(pb.Verdict_VERDICT_BUSY), late},
	} {
		client := withSecondChoice(t, c.share)
		first := func(ctx context.Context) (string, error) {
			client.SetOff(c.switchOff)
			return judged(pb.Verdict_VERDICT_SWITCH)(ctx)
		}
		if got := run(t.Context(), client, time.Time{}, first, c.second); got != c.want {
			t.Errorf("with a second choice %s: got %+v, want %+v", name, got, c.want)
		}
	}
}

func TestAFirstChoiceThatWasDroppedIsTheOneThatIsExplained(t *testing.T) {
	first := func(ctx context.Context) (string, error) {
		a := scopeOf(ctx).attempt
		a.step(func(mono.Time) { a.trail.add(&pb.ToClient{}, []string{"shard-1"}) })
		return judged(pb.Verdict_VERDICT_SWITCH)(ctx)
	}
	for _, share := range []float64{0, 1} {
		c, in := withSecondChoice(t, share), &choose.Input{Has: func(string) bool { return true }}
		d := c.script.Decide(in)
		r := startRace(t.Context(), c, in, &d, mono.Now(), Plans[string]{"first": first, "second": judged(pb.Verdict_VERDICT_BUSY)})
		r.awaitRemote(&Remote{}) // Its baseline never ends.
		ending, _ := r.await(mono.Now(), nil)
		d, _, _ = r.account(ending)
		if why := r.explain(&d, ""); why.Cutoff != time.Minute || why.Hosts != "shard-1" {
			t.Errorf("with a second choice for %v of requests: got %+v", share, why)
		}
	}
}

func TestAFirstChoiceThatACapRefusedEndsAsCapped(t *testing.T) {
	first := func(ctx context.Context) (string, error) {
		a := scopeOf(ctx).attempt
		a.step(func(now mono.Time) {
			a.hearLocked(now, &pb.ToClient{Verdict: pb.Verdict_VERDICT_SWITCH, Capped: true})
		})
		a.onVerdict(a)
		return "", ctx.Err()
	}
	for _, share := range []float64{0, 1} {
		got := run(t.Context(), withSecondChoice(t, share), time.Time{}, first, judged(pb.Verdict_VERDICT_BUSY))
		if got.Ending != choose.Capped || got.Plan != "first" {
			t.Errorf("with a second choice for %v of requests: got %+v", share, got)
		}
	}
}

func TestAPlanThatNoDispatcherHeardOfIsNotRefused(t *testing.T) {
	c := withSecondChoice(t, 1)
	ctx, cancel := context.WithCancel(t.Context())
	if got := run(ctx, c, time.Time{}, func(context.Context) (string, error) { cancel(); return "", nil }, nil); got.Ending != choose.Late {
		t.Errorf("a plan that ended before its first call: %+v", got)
	}
	if got := run(t.Context(), c, time.Now().Add(-time.Hour), nil, nil); got.Ending != choose.NoCutoff || got.Plan != "" {
		t.Errorf("a request that came past its cutoff: %+v", got)
	}
}
