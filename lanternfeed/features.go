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

// mostPerRead is how many candidates a plan reads from a store in one call: as many as a large baseline does.
const mostPerRead = 2 * ranking.PerSize

// StoreReads is into how many calls a plan cuts its reading of so many candidates.
func StoreReads(candidates int) int { return max(1, (candidates+mostPerRead-1)/mostPerRead) }

// StoreReader is a [Placer] that wraps each of a plan's reads of a store, which go through no Conn.
type StoreReader interface {
	ReadStore(ctx context.Context, read func(context.Context) error) error
}

// extraFeatures runs the feature stage of one part of a plan.
func (w *Work) extraFeatures(ctx context.Context, placer Placer, job *pb.Job, l *list) error {
	f := w.frontend
	throughGate := func(ctx context.Context, _ int, job *pb.Job, l *list) error {
		return l.fetchFeatures(ctx, pb.NewFeedServiceClient(placer.Conn(ctx, Feature)), job)
	}
	fromStore := func(ctx context.Context, piece int, job *pb.Job, l *list) error {
		// Each read draws its own hosts, apart from baseline's.
		r := Request{Shard: w.Request.Shard}
		r.ID = ranking.Mix(w.Request.ID) + uint64(job.GetPart())<<32 + uint64(piece)
		read := func(ctx context.Context) error { return f.read(ctx, &f.store, &r, job, l) }
		if reader, ok := placer.(StoreReader); ok {
			return reader.ReadStore(ctx, read)
		}
		return read(ctx)
	}
	switch backends := &f.cfg.Backends; {
	case backends.FeatureHosts == HiddenStore:
		return fromStore(ctx, 0, job, l)
	case backends.FeatureHosts == Store:
		// A store serves calls in order, so baseline waits behind whatever a plan has
		// there. That is kept to one read at a time.
		w.reading.Lock()
		defer w.reading.Unlock()
		return l.inPieces(ctx, job, StoreReads(l.candidates.Len()), inTurn, fromStore)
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
