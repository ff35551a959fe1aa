package e2e_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/anypb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/client/script"
)

const tiersConfig = `
pools:
  model: {kind: opportunistic}
  store: {kind: reserved, sharded: true}
  rank: {kind: opportunistic}
plans:
  better: {uses: {model: 1ms}, mode: live, users: 100%}
  deeper: {uses: {store: 1ms, rank: 1ms}, mode: live, users: 100%}
`

// tiers is a cluster with two shards and a second pool of replicas. Its own client
// always tries the plan, and waits long for it, so that a slow machine changes no ending.
type tiers struct {
	*cluster
	patient *ebb.Client
	gates   map[string]*gate.Gate
	usable  sync.Map // by address, as the client was last told
	calls   sync.Map // the gate's name and the request, for each call
	// handlers holds those that a test has added, by method.
	handlers sync.Map
}

type handler = func(ctx context.Context, in []byte) ([]byte, error)

// newPatient returns a client that always tries the plan "deeper".
func (s *tiers) newPatient(cfg ebb.Config) *ebb.Client {
	plan := &choose.Plan{Name: "deeper", Stages: []choose.Stage{
		{Name: "store", Pool: "store", Sharded: true, Cost: time.Millisecond}, {Name: "rank", Pool: "rank", Cost: time.Millisecond},
	}}
	cfg.Relays, cfg.Logger = []string{s.server.RelayAddr()}, silent
	cfg.Script = script.Script{Decide: func(*choose.Input) choose.Decision {
		return choose.Decision{Plan: plan, About: plan.Name, Reason: choose.Chosen, Value: 1, Cutoff: 20 * time.Second}
	}}
	patient, err := ebb.New(cfg)
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { _ = patient.Close() })
	return patient
}

func startTiers(t *testing.T) *tiers {
	c, _ := startClusterOf(t, tiersConfig, script.Script{})
	s := &tiers{cluster: c, gates: map[string]*gate.Gate{}}
	s.patient = s.newPatient(ebb.Config{OnGate: func(addr string, usable bool) { s.usable.Store(addr, usable) }})
	for name, cfg := range map[string]gate.Config{"a": {Pool: "store", Shard: "a"}, "b": {Pool: "store", Shard: "b"}, "r": {Pool: "rank"}} {
		cfg.Slots, cfg.Relays, cfg.Logger = 32, []string{c.server.RelayAddr()}, silent
		cfg.NoInterceptors = true
		g, err := gate.New(cfg)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = g.Close() })
		g.HandleOpaque(func(ctx context.Context, method string, in []byte) ([]byte, error) {
			return s.serve(ctx, name, method, in)
		})
		s.gates[name] = g
	}
	return s
}

// serve takes an Any, whose value is field 2, and answers with a BytesValue, whose value is field 1.
func (s *tiers) serve(ctx context.Context, name, method string, in []byte) ([]byte, error) {
	if handle, ok := s.handlers.Load(method); ok {
		return handle.(handler)(ctx, in)
	}
	var call anypb.Any
	if err := proto.Unmarshal(in, &call); err != nil {
		return nil, err
	}
	s.calls.Store(name+call.TypeUrl, true)
	switch method {
	case "/t/Fail":
		return nil, status.Error(codes.NotFound, "no such item")
	case "/t/Hang":
		<-ctx.Done()
	case "/t/Forward":
		var err error
		if call.Value, err = invoke(ctx, s.patient.Forward(ebb.Hop{Pool: "store", Shard: "b", Cost: time.Millisecond}).Invoke, "/t/Sign", call.Value); err != nil {
			return nil, status.Error(codes.Unavailable, errTransient.Error())
		}
	}
	return proto.Marshal(wrapperspb.Bytes(append(call.Value, name...)))
}

var errTransient = errors.New("the next tier is not ready")

// isTransient is true too for a forwarded call that was late, which is tried again as a late plan is.
func isTransient(err error) bool {
	return strings.Contains(err.Error(), errTransient.Error()) || strings.HasSuffix(err.Error(), "ended as late")
}

func invoke[O any](ctx context.Context, f func(context.Context, string, any, any, ...O) error, method string, in []byte) ([]byte, error) {
	var out wrapperspb.BytesValue
	err := f(ctx, method, &anypb.Any{Value: in}, &out)
	return out.Value, err
}

// run tries a plan until it has been served or has failed.
func (s *tiers) run(t *testing.T, shard string, plan planFunc) ebb.Result[string] {
	return runOn(t, s.patient, shard, plan)
}

func runOn(t *testing.T, c *ebb.Client, shard string, plan planFunc) ebb.Result[string] {
	for end := time.Now().Add(time.Minute); ; time.Sleep(5 * time.Millisecond) {
		res, _ := ebb.Do(t.Context(), c, ebb.Request{Shard: shard}, answer("base"), ebb.Plans[string]{"deeper": plan})
		if res.Label != ebb.Enhanced && res.Value != "base" {
			t.Errorf("a fallback is %+v", res)
		}
		if res.Reason == "enhanced" || res.Reason == "failed" && !isTransient(res.Err) || time.Now().After(end) {
			return res
		}
	}
}

// chain signs "x" in the store, and carries that to the ranker. The tag marks both calls.
func chain(tag string, change func(store, rank *ebb.Step)) planFunc {
	return func(ctx context.Context) (string, error) {
		var stored, ranked wrapperspb.BytesValue
		store := ebb.Step{Stage: "store", Method: "/t/Sign", In: &anypb.Any{TypeUrl: tag, Value: []byte("x")}, Out: &stored}
		rank := ebb.Step{Stage: "rank", Method: "/t/Sign", In: &anypb.Any{TypeUrl: tag}, Out: &ranked, Carry: []string{"value"}}
		change(&store, &rank)
		_ = ebb.Chain(ctx, store, rank) // Only the SDK stands between an error and the user.
		return fmt.Sprintf("%s %s", stored.Value, ranked.Value), nil
	}
}

func TestExtraWorkThroughADispatcher(t *testing.T) {
	t.Parallel()
	s := startTiers(t)
	expect := func(t *testing.T, res ebb.Result[string], want string) {
		t.Helper()
		if res.Label != ebb.Enhanced || res.Value != want {
			t.Errorf("got %.80q, %s (%v), want %q", res.Value, res.Reason, res.Err, want)
		}
	}

	t.Run("the client is told of each gate", func(t *testing.T) {
		for name, g := range s.gates {
			for end := time.Now().Add(time.Minute); ; time.Sleep(5 * time.Millisecond) {
				if usable, _ := s.usable.Load(g.Addr()); usable == true {
					break
				} else if s.run(t, "a", answer("")); time.Now().After(end) {
					t.Fatal("not of gate", name)
				}
			}
		}
	})

	t.Run("a chain carries a field from the request's own shard", func(t *testing.T) {
		expect(t, s.run(t, "a", chain("", func(_, _ *ebb.Step) {})), "xa xar")
		expect(t, s.run(t, "b", chain("", func(_, _ *ebb.Step) {})), "xb xbr")
	})

	t.Run("a step that fails fails the plan, and ends the chain", func(t *testing.T) {
		res := s.run(t, "a", chain("doomed", func(store, _ *ebb.Step) { store.Method = "/t/Fail" }))
		expectCause(t, res, "no such item")
		if _, ran := s.calls.Load("rdoomed"); ran || status.Code(res.Err) != codes.NotFound {
			t.Errorf("the error is %v, and whether the next step ran is %v", res.Err, ran)
		}
	})

	t.Run("a chain that makes no sense says why", func(t *testing.T) {
		for cause, change := range map[string]func(store, rank *ebb.Step){
			`no unset field "nothing"`: func(_, rank *ebb.Step) { rank.Carry = []string{"nothing"} },
			`no unset field "value"`:   func(_, rank *ebb.Step) { rank.In = &anypb.Any{Value: []byte("set")} },
			"no step before":           func(_, rank *ebb.Step) { rank.Carry = []string{"type_url"} },
			"differ in type":           func(_, rank *ebb.Step) { rank.In = new(wrapperspb.StringValue) },
			`no stage "other"`:         func(_, rank *ebb.Step) { rank.Stage = "other" },
		} {
			expectCause(t, s.run(t, "a", chain("", change)), cause)
		}
		expectCause(t, s.run(t, "a", func(ctx context.Context) (string, error) { return "", ebb.Chain(ctx, make([]ebb.Step, 17)...) }), "17 steps")
	})

	t.Run("a handler forwards to the next tier's shard", func(t *testing.T) {
		expect(t, s.run(t, "a", chain("", func(_, rank *ebb.Step) { rank.Method = "/t/Forward" })), "xa xabr")
	})

	t.Run("a next tier with no room rests no gate before it", func(t *testing.T) {
		for i, hop := range []ebb.Hop{{Pool: "store", Shard: "b"}, {Pool: "store", Shard: "gone"}} {
			next := s.patient.Forward(hop)
			s.handlers.Store(fmt.Sprint("/t/Tier", i), func(ctx context.Context, _ []byte) ([]byte, error) {
				return invoke(ctx, next.Invoke, fmt.Sprint("/t/Tier", i+1), nil)
			})
		}
		plan := chain("", func(_, rank *ebb.Step) { rank.Method = "/t/Tier0" })
		// A gate rests after four complaints in a row, but any one attempt may be refused.
		for inARow, end := 0, time.Now().Add(time.Minute); inARow < 20; {
			res, _ := ebb.Do(t.Context(), s.patient, ebb.Request{Shard: "a"}, answer("base"), ebb.Plans[string]{"deeper": plan})
			if inARow++; res.Err == nil || !strings.Contains(res.Err.Error(), `"store" ended as no_capacity`) {
				inARow = 0
			}
			if time.Now().After(end) {
				t.Fatalf("the gates keep resting: %+v", res)
			}
		}
	})

	t.Run("a chain gives the same on every kind of client", s.testChains)
	t.Run("an interceptor holds one step of a chain at a time", s.testChainsDoNotNest)
	t.Run("an interceptor cannot pass off a call that was not answered", s.testInterceptorsHideNothing)
	t.Run("a handler cannot pass off a call that failed", s.testHandlersHideNothing)
	t.Run("a client that is off forwards nothing", s.testForwardObeysTheSwitch)

	t.Run("a plan that ignores a call that timed out is not served", func(t *testing.T) {
		// A hasty plan returns at its timeout, and so may drop answers that it was given.
		// Baseline outlasts the calls, since the SDK cannot see one that has yet to be made.
		fanOut := func(last string, timeout time.Duration, hasty bool) ebb.Result[string] {
			returned, unanswered := make(chan error, 4), 4
			baseline := func(ctx context.Context) (string, error) {
				ctx, cancel := context.WithTimeout(ctx, 20*time.Second) // in case no plan was started
				defer cancel()
				for range 4 {
					select {
					case err := <-returned:
						if err == nil {
							unanswered--
						}
					case <-ctx.Done():
					}
				}
				return "base", nil
			}
			res, _ := ebb.Do(t.Context(), s.patient, ebb.Request{Shard: "a"}, baseline, ebb.Plans[string]{"deeper": func(ctx context.Context) (string, error) {
				ctx, cancel := context.WithTimeout(ctx, timeout)
				defer cancel()
				answers, all, giveUp := make(chan []byte, 4), "", map[bool]<-chan struct{}{true: ctx.Done()}[hasty]
				for _, method := range []string{"/t/Sign", "/t/Sign", "/t/Sign", last} {
					go func() {
						out, err := invoke(ctx, ebb.Stage(ctx, "rank").Invoke, method, nil)
						answers <- out
						returned <- err
					}()
				}
				for range 4 {
					select {
					case out := <-answers:
						all += string(out)
					case <-giveUp:
					}
				}
				return all, nil
			}})
			if res.Label == ebb.Enhanced && (unanswered > 0 || res.Value != "rrrr") {
				t.Errorf("with a timeout of %v and %d calls unanswered, %q was served", timeout, unanswered, res.Value)
			}
			return res
		}
		for _, hasty := range []bool{false, true} {
			for end := time.Now().Add(time.Minute); fanOut("/t/Sign", 10*time.Second, hasty).Value != "rrrr"; {
				if time.Now().After(end) {
					t.Fatal("the plan is not served even with ample time")
				}
			}
			if res := fanOut("/t/Hang", 20*time.Millisecond, hasty); res.Label != ebb.Baseline || res.Value != "base" {
				t.Errorf("got %+v", res)
			}
			// Timeouts that fall around the moment of the last answer.
			for timeout := time.Duration(0); timeout < 4*time.Millisecond; timeout += 10 * time.Microsecond {
				fanOut("/t/Sign", timeout, hasty)
			}
		}
	})

	t.Run("large calls and replies pass several at once, beside leases and records", func(t *testing.T) {
		mebibytes := []int{16, 4, 4, 4}
		if slowtest.Race() { // The detector can stall the whole process, and so the cluster, over buffers of 16 MiB.
			mebibytes[0] = 4
		}
		token := ""
		for token == "" {
			token = s.await("enhanced").Token
		}
		var served atomic.Int32
		var callers sync.WaitGroup
		for i := range byte(4) {
			in := bytes.Repeat([]byte{i}, mebibytes[i]<<20-16)
			callers.Go(func() {
				for range 2 {
					expect(t, s.run(t, "a", func(ctx context.Context) (string, error) {
						out, err := invoke(ctx, ebb.Stage(ctx, "rank").Invoke, "/t/Sign", in)
						return string(bytes.TrimPrefix(out, in)), err
					}), "r")
					served.Add(1)
				}
			})
		}
		for served.Load() < 8 {
			if err := s.patient.Record(t.Context(), token, 1); err != nil || s.patient.Stats().LeaseLeft <= 0 || s.gates["r"].Stats().LeaseLeft <= 0 {
				t.Errorf("a record got %v, and the leases have %v and %v left", err, s.patient.Stats().LeaseLeft, s.gates["r"].Stats().LeaseLeft)
				break
			}
		}
		callers.Wait()
	})

	t.Run("a call and its reply may have 16 MiB, and no more", func(t *testing.T) {
		in := bytes.Repeat([]byte{1}, 16<<20-16)
		expect(t, s.run(t, "a", func(ctx context.Context) (string, error) {
			out, err := invoke(ctx, ebb.Stage(ctx, "rank").Invoke, "/t/Sign", in)
			return string(bytes.TrimPrefix(out, in)), err
		}), "r")
		expectCause(t, s.run(t, "a", chain("", func(store, _ *ebb.Step) { store.In = &anypb.Any{Value: make([]byte, 17<<20)} })), "limit")
		s.handlers.Store("/t/JustOver", func(context.Context, []byte) ([]byte, error) {
			return proto.Marshal(wrapperspb.Bytes(make([]byte, 16<<20)))
		})
		expectCause(t, s.run(t, "a", chain("", func(_, rank *ebb.Step) { rank.Method = "/t/JustOver" })), "limit")
	})

	t.Run("an answer that fails its check counts against its own gate only", func(t *testing.T) {
		do := func(shard string, plan planFunc) ebb.Reason {
			res, _ := ebb.Do(t.Context(), s.patient, ebb.Request{Shard: shard}, answer("base"), ebb.Plans[string]{"deeper": plan})
			return res.Reason
		}
		wrong := chain("", func(store, _ *ebb.Step) { store.Check = func() error { return errors.New("half the items") } })
		expectCause(t, s.run(t, "a", wrong), "half the items")
		// Shard a is seen to rest while the ranker, which it shares with shard b, works.
		for end := time.Now().Add(time.Minute); do("a", wrong) != "no_capacity" || do("b", chain("", func(_, _ *ebb.Step) {})) != "enhanced" || do("a", wrong) != "no_capacity"; {
			if time.Now().After(end) {
				t.Fatal("the shard never rested alone")
			}
		}
	})
}
