package e2e_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/internal/base/bubble"
	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/base/served"
	"github.com/lanternfeed/ebb/internal/client/script"
)

// startRollOut has rankers of two versions, which answer with their version. Its store forwards "/t/Forward" to them.
func startRollOut(t *testing.T) *tiers {
	c, _ := startClusterOf(t, tiersConfig, script.Script{})
	s := &tiers{cluster: c}
	s.patient = s.newPatient(ebb.Config{OnGate: func(addr string, usable bool) { s.usable.Store(addr, usable) }})
	var addrs []string
	for _, cfg := range []gate.Config{{Pool: "store", Shard: "a", Version: "f1"}, {Pool: "rank", Version: "v1"}, {Pool: "rank", Version: "v1"}, {Pool: "rank", Version: "v2"}} {
		cfg.Slots, cfg.Relays, cfg.Logger = 8, []string{c.server.RelayAddr()}, silent
		cfg.NoInterceptors = true
		g, err := gate.New(cfg)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = g.Close() })
		g.HandleOpaque(func(ctx context.Context, method string, _ []byte) (out []byte, err error) {
			if out = []byte(cfg.Version); method == "/t/Forward" {
				if out, err = s.forwardToRank(ctx); err != nil {
					return nil, err
				}
			}
			return proto.Marshal(wrapperspb.Bytes(out))
		})
		addrs = append(addrs, g.Addr())
	}
	for end := time.Now().Add(time.Minute); len(addrs) > 0; {
		if usable, _ := s.usable.Load(addrs[0]); usable == true {
			addrs = addrs[1:]
		} else if s.run(t, "a", answer("")); time.Now().After(end) {
			t.Fatal("the client was not told of", addrs)
		}
	}
	return s
}

func (s *tiers) forwardToRank(ctx context.Context) ([]byte, error) {
	return invoke(ctx, s.patient.Forward(ebb.Hop{Pool: "rank", Cost: time.Millisecond}).Invoke, "/t/Version", nil)
}

func TestAReplyComesFromOneVersionDuringARollOut(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := startRollOut(t)
		type call = func(context.Context) ([]byte, error)
		direct := func(ctx context.Context) ([]byte, error) {
			return invoke(ctx, ebb.Stage(ctx, "rank").Invoke, "/t/Version", nil)
		}
		throughStore := func(ctx context.Context) ([]byte, error) {
			return invoke(ctx, ebb.Stage(ctx, "store").Invoke, "/t/Forward", nil)
		}
		chained := func(ctx context.Context) ([]byte, error) {
			var in, stored, ranked wrapperspb.BytesValue
			err := ebb.Chain(ctx, ebb.Step{Stage: "store", Method: "/t/Version", In: &in, Out: &stored}, ebb.Step{Stage: "rank", Method: "/t/Version", In: &in, Out: &ranked})
			return ranked.Value, err
		}
		seen := map[string]bool{}
		for name, test := range map[string]struct {
			rounds         [][]call // The calls of a round run at once.
			prefix, suffix string
		}{
			"parallel calls":           {rounds: [][]call{{direct, direct, direct, direct}, {direct}}},
			"parallel chains":          {rounds: [][]call{{chained, chained, chained}}, prefix: "rank=", suffix: "+store=f1"},
			"forwarded by gates":       {rounds: [][]call{{throughStore, throughStore, throughStore}}, prefix: "rank=", suffix: "+store=f1"},
			"forwarded by the plan":    {rounds: [][]call{{s.forwardToRank, s.forwardToRank, s.forwardToRank}}},
			"forwarded after a direct": {rounds: [][]call{{direct}, {throughStore, s.forwardToRank}}, prefix: "rank=", suffix: "+store=f1"},
			"direct after a forwarded": {rounds: [][]call{{throughStore}, {direct, direct}}, prefix: "rank=", suffix: "+store=f1"},
		} {
			plan := func(ctx context.Context) (answers string, _ error) {
				var mu sync.Mutex
				for _, round := range test.rounds {
					var calls sync.WaitGroup
					for _, call := range round {
						calls.Go(func() {
							version, _ := call(ctx) // An error fails the plan anyway.
							mu.Lock()
							defer mu.Unlock()
							answers += string(version)
						})
					}
					calls.Wait()
				}
				return answers, nil
			}
			for end := time.Now().Add(time.Minute); s.run(t, "a", plan).Label != ebb.Enhanced; {
				if time.Now().After(end) {
					t.Fatalf("%s: never served", name)
				}
			}
			for range 40 {
				res := s.run(t, "a", plan)
				ranker, named := strings.CutPrefix(res.Version, test.prefix)
				ranker, stored := strings.CutSuffix(ranker, test.suffix)
				if seen[ranker] = true; res.Label != ebb.Enhanced || !named || !stored || strings.ReplaceAll(res.Value, ranker, "") != "" {
					t.Fatalf("%s: got %+v", name, res)
				}
			}
		}
		if !seen["v1"] || !seen["v2"] {
			t.Errorf("only %v served", seen)
		}
	})
}

func TestAnswersThatNoDispatcherHasSteeredAreNotMixed(t *testing.T) {
	t.Parallel()
	s := startRollOut(t)
	res := s.run(t, "a", func(ctx context.Context) (string, error) {
		mark, _ := extra.From(ctx)
		_ = mark.Served.Note("store", "f0", nil)
		_, _ = invoke(ctx, ebb.Stage(ctx, "store").Invoke, "/t/Version", nil)
		return "mixed", nil
	})
	if !errors.Is(res.Err, served.ErrMixed) || res.Version != "" {
		t.Errorf("got %+v", res)
	}
}
