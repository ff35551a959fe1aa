package lanternfeed

import (
	"context"
	"fmt"
	"sync"

	"google.golang.org/protobuf/proto"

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

// maxCallBytes leaves a call well inside gRPC's usual limit of 4 MiB.
const maxCallBytes = 3 << 20

var embeddingBuffers = sync.Pool{New: func() any { return new(ranking.Embeddings) }}

// score sends candidateBytes for each candidate. A list that is too large for one call takes several.
func (l *list) score(ctx context.Context, host pb.FeedServiceClient, job *pb.Job, stage Stage, candidateBytes int) (whole ranking.Ranking, err error) {
	embeddings, _ := embeddingBuffers.Get().(*ranking.Embeddings)
	defer embeddingBuffers.Put(embeddings)
	all := ranking.Span{To: l.candidates.Len()}
	calls := 1 + all.Len()*candidateBytes/maxCallBytes
	if calls > 1 {
		job = pieceOf(job, calls)
		job.Part = 0 // They are not copies of one call.
	}
	for call := range calls {
		var cut list
		cut.add(*l, all.Part(call, calls))
		*embeddings = ranking.AppendEmbeddings((*embeddings)[:0], cut.candidates, candidateBytes)
		out, err := host.Score(ctx, &pb.ScoreRequest{Job: job, Heavy: stage == Heavy, Candidates: cut.candidates, Features: cut.features, Embeddings: *embeddings})
		if err != nil {
			return whole, err
		}
		scored, err := rankingOf(out, cut.candidates.Len())
		if err != nil {
			return whole, err
		}
		whole.Merge(scored)
	}
	return whole, nil
}

// pieceOf is the job of one of several equal calls that share a job's work.
func pieceOf(job *pb.Job, pieces int) *pb.Job {
	piece := proto.CloneOf(job)
	piece.Size /= float64(pieces)
	return piece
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
