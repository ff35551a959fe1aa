package lanternfeed

import (
	"context"

	"github.com/lanternfeed/ebb"
	pb "github.com/lanternfeed/ebb/lanternfeed/proto/lanternfeed/v1"
	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

// Chainer is a [Placer] that can pass one call's answer to the next without bringing it back first.
type Chainer interface {
	Chain(ctx context.Context, steps ...ebb.Step) error
}

// chain takes a span of extra candidates through the first stages of a deep plan, up to one
// that needs more from the frontend: baseline's list, or embeddings. It returns the stages that are left.
func (l *list) chain(ctx context.Context, c Chainer, job *pb.Job, span ranking.Span, stages []Stage, embeds bool, scored *ranking.Ranking) ([]Stage, error) {
	plan, steps := ranking.Plan(job.GetPlan()), make([]ebb.Step, 0, len(stages))
	for _, stage := range stages {
		if stage == Heavy && plan.Model() == ranking.HeavyModel || stage >= Light && embeds {
			break
		}
		step := ebb.Step{Stage: stage.String()}
		switch stage {
		case Upstream:
			out := new(pb.CandidatesResponse)
			step.Method, step.Out = pb.FeedService_Candidates_FullMethodName, out
			step.In = &pb.CandidatesRequest{Job: job, From: uint32(span.From), To: uint32(span.To)}
			step.Check = func() error { return l.takeCandidates(out, span) }
		case Feature:
			out := new(pb.FeaturesResponse)
			step.Method, step.Out = pb.FeedService_Features_FullMethodName, out
			step.In, step.Carry = &pb.FeaturesRequest{Job: job}, []string{"candidates"}
			step.Check = func() error { return l.takeFeatures(out) }
		default:
			out := new(pb.ScoreResponse)
			step.Method, step.Out = pb.FeedService_Score_FullMethodName, out
			step.In, step.Carry = &pb.ScoreRequest{Job: job, Heavy: stage == Heavy}, []string{"candidates", "features"}
			step.Check = func() error {
				r, err := rankingOf(out, span.Len())
				if stage == scoringStage(plan) {
					*scored = r
				}
				return err
			}
		}
		steps = append(steps, step)
	}
	return stages[len(steps):], c.Chain(ctx, steps...)
}

// chains reports whether a part's feature stage is one call through a gate, as a step of a chain must be.
func (b Backends) chains() bool { return b.FeatureHosts == Gated && !b.FanOut }
