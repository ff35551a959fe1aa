package lanternfeed

import (
	"context"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/lanternfeed/ebb"
	pb "github.com/lanternfeed/ebb/lanternfeed/proto/lanternfeed/v1"
	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

// Work is one request's computations, for a [Strategy] to run. Baseline runs at most
// once, and plans may run beside it. They may outlive the reply.
type Work struct {
	Request Request
	// BaselineTook is how long after the request's start Baseline returned.
	BaselineTook time.Duration

	frontend *Frontend
	fetched  ebb.Shared[list]
	ranked   ebb.Shared[ranking.Ranking]
	arrivals [ranking.NumPlans]arrivals
	// reading is held by the part that is reading the store.
	reading sync.Mutex
}

// PartFunc computes one of a plan's parts.
type PartFunc = func(ctx context.Context, part, parts int) (ranking.Ranking, error)

// Placer says where a plan's calls run.
type Placer interface {
	// Split runs each of up to maxParts parts concurrently, and fails if any does.
	Split(ctx context.Context, maxParts int, run PartFunc) ([]ranking.Ranking, error)
	// FanOut runs a call for each shard concurrently, from within a part, and fails if any does.
	// With the context of such a call, Conn leads to that shard.
	FanOut(ctx context.Context, shards int, call PieceFunc) error
	// Conn returns the connection for one call of a stage, from within a part.
	Conn(ctx context.Context, stage Stage) grpc.ClientConnInterface
}

func (w *Work) job(plan ranking.Plan, parts int) *pb.Job {
	r := &w.Request
	return &pb.Job{Request: r.ID, User: r.User, Plan: uint32(plan), Size: r.Size / float64(parts)}
}

// Baseline computes the baseline ranking. It is Fetch and then Light.
func (w *Work) Baseline(ctx context.Context) (ranking.Ranking, error) {
	ctx, cancel := context.WithDeadline(ctx, w.Request.Start.Add(w.frontend.cfg.Timeout))
	defer cancel()
	defer func() { w.BaselineTook = time.Since(w.Request.Start) }()
	if err := w.Fetch(ctx); err != nil {
		return ranking.Ranking{}, err
	}
	return w.Light(ctx)
}

// Fetch gets baseline's candidates and features, and shares them with the plan.
func (w *Work) Fetch(ctx context.Context) error {
	var l list
	job := w.job(ranking.Baseline, 1)
	err := w.frontend.route(ctx, &w.Request, Upstream, func(host pb.FeedServiceClient) error {
		return l.fetchCandidates(ctx, host, job, w.Request.Base())
	})
	if err != nil {
		return err
	}
	if err := w.frontend.read(ctx, &w.frontend.features, &w.Request, job, &l); err != nil {
		return fmt.Errorf("%s: %w", Feature, err)
	}
	w.fetched.Publish(l)
	return nil
}

// Light scores what Fetch got, and shares the ranking with the plan.
func (w *Work) Light(ctx context.Context) (base ranking.Ranking, err error) {
	l, err := w.fetched.Wait(ctx)
	if err != nil {
		return base, err
	}
	job := w.job(ranking.Baseline, 1)
	err = w.frontend.route(ctx, &w.Request, Light, func(host pb.FeedServiceClient) (err error) {
		base, err = l.score(ctx, host, job, Light, w.Request.CandidateBytes)
		return err
	})
	if err == nil {
		w.ranked.Publish(base)
		if done := w.Request.OnBaseline; done != nil {
			done()
		}
	}
	return base, err
}

// Plan computes an extra plan's whole ranking, or fails. It waits for what it needs of baseline.
func (w *Work) Plan(ctx context.Context, plan ranking.Plan, placer Placer) (whole ranking.Ranking, err error) {
	var parts []ranking.Ranking
	if splitter, ok := placer.(StageSplitter); ok && w.frontend.cfg.Backends.SplitsByStage(w.frontend.stages[plan]) {
		parts, err = w.byStage(ctx, plan, splitter)
	} else {
		parts, err = placer.Split(ctx, w.frontend.cfg.MaxParts, func(ctx context.Context, part, parts int) (ranking.Ranking, error) {
			return w.part(ctx, plan, placer, w.frontend.stages[plan], &list{}, part, parts)
		})
	}
	if err != nil {
		return whole, err
	}
	if plan.Model() == ranking.LightModel {
		if whole, err = w.ranked.Wait(ctx); err != nil {
			return whole, err
		}
	}
	for _, part := range parts {
		whole.Merge(part)
	}
	return whole, nil
}

// part takes its share of the plan's candidates through some stages. Parts do not
// wait for one another, so one slow call delays only its own part.
func (w *Work) part(ctx context.Context, plan ranking.Plan, placer Placer, stages []Stage, l *list, part, parts int) (scored ranking.Ranking, err error) {
	job := w.job(plan, parts)
	job.Part = uint32(part + 1)
	all := w.frontend.stages[plan]
	last := stages[len(stages)-1] == all[len(all)-1]
	if chainer, ok := placer.(Chainer); ok && plan.IsDeep() && w.frontend.cfg.Backends.chains() {
		embeds := w.Request.CandidateBytes > ranking.MinCandidateBytes
		if stages, err = l.chain(ctx, chainer, job, w.Request.Extra(plan).Part(part, parts), stages, embeds, &scored); err != nil {
			return scored, fmt.Errorf("part %d of %d: %w", part+1, parts, err)
		}
	}
	for _, stage := range stages {
		if stage == Heavy && plan.Model() == ranking.HeavyModel {
			base, err := w.fetched.Wait(ctx)
			if err != nil {
				return scored, err
			}
			l.add(base, w.Request.Base().Part(part, parts))
		}
		host := func() pb.FeedServiceClient { return pb.NewFeedServiceClient(placer.Conn(ctx, stage)) }
		switch stage {
		case Upstream:
			err = l.fetchCandidates(ctx, host(), job, w.Request.Extra(plan).Part(part, parts))
		case Feature:
			err = w.extraFeatures(ctx, placer, job, l)
		case scoringStage(plan):
			scored, err = l.score(ctx, host(), job, stage, w.Request.CandidateBytes)
		default: // a model that costs this plan time, but does not order its list
			_, err = l.score(ctx, host(), job, stage, w.Request.CandidateBytes)
		}
		if err != nil {
			return scored, fmt.Errorf("%s, part %d of %d: %w", stage, part+1, parts, err)
		}
	}
	if last {
		w.arrivals[plan].note()
	}
	return scored, nil
}

// arrivals witnesses the parts as they come back, apart from whatever the strategy claims.
type arrivals struct {
	mu    sync.Mutex
	parts int
	last  time.Time
}

func (a *arrivals) note() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.parts++
	a.last = time.Now()
}

func (a *arrivals) read() (parts int, last time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.parts, a.last
}
