package lanternfeed

import (
	"context"
	"fmt"

	pb "github.com/lanternfeed/ebb/lanternfeed/proto/lanternfeed/v1"
	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

// list is some candidates and, once fetched, their features. Its methods are the
// calls of the stages. Each refuses an answer that does not cover every candidate.
type list struct {
	candidates ranking.Candidates
	features   ranking.Features
}

func (l *list) fetchCandidates(ctx context.Context, host pb.FeedServiceClient, job *pb.Job, s ranking.Span) error {
	out, err := host.Candidates(ctx, &pb.CandidatesRequest{Job: job, From: uint32(s.From), To: uint32(s.To)})
	if err != nil {
		return err
	}
	return l.takeCandidates(out, s)
}

func (l *list) takeCandidates(out *pb.CandidatesResponse, s ranking.Span) error {
	l.candidates = out.GetCandidates()
	return whole("bytes of candidates", len(l.candidates), s.Len()*ranking.Width)
}

func (l *list) fetchFeatures(ctx context.Context, host pb.FeedServiceClient, job *pb.Job) error {
	out, err := host.Features(ctx, &pb.FeaturesRequest{Job: job, Candidates: l.candidates})
	if err != nil {
		return err
	}
	return l.takeFeatures(out)
}

func (l *list) takeFeatures(out *pb.FeaturesResponse) error {
	l.features = out.GetFeatures()
	return whole("bytes of features", len(l.features), len(l.candidates))
}

func (l *list) score(ctx context.Context, host pb.FeedServiceClient, job *pb.Job, stage Stage) (ranking.Ranking, error) {
	out, err := host.Score(ctx, &pb.ScoreRequest{Job: job, Heavy: stage == Heavy, Candidates: l.candidates, Features: l.features})
	if err != nil {
		return ranking.Ranking{}, err
	}
	return rankingOf(out, l.candidates.Len())
}

func rankingOf(out *pb.ScoreResponse, candidates int) (ranking.Ranking, error) {
	if err := whole("top items", len(out.GetTop()), ranking.TopK); err != nil {
		return ranking.Ranking{}, err
	}
	r := ranking.Ranking{Scored: int(out.GetScored()), Sum: out.GetSum()}
	for i, item := range out.GetTop() {
		r.Top[i] = ranking.Item(item)
	}
	return r, whole("scores", r.Scored, candidates)
}

// add appends a span of another list, which it neither changes nor lets others change.
func (l *list) add(other list, s ranking.Span) {
	from, to := s.From*ranking.Width, s.To*ranking.Width
	if len(l.candidates) == 0 {
		l.candidates, l.features = other.candidates[from:to:to], other.features[from:to:to]
		return
	}
	l.candidates = append(l.candidates, other.candidates[from:to]...)
	l.features = append(l.features, other.features[from:to]...)
}

func whole(what string, got, want int) error {
	if got != want {
		return fmt.Errorf("malformed answer: %d %s, want %d", got, what, want)
	}
	return nil
}
