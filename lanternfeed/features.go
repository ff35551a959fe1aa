package lanternfeed

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	pb "github.com/lanternfeed/ebb/lanternfeed/proto/lanternfeed/v1"
	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

// shards is the feature hosts that a frontend knows.
type shards struct {
	byShard []pool
	// all is byShard, joined.
	all pool
}

// call sends a call to one of a shard's hosts. If none of them answers, any other host can stand in.
func (s *shards) call(ctx context.Context, r *Request, shard int, send func(pb.FeedServiceClient) error) error {
	own := s.byShard[shard]
	first := r.firstHost(Feature, shard, len(own))
	return offer(ctx, r, send, func(yield func(*remote) bool) {
		for host := range own.inOrder(r.ID, first) {
			if !yield(host) {
				return
			}
		}
		for host := range s.all.inOrder(r.ID, slices.Index(s.all, own[first])) {
			if !slices.Contains(own, host) && !yield(host) {
				return
			}
		}
	})
}

// read gets a list's features in one round trip: from the request's shard, or from every shard at once.
func (f *Frontend) read(ctx context.Context, hosts *shards, r *Request, job *pb.Job, l *list) error {
	return f.cfg.Backends.asRead(ctx, func(ctx context.Context) error {
		fetch := func(ctx context.Context, shard int, job *pb.Job, l *list) error {
			return hosts.call(ctx, r, shard, func(host pb.FeedServiceClient) error { return l.fetchFeatures(ctx, host, job) })
		}
		if !f.cfg.Backends.FanOut {
			return fetch(ctx, r.Shard, job, l)
		}
		return l.inPieces(ctx, job, len(hosts.byShard), AtOnce, fetch)
	})
}

// PieceFunc does one of several numbered pieces of work.
type PieceFunc = func(ctx context.Context, piece int) error

// AtOnce does all the pieces concurrently, and waits for the slowest. It fails if any does.
func AtOnce(ctx context.Context, pieces int, do PieceFunc) error {
	var all errgroup.Group
	for piece := range pieces {
		all.Go(func() error { return do(ctx, piece) })
	}
	return all.Wait()
}

func inTurn(ctx context.Context, pieces int, do PieceFunc) error {
	for piece := range pieces {
		if err := do(ctx, piece); err != nil {
			return err
		}
	}
	return nil
}

// inPieces gets the list's features by cutting it, and the job, into equal pieces.
func (l *list) inPieces(ctx context.Context, job *pb.Job, pieces int,
	run func(context.Context, int, PieceFunc) error, fetch func(ctx context.Context, piece int, job *pb.Job, l *list) error,
) error {
	features, job := make([]ranking.Features, pieces), pieceOf(job, pieces)
	err := run(ctx, pieces, func(ctx context.Context, piece int) error {
		span := ranking.Span{To: l.candidates.Len()}.Part(piece, pieces)
		cut := list{candidates: l.candidates[span.From*ranking.Width : span.To*ranking.Width]}
		err := fetch(ctx, piece, job, &cut)
		features[piece] = cut.features
		return err
	})
	if err == nil {
		l.features = slices.Concat(features...)
	}
	return err
}

// Deadliner is a [Placer] that gives each stage a deadline of its own. A read of a store goes through no Conn, so it asks.
type Deadliner interface {
	Deadline(Stage) time.Time
}

// extraFeatures runs the feature stage of one part of a plan.
func (w *Work) extraFeatures(ctx context.Context, placer Placer, job *pb.Job, l *list) error {
	f := w.frontend
	throughGate := func(ctx context.Context, _ int, job *pb.Job, l *list) error {
		return l.fetchFeatures(ctx, pb.NewFeedServiceClient(placer.Conn(ctx, Feature)), job)
	}
	fromStore := func(ctx context.Context, piece int, job *pb.Job, l *list) error {
		if d, ok := placer.(Deadliner); ok {
			var cancel func()
			ctx, cancel = context.WithDeadline(ctx, d.Deadline(Feature))
			defer cancel()
		}
		// Each read draws its own hosts, apart from baseline's.
		r := Request{Shard: w.Request.Shard}
		r.ID = ranking.Mix(w.Request.ID) + uint64(job.GetPart())<<32 + uint64(piece)
		return f.read(ctx, &f.store, &r, job, l)
	}
	switch backends := &f.cfg.Backends; {
	case backends.FeatureHosts == HiddenStore:
		return fromStore(ctx, 0, job, l)
	case backends.FeatureHosts == Store:
		// A store serves calls in order, so baseline waits behind whatever a plan has
		// there. That is kept to one read at a time, no larger than baseline's own.
		w.reading.Lock()
		defer w.reading.Unlock()
		most := w.Request.Base().Len()
		return l.inPieces(ctx, job, max(1, (l.candidates.Len()+most-1)/most), inTurn, fromStore)
	case backends.FanOut:
		return l.inPieces(ctx, job, len(f.features.byShard), placer.FanOut, throughGate)
	}
	return throughGate(ctx, 0, job, l)
}

// ReadFeatures runs a feature stage alone, as another service that shares the feature hosts
// would. Its cost is for a request of size 1.
func (f *Frontend) ReadFeatures(ctx context.Context, r Request, cost time.Duration) error {
	if err := f.check(&r); err != nil {
		return err
	}
	job := &pb.Job{Request: r.ID, User: r.User, Size: r.Size, CostNs: uint64(cost)}
	if err := f.read(ctx, &f.features, &r, job, &list{candidates: ranking.AppendCandidates(nil, r.ID, r.Base())}); err != nil {
		return fmt.Errorf("%s: %w", Feature, err)
	}
	return nil
}
