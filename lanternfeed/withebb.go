package lanternfeed

import (
	"context"
	"strconv"

	"google.golang.org/grpc"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

// WithEbb returns the strategy that lets Ebb choose and place the extra work.
// This file is all of a frontend's integration.
func WithEbb(client *ebb.Client) Strategy { return ebbStrategy{client} }

// ShardName returns what Ebb calls a feature shard.
func ShardName(shard int) string { return strconv.Itoa(shard) }

type ebbStrategy struct{ client *ebb.Client }

// Features names a user's features by their places.
func Features(numbers []float64) []ebb.Feature {
	features := make([]ebb.Feature, len(numbers))
	for i, x := range numbers {
		features[i] = ebb.Number(strconv.Itoa(i), x)
	}
	return features
}

func (s ebbStrategy) Serve(ctx context.Context, w *Work) (Reply, error) {
	r := &w.Request
	request := ebb.Request{
		Endpoint: Endpoint, User: strconv.FormatUint(r.User, 10), Segment: r.Segment, Shard: ShardName(r.Shard),
		Size: r.Size, Deadline: r.Deadline, Start: r.Start, Shards: w.frontend.shardNames, Features: Features(r.UserFeatures),
	}
	hinted := r.Hints != [ranking.NumPlans]float64{}
	if hinted {
		request.Hints = make([]ebb.Hint, 0, ranking.NumPlans-1)
	}
	plans := make(ebb.Plans[ranking.Ranking], ranking.NumPlans-1)
	for plan := ranking.Heavy; plan < ranking.NumPlans; plan++ {
		plans[plan.String()] = func(ctx context.Context) (ranking.Ranking, error) { return w.Plan(ctx, plan, s) }
		if hinted {
			request.Hints = append(request.Hints, ebb.Hint{Plan: plan.String(), Value: r.Hints[plan]})
		}
	}

	result, err := ebb.Do(ctx, s.client, request, w.Baseline, plans)
	reply := Reply{Ranking: result.Value, Reason: result.Reason.String(), Token: result.Token}
	reply.Attempted, _ = ranking.ParsePlan(result.Plan)
	if result.Label == ebb.Enhanced {
		reply.Served = reply.Attempted
	}
	return reply, err
}

func (ebbStrategy) Split(ctx context.Context, maxParts int, run PartFunc) ([]ranking.Ranking, error) {
	return ebb.Split(ctx, maxParts, run)
}

func (ebbStrategy) SplitStage(ctx context.Context, stage Stage, maxParts int, run PartFunc) ([]ranking.Ranking, error) {
	return ebb.SplitStage(ctx, stage.String(), maxParts, run)
}

func (ebbStrategy) Conn(ctx context.Context, stage Stage) grpc.ClientConnInterface {
	return ebb.Stage(ctx, stage.String())
}

func (ebbStrategy) Chain(ctx context.Context, steps ...ebb.Step) error {
	return ebb.Chain(ctx, steps...)
}

func (ebbStrategy) FanOut(ctx context.Context, _ int, call PieceFunc) error {
	_, err := ebb.FanOut(ctx, func(ctx context.Context, name string) (none struct{}, err error) {
		shard, _ := strconv.Atoi(name) // ShardName made it.
		return none, call(ctx, shard)
	})
	return err
}

// asRead makes one round trip to the feature hosts, and shows it to Ebb if they are a declared store.
func (b Backends) asRead(ctx context.Context, read func(context.Context) error) error {
	if b.FeatureHosts != Store {
		return read(ctx)
	}
	_, err := ebb.Read(ctx, FeaturePool, func(ctx context.Context) (none struct{}, err error) { return none, read(ctx) })
	return err
}
