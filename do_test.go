package ebb_test

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"go.uber.org/goleak"

	"google.golang.org/grpc"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/ebbtest"
)

func TestMain(m *testing.M) {
	goleak.VerifyTestMain(m)
}

var silent = slog.New(slog.DiscardHandler)

type planFunc = func(context.Context) (string, error)

func answer(s string) planFunc { return func(context.Context) (string, error) { return s, nil } }

func do(t *testing.T, c *ebb.Client, plan planFunc) ebb.Result[string] {
	t.Helper()
	res, err := ebb.Do(t.Context(), c, ebb.Request{}, answer("base"), ebb.Plans[string]{"better": plan})
	if err != nil {
		t.Fatal(err)
	}
	return res
}

func TestEachEndingHasItsValueLabelAndReason(t *testing.T) {
	unconfigured, err := ebb.New(ebb.Config{})
	if err != nil {
		t.Fatal(err)
	}
	defer unconfigured.Close()
	off := ebbtest.Enhanced(t, "better", nil)
	off.SetOff(true)

	for _, c := range []struct {
		client *ebb.Client
		plan   planFunc
		want   ebb.Result[string]
	}{
		{ebbtest.Enhanced(t, "better", nil), answer("more"), ebb.Result[string]{Value: "more", Label: ebb.Enhanced, Plan: "better", Reason: "enhanced"}},
		{ebbtest.Dark(t, "better", nil), answer("more"), fallback("better", "dark")},
		{ebbtest.Refused(t, "better"), answer("more"), fallback("better", "refused")},
		{ebbtest.Late(t, "better"), answer("more"), fallback("better", "late")},
		{ebbtest.Enhanced(t, "better", nil), func(context.Context) (string, error) { return "half", errors.New("no") }, fallback("better", "failed")},
		{ebbtest.Enhanced(t, "better", nil), func(context.Context) (string, error) { panic("boom") }, fallback("better", "failed")},
		{ebbtest.Enhanced(t, "unknown", nil), answer("more"), fallback("", "no_plan")},
		{ebbtest.Baseline(t), answer("more"), fallback("", "no_lease")},
		{unconfigured, answer("more"), fallback("", "no_lease")},
		{off, answer("more"), fallback("", "off")},
		{nil, answer("more"), fallback("", "off")},
	} {
		got := do(t, c.client, c.plan)
		if (got.Err != nil) != (got.Reason == "failed") {
			t.Errorf("%s came with the error %v", got.Reason, got.Err)
		}
		if got.Err = nil; got != c.want {
			t.Errorf("got %+v, want %+v", got, c.want)
		}
	}
}

func fallback(plan string, reason ebb.Reason) ebb.Result[string] {
	return ebb.Result[string]{Value: "base", Label: ebb.Baseline, Plan: plan, Reason: reason}
}

func TestBaselinesErrorIsReturnedWithoutWaitingForThePlan(t *testing.T) {
	broken, abandoned := errors.New("baseline broke"), make(chan struct{})
	res, err := ebb.Do(t.Context(), ebbtest.Enhanced(t, "better", nil), ebb.Request{},
		func(context.Context) (string, error) { return "", broken },
		ebb.Plans[string]{"better": func(ctx context.Context) (string, error) {
			<-ctx.Done()
			close(abandoned)
			return "more", nil
		}})
	if !errors.Is(err, broken) || res.Label != ebb.Baseline || res.Value != "" {
		t.Errorf("got %+v, %v", res, err)
	}
	<-abandoned
}

func TestAPlanThatSwallowsAFailedPartIsStillNotServed(t *testing.T) {
	got := do(t, ebbtest.Enhanced(t, "better", nil), func(ctx context.Context) (string, error) {
		_, _ = ebb.Split(ctx, 3, func(_ context.Context, part, _ int) (int, error) {
			if part == 2 {
				panic("one part")
			}
			return part, nil
		})
		return "two thirds", nil
	})
	expectFailure(t, got, "one part")
}

func expectFailure(t *testing.T, got ebb.Result[string], cause string) {
	t.Helper()
	err := got.Err
	if got.Err = nil; got != fallback("better", "failed") || err == nil || !strings.Contains(err.Error(), cause) {
		t.Errorf("got %+v and the error %v, want a failure that names %q", got, err, cause)
	}
}

// slowStages answers at once, except that calls to the method "slow" wait for release.
type slowStages struct {
	grpc.ClientConnInterface
	entered, release chan struct{}
}

func (s slowStages) Invoke(_ context.Context, method string, _, _ any, _ ...grpc.CallOption) error {
	if method == "slow" {
		close(s.entered)
		<-s.release
	}
	return nil
}

func TestAPlanThatReturnsWithoutACallOrAPartIsNotServed(t *testing.T) {
	call := func(ctx context.Context, method string) error {
		return ebb.Stage(ctx, "model").Invoke(ctx, method, nil, nil)
	}
	for name, begin := range map[string]func(context.Context, slowStages){
		"a call": func(ctx context.Context, _ slowStages) { _ = call(ctx, "slow") },
		"a part": func(ctx context.Context, s slowStages) {
			_, _ = ebb.Split(ctx, 1, func(ctx context.Context, _, _ int) (int, error) { return 0, s.Invoke(ctx, "slow", nil, nil) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			stages := slowStages{entered: make(chan struct{}), release: make(chan struct{})}
			defer close(stages.release)
			expectFailure(t, do(t, ebbtest.Enhanced(t, "better", stages), func(ctx context.Context) (string, error) {
				go begin(ctx, stages)
				<-stages.entered
				return "one of two", call(ctx, "quick")
			}), "still in progress")
		})
	}
}

func TestACallThatOutlastsThePlansOwnTimeoutFailsThePlan(t *testing.T) {
	stages := slowStages{entered: make(chan struct{}), release: make(chan struct{})}
	expectFailure(t, do(t, ebbtest.Enhanced(t, "better", stages), func(ctx context.Context) (string, error) {
		own, cancel := context.WithTimeout(ctx, time.Millisecond)
		defer cancel()
		context.AfterFunc(own, func() { close(stages.release) })
		_ = ebb.Stage(ctx, "model").Invoke(own, "slow", nil, nil)
		return "without it", nil
	}), "deadline")
}

func TestPartsSeeWhatBaselinePublishesAndComeBackInOrder(t *testing.T) {
	var shared ebb.Shared[int]
	res, err := ebb.Do(t.Context(), ebbtest.Enhanced(t, "better", nil), ebb.Request{},
		func(context.Context) ([]int, error) {
			shared.Publish(10)
			shared.Publish(99)
			return nil, nil
		},
		ebb.Plans[[]int]{"better": func(ctx context.Context) ([]int, error) {
			return ebb.Split(ctx, 3, func(ctx context.Context, part, _ int) (int, error) {
				base, err := shared.Wait(ctx)
				return base + part, err
			})
		}})
	if err != nil || !slices.Equal(res.Value, []int{10, 11, 12}) {
		t.Errorf("got %+v, %v", res, err)
	}
}

func TestStatsCountEndings(t *testing.T) {
	c := ebbtest.Enhanced(t, "better", nil)
	for range 50 {
		do(t, c, answer("more"))
	}
	want := []ebb.Count{{Plan: "better", Label: ebb.Enhanced, Reason: "enhanced", N: 50}}
	if got := c.Stats().Requests; !slices.Equal(got, want) {
		t.Errorf("got %+v", got)
	}
}

func TestAPlanThatItsCallerCutShortIsNotServed(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	res, err := ebb.Do(ctx, ebbtest.Enhanced(t, "better", nil), ebb.Request{},
		func(context.Context) (string, error) {
			cancel()
			time.Sleep(20 * time.Millisecond) // for the plan to return
			return "base", nil
		},
		ebb.Plans[string]{"better": func(ctx context.Context) (string, error) {
			<-ctx.Done()
			return "half", nil
		}})
	if err != nil || res.Value != "base" || res.Label != ebb.Baseline {
		t.Errorf("got %+v, %v", res, err)
	}
}

func TestANilClientIsOff(t *testing.T) {
	var c *ebb.Client
	c.SetOff(false)
	if !c.Stats().Off {
		t.Error("Stats says that it is on")
	}
	sound := ebbtest.Enhanced(t, "better", slowStages{})
	expectFailure(t, do(t, sound, func(ctx context.Context) (string, error) {
		return "more", sound.Forward(ebb.Hop{Pool: "next", Shard: "\xff"}).Invoke(ctx, "/a/b", nil, nil)
	}), "UTF-8")
	if err := c.Forward(ebb.Hop{Pool: "next"}).Invoke(t.Context(), "/a/b", nil, nil); err == nil {
		t.Error("a call was forwarded")
	}
}

func TestFromEnv(t *testing.T) {
	t.Setenv("EBB_RELAYS", "a:1, b:2,")
	t.Setenv("EBB_OFF", "yes")
	if cfg := ebb.FromEnv(); !slices.Equal(cfg.Relays, []string{"a:1", "b:2"}) || !cfg.Off {
		t.Errorf("got %+v", cfg)
	}
	if _, err := ebb.New(ebb.Config{Relays: []string{"no-port"}}); err == nil {
		t.Error("a relay with no port was accepted")
	}
}

func TestMaxHeldIsReadFromTheEnvironment(t *testing.T) {
	t.Setenv("EBB_MAX_HELD", " 12\n")
	if cfg := ebb.FromEnv(); cfg.MaxHeld != 12 {
		t.Errorf("got %+v", cfg)
	}
	for _, bad := range []string{"many", "-1", "1.5"} {
		t.Setenv("EBB_MAX_HELD", bad)
		if _, err := ebb.New(ebb.FromEnv()); err == nil || !strings.Contains(err.Error(), "EBB_MAX_HELD") {
			t.Errorf("%q: got %v", bad, err)
		}
	}
}

func TestACallMadeAfterThePlanHasReturnedFailsThePlan(t *testing.T) {
	called := make(chan struct{})
	res, err := ebb.Do(t.Context(), ebbtest.Enhanced(t, "better", slowStages{}), ebb.Request{},
		func(context.Context) (string, error) { <-called; return "base", nil },
		ebb.Plans[string]{"better": func(ctx context.Context) (string, error) {
			context.AfterFunc(ctx, func() {
				defer close(called)
				_ = ebb.Stage(ctx, "model").Invoke(ctx, "quick", nil, nil)
			})
			return "without it", nil
		}})
	if err != nil {
		t.Fatal(err)
	}
	expectFailure(t, res, "still in progress")
}

func TestDoInsideExtraWorkRunsBaselineAndMeasuresNothing(t *testing.T) {
	inner := ebbtest.Enhanced(t, "better", nil)
	got := do(t, ebbtest.Enhanced(t, "better", nil), func(ctx context.Context) (string, error) {
		res, err := ebb.Do(ctx, inner, ebb.Request{}, answer("inner base"), ebb.Plans[string]{"better": answer("inner more")})
		return res.Value + ", " + res.Reason.String(), err
	})
	if counted := inner.Stats().Requests; got.Value != "inner base, excluded" || len(counted) > 0 {
		t.Errorf("got %+v, and the inner client counted %+v", got, counted)
	}
}
