package lanternfeed

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "github.com/lanternfeed/ebb/lanternfeed/proto/lanternfeed/v1"
	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

const (
	maxCandidates = ranking.DeepFactor * ranking.PerSize * ranking.MaxSize
	// These bound how long one call holds a core.
	maxJobCost = uint64(10 * time.Second)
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
	return out, s.serve(ctx, in, out, &out.Timing, Upstream, int(in.GetTo())-from, func(n int) {
		out.Candidates = ranking.AppendCandidates(nil, in.GetJob().GetRequest(), ranking.Span{From: from, To: from + n})
	})
}

func (s service) Features(ctx context.Context, in *pb.FeaturesRequest) (*pb.FeaturesResponse, error) {
	out, candidates := new(pb.FeaturesResponse), ranking.Candidates(in.GetCandidates())
	return out, s.serve(ctx, in, out, &out.Timing, Feature, candidates.Len(), func(n int) {
		out.Features = ranking.AppendFeatures(nil, in.GetJob().GetUser(), candidates[:n*ranking.Width])
	})
}

func (s service) Score(ctx context.Context, in *pb.ScoreRequest) (*pb.ScoreResponse, error) {
	out, candidates := new(pb.ScoreResponse), ranking.Candidates(in.GetCandidates())
	stage, model := Light, ranking.LightModel
	if in.GetHeavy() {
		stage, model = Heavy, ranking.HeavyModel
	}
	return out, s.serve(ctx, in, out, &out.Timing, stage, candidates.Len(), func(n int) {
		var r ranking.Ranking
		ranking.Features(in.GetFeatures()).Blend(in.GetEmbeddings())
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

// request is a call of any stage.
type request interface {
	proto.Message
	GetJob() *pb.Job
}

// serve gets a core, calls compute for the first n of the call's candidates, and
// keeps the core until the stage's cost is spent.
func (s service) serve(ctx context.Context, in request, out proto.Message, timing **pb.Timing, stage Stage, candidates int, compute func(n int)) error {
	h, job, seen := s.host, in.GetJob(), time.Now()
	if job.GetPlan() >= uint32(ranking.NumPlans) {
		return status.Errorf(codes.InvalidArgument, "job.plan: unknown plan %d", job.GetPlan())
	}
	if size := job.GetSize(); !(size >= 0 && size <= maxJobSize) {
		return status.Errorf(codes.InvalidArgument, "job.size: want 0 to %d, got %g", maxJobSize, size)
	}
	plan := ranking.Plan(job.GetPlan())
	cost := float64(cmp.Or(time.Duration(min(job.GetCostNs(), maxJobCost)), h.cfg.Costs[plan][stage])) * job.GetSize() * h.now.Load().costFactor[plan][stage]
	switch h.misreplies(job.GetRequest(), plan, stage) {
	case InstantError:
		return errMisreply
	case Truncated:
		candidates, cost = candidates/2, cost/2
	case NoMisreply:
	}

	bytes := proto.Size(in)
	answer := func(t *task) {
		began := time.Now()
		compute(candidates)
		t.computed(time.Since(began), candidates, bytes)
	}
	return s.run(ctx, job, time.Duration(cost), answer, func(start time.Time, cpu time.Duration, finished bool) {
		if plan == ranking.Baseline {
			*timing = &pb.Timing{SeenUnixNs: seen.UnixNano(), QueuedNs: int64(start.Sub(seen)), RanNs: int64(time.Since(start)), CpuNs: int64(cpu)}
		}
		if plan == ranking.Baseline || h.cfg.OnExtra == nil {
			return
		}
		work := ExtraWork{
			Request: job.GetRequest(), Plan: plan, Stage: stage, Part: int(job.GetPart()),
			Start: start, CPU: cpu, Finished: finished, Bytes: bytes, Gated: s.gated,
		}
		if stage == Upstream {
			work.Candidates = candidates
		}
		if work.Finished {
			work.Bytes += proto.Size(out)
		}
		if from, ok := peer.FromContext(ctx); ok {
			work.Caller = from.Addr
		}
		h.cfg.OnExtra(work)
	})
}

// ranFunc is told when a call got its core, how long it held it, and whether that was to its end.
type ranFunc = func(start time.Time, cpu time.Duration, finished bool)

// run queues a call, computes its answer and spends its cost. If it got a core, ran is told.
func (s service) run(ctx context.Context, job *pb.Job, cost time.Duration, compute func(*task), ran ranFunc) error {
	h := s.host
	task := task{faults: h.Faults, left: cost, yields: h.gate != nil, poll: h.cfg.Poll, paused: h.cfg.Paused}
	if s.gated {
		// A gate does not say which core it gives.
		task.core = int(ranking.Mix(job.GetRequest()+uint64(job.GetPart())) % uint64(cap(h.cores)))
	} else {
		// Counted before the check, so that Drain either sees this call or this call sees Drain.
		h.calls.Add(1)
		defer h.calls.Add(-1)
		switch {
		case h.draining.Load():
			return errDraining
		case h.batcher != nil:
			return h.batcher.run(cost, compute, ran)
		case h.cfg.Store:
			ctx = context.WithoutCancel(ctx)
		case h.gate != nil:
			call := h.gate.Baseline()
			defer call.End()
		}
		if err := h.cores.acquire(ctx, &task); err != nil {
			return status.FromContextError(err).Err()
		}
		defer h.cores.release(&task)
	}
	start := time.Now()
	compute(&task)
	err := h.spend(ctx, &task)
	ran(start, task.cpu, err == nil)
	return err
}

// spend keeps a task's core until its cost is spent.
func (h *Host) spend(ctx context.Context, t *task) error {
	if h.cfg.Timed {
		return t.hold(ctx)
	}
	return t.burn(ctx)
}
