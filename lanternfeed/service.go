package lanternfeed

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/lanternfeed/ebb/lanternfeed/proto/lanternfeed/v1"
	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

const (
	maxCandidates = ranking.DeepFactor * ranking.PerSize * ranking.MaxSize
	// maxJobSize keeps one call from holding a core for minutes.
	maxJobSize = 10 * ranking.MaxSize
)

var (
	errDraining = status.Error(codes.Unavailable, "the host is draining")
	errMisreply = status.Error(codes.Internal, "injected fault")
)

// service is a host's RPC surface, behind either its baseline address or its gate.
type service struct {
	pb.UnimplementedFeedServiceServer
	host  *Host
	gated bool
}

func (s service) Candidates(ctx context.Context, in *pb.CandidatesRequest) (*pb.CandidatesResponse, error) {
	if in.GetFrom() > in.GetTo() || in.GetTo() > maxCandidates {
		return nil, status.Errorf(codes.InvalidArgument, "from, to: want 0 <= from <= to <= %d", maxCandidates)
	}
	out, from := new(pb.CandidatesResponse), int(in.GetFrom())
	return out, s.serve(ctx, in.GetJob(), Upstream, int(in.GetTo())-from, func(n int) {
		out.Candidates = ranking.AppendCandidates(nil, in.GetJob().GetRequest(), ranking.Span{From: from, To: from + n})
	})
}

func (s service) Features(ctx context.Context, in *pb.FeaturesRequest) (*pb.FeaturesResponse, error) {
	out, candidates := new(pb.FeaturesResponse), ranking.Candidates(in.GetCandidates())
	return out, s.serve(ctx, in.GetJob(), Feature, candidates.Len(), func(n int) {
		out.Features = ranking.AppendFeatures(nil, in.GetJob().GetUser(), candidates[:n*ranking.Width])
	})
}

func (s service) Score(ctx context.Context, in *pb.ScoreRequest) (*pb.ScoreResponse, error) {
	out, candidates := new(pb.ScoreResponse), ranking.Candidates(in.GetCandidates())
	stage, model := Light, ranking.LightModel
	if in.GetHeavy() {
		stage, model = Heavy, ranking.HeavyModel
	}
	return out, s.serve(ctx, in.GetJob(), stage, candidates.Len(), func(n int) {
		var r ranking.Ranking
		r.Score(model, in.GetJob().GetUser(), candidates[:n*ranking.Width], in.GetFeatures())
		out.Top, out.Scored, out.Sum = make([]uint64, ranking.TopK), uint32(r.Scored), r.Sum
		for i, item := range r.Top {
			out.Top[i] = uint64(item)
		}
	})
}

func (s service) Load(context.Context, *pb.LoadRequest) (*pb.LoadResponse, error) {
	if s.host.draining.Load() {
		return nil, errDraining
	}
	return &pb.LoadResponse{Calls: uint32(s.host.calls.Load())}, nil
}

// serve gets a core, calls compute for the first n of the call's candidates, and
// keeps the core until the stage's cost is spent.
func (s service) serve(ctx context.Context, job *pb.Job, stage Stage, candidates int, compute func(n int)) error {
	h := s.host
	if job.GetPlan() >= uint32(ranking.NumPlans) {
		return status.Errorf(codes.InvalidArgument, "job.plan: unknown plan %d", job.GetPlan())
	}
	if size := job.GetSize(); !(size >= 0 && size <= maxJobSize) {
		return status.Errorf(codes.InvalidArgument, "job.size: want 0 to %d, got %g", maxJobSize, size)
	}
	plan := ranking.Plan(job.GetPlan())
	cost := float64(h.cfg.Costs[plan][stage]) * job.GetSize() * h.now.Load().costFactor[plan][stage]
	switch h.misreplies(job.GetRequest(), plan, stage) {
	case InstantError:
		return errMisreply
	case Truncated:
		candidates, cost = candidates/2, cost/2
	case NoMisreply:
	}

	task := task{faults: h.Faults, left: time.Duration(cost), yields: h.gate != nil}
	if !s.gated {
		// Counted before the check, so that Drain either sees this call or this call sees Drain.
		h.calls.Add(1)
		defer h.calls.Add(-1)
		if h.draining.Load() {
			return errDraining
		}
		if h.gate != nil {
			call := h.gate.Baseline()
			defer call.End()
		}
		if err := h.cores.acquire(ctx, &task); err != nil {
			return status.FromContextError(err).Err()
		}
		defer h.cores.release(&task)
	}

	start := time.Now()
	compute(candidates)
	task.computed(time.Since(start), candidates)
	var err error
	if h.cfg.Timed {
		err = task.hold(ctx)
	} else {
		err = task.burn(ctx)
	}
	if plan != ranking.Baseline && h.cfg.OnExtra != nil {
		work := ExtraWork{Request: job.GetRequest(), Plan: plan, Stage: stage, Part: int(job.GetPart()), Start: start, CPU: task.cpu, Finished: err == nil}
		if stage == Upstream {
			work.Candidates = candidates
		}
		h.cfg.OnExtra(work)
	}
	return err
}
