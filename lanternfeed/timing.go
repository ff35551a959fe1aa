package lanternfeed

import (
	"context"
	"time"

	"google.golang.org/grpc"

	pb "github.com/lanternfeed/ebb/lanternfeed/proto/lanternfeed/v1"
)

// Call is one of baseline's calls, once it has returned.
type Call struct {
	Addr  string
	Stage Stage
	// Sent and Back are by the frontend's clock.
	Sent, Back time.Time
	// Timing is the host's account, and nil if the call failed.
	Timing *pb.Timing
}

// timedHost tells of each call that it makes.
type timedHost struct {
	pb.FeedServiceClient
	addr string
	tell func(Call)
}

func (h timedHost) Candidates(ctx context.Context, in *pb.CandidatesRequest, options ...grpc.CallOption) (*pb.CandidatesResponse, error) {
	sent := time.Now()
	out, err := h.FeedServiceClient.Candidates(ctx, in, options...)
	h.tell(Call{h.addr, Upstream, sent, time.Now(), out.GetTiming()})
	return out, err
}

func (h timedHost) Features(ctx context.Context, in *pb.FeaturesRequest, options ...grpc.CallOption) (*pb.FeaturesResponse, error) {
	sent := time.Now()
	out, err := h.FeedServiceClient.Features(ctx, in, options...)
	h.tell(Call{h.addr, Feature, sent, time.Now(), out.GetTiming()})
	return out, err
}

func (h timedHost) Score(ctx context.Context, in *pb.ScoreRequest, options ...grpc.CallOption) (*pb.ScoreResponse, error) {
	sent := time.Now()
	out, err := h.FeedServiceClient.Score(ctx, in, options...)
	h.tell(Call{h.addr, Light, sent, time.Now(), out.GetTiming()})
	return out, err
}
