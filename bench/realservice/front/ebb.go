package main

import (
	"context"
	"net/http"
	"slices"
	"strconv"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/ebbhttp"
)

// withEbb is the documented set-up, with no hints and each user's plain size.
type withEbb struct {
	Feeds feeds `embed:""`
	Deep  bool  `help:"Offer the deeper list too."`
	Split bool  `help:"Let Ebb split the heavy model's candidates, as the plan in docs/sdk.md does."`
}

type turnKey struct{}

func (e *withEbb) Run(s *site) error {
	cfg := ebb.FromEnv()
	// This only takes the turns, as the lab does. Ebb still sees the baselines and the demand of those without extra work.
	cfg.Script.Barred = func(ctx context.Context) bool { return ctx.Value(turnKey{}) == 0 }
	client, err := ebb.New(cfg)
	if err != nil {
		return err
	}
	stage := func(name string) backend { return backend{&http.Client{Transport: ebbhttp.Stage(name)}, name} }
	model, retrieval, ranking := stage("model"), stage("retrieval"), stage("ranking")

	return e.Feeds.serve(s.Address, func(ctx context.Context, r request) (reply, error) {
		var candidates ebb.Shared[[]int]
		plans := ebb.Plans[[]int]{"heavy": func(ctx context.Context) ([]int, error) {
			ids, err := candidates.Wait(ctx)
			if err != nil {
				return nil, err
			}
			if !e.Split {
				return e.Feeds.heavy(ctx, model, r.User, ids)
			}
			scores, err := ebb.Split(ctx, 4, func(ctx context.Context, part, parts int) ([][1]float64, error) {
				return e.Feeds.score(ctx, model, r.User, ids[len(ids)*part/parts:len(ids)*(part+1)/parts])
			})
			if err != nil {
				return nil, err
			}
			return best(ids, slices.Concat(scores...))
		}}
		if e.Deep {
			plans["deep"] = func(ctx context.Context) ([]int, error) { return deep(ctx, retrieval, ranking, r.User) }
		}
		res, err := ebb.Do(context.WithValue(ctx, turnKey{}, r.Turn), client,
			ebb.Request{Endpoint: "home", User: strconv.Itoa(r.User), Size: s.users[r.User].Size},
			func(ctx context.Context) ([]int, error) { return e.Feeds.baseline(ctx, r, candidates.Publish) }, plans)

		why := res.Explanation
		out := reply{IDs: res.Value, Plan: "baseline", Reason: string(res.Reason), Token: res.Token, Cutoff: why.Cutoff, Baseline: why.Baseline, Queued: why.Queued}
		if res.Label == ebb.Enhanced {
			out.Plan = res.Plan
		}
		return out, err
	})
}
