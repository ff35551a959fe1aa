package lanternfeed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "github.com/lanternfeed/ebb/lanternfeed/proto/lanternfeed/v1"
	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

// FrontendConfig describes one client of Lanternfeed's hosts.
type FrontendConfig struct {
	// Serving is the baseline addresses of this client's subset of the serving hosts.
	Serving []string
	// Features is the baseline addresses of each feature shard's hosts. Shard i's gates are named [ShardName](i).
	Features [][]string
	Backends Backends
	Wire     Wire
	// LeastLoaded sends a stage to the less loaded of two serving hosts, and not to a random one.
	LeastLoaded bool
	// Costs is what the hosts were given. It decides which stages a plan calls.
	Costs Costs
	// MaxParts is the most calls that one stage of a plan is split into. The default is 4.
	MaxParts int
	// Timeout is how long after a request's start baseline is given up. The default is 1 s.
	Timeout time.Duration
	// Strategy decides on extra work, usually as [WithEbb]. Nil is a service with no Ebb in it.
	Strategy Strategy
}

// Request asks for one user's feed.
type Request struct {
	ranking.Request
	Segment string
	Shard   int
	// Start is when the request arrived. The default is now.
	Start time.Time
	// Deadline is how long after Start an extra result is still usable. Zero is no limit.
	Deadline time.Duration
	// Hints is the guessed value of each extra plan. All zero is no guess.
	Hints [ranking.NumPlans]float64
	// UserFeatures are numbers about the user, from which a strategy may learn what plans are worth.
	UserFeatures []float64
	// FirstHost, if set, gives the host that a call of baseline tries first, by its position in
	// FrontendConfig.Serving or among the shard's. The default is a random one, seeded by ID.
	FirstHost func(stage Stage, shard int) int
	// OnCall, if set, is told of each of baseline's calls as it returns. Calls may be concurrent.
	OnCall func(Call)
	// OnBaseline, if set, is called when baseline's ranking is ready.
	OnBaseline func()
}

// Reply is a labeled ranking.
type Reply struct {
	Ranking ranking.Ranking
	// Served is the computation that Ranking is: Attempted, or else ranking.Baseline.
	Served ranking.Plan
	// Attempted is the plan for which extra work was started, or ranking.Baseline for none.
	Attempted ranking.Plan
	// Reason is the strategy's word for why.
	Reason string
	// Token records the request's outcome with Ebb. It is empty if the request was not sampled.
	Token string
	// Parts is how many parts of an enhanced reply had arrived when it left, and LastPart when the last did.
	Parts    int
	LastPart time.Time
}

// Label returns "baseline" or "enhanced".
func (r *Reply) Label() string {
	if r.Served == ranking.Baseline {
		return "baseline"
	}
	return "enhanced"
}

// Strategy decides whether a request gets extra work, and where that runs.
type Strategy interface {
	// Serve answers the request from the pieces that w offers. It is called
	// concurrently, and leaves the reply's Parts and LastPart to the frontend.
	Serve(ctx context.Context, w *Work) (Reply, error)
}

// Frontend answers requests by calling hosts. It is safe for concurrent use.
type Frontend struct {
	cfg      FrontendConfig
	stages   [ranking.NumPlans][]Stage
	serving  pool
	features shards
	// shardNames is set if plans fan out to gated shards.
	shardNames []string
	// store has connections of their own for plans' reads, if the feature hosts have no gates.
	store shards
}

// NewFrontend returns a frontend without waiting for the network.
func NewFrontend(cfg FrontendConfig) (*Frontend, error) {
	if len(cfg.Serving) == 0 || len(cfg.Features) == 0 || slices.ContainsFunc(cfg.Features, func(hosts []string) bool { return len(hosts) == 0 }) {
		return nil, errors.New("a frontend needs an address in Serving and one for each shard in Features")
	}
	cfg.MaxParts, cfg.Timeout = cmp.Or(cfg.MaxParts, 4), cmp.Or(cfg.Timeout, time.Second)
	f := &Frontend{cfg: cfg}
	for plan := range ranking.NumPlans {
		f.stages[plan] = cfg.Costs.Stages(plan)
	}
	if cfg.Backends.fansOutToGates() {
		for shard := range cfg.Features {
			f.shardNames = append(f.shardNames, ShardName(shard))
		}
	}
	err := errors.Join(f.dial(&f.serving, cfg.Serving), f.dialShards(&f.features))
	if cfg.Backends.FeatureHosts != Gated && cfg.Strategy != nil {
		err = errors.Join(err, f.dialShards(&f.store))
	}
	if err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

func (f *Frontend) dial(p *pool, addrs []string) error {
	for _, addr := range addrs {
		conn, err := f.cfg.Wire.Dial(addr)
		if err != nil {
			return fmt.Errorf("dial %s: %w", addr, err)
		}
		*p = append(*p, &remote{addr: addr, conn: conn, stub: pb.NewFeedServiceClient(conn)})
	}
	return nil
}

func (f *Frontend) dialShards(s *shards) (err error) {
	s.byShard = make([]pool, len(f.cfg.Features))
	for shard, addrs := range f.cfg.Features {
		err = errors.Join(err, f.dial(&s.byShard[shard], addrs))
	}
	s.all = slices.Concat(s.byShard...)
	return err
}

func (f *Frontend) remotes() pool { return slices.Concat(f.serving, f.features.all, f.store.all) }

// Warm returns once every host that is not down has answered, so that no request waits for a dial.
func (f *Frontend) Warm(ctx context.Context) error {
	for _, host := range f.remotes() {
		for !host.down.Load() {
			_, err := host.stub.Load(ctx, &pb.LoadRequest{})
			if err == nil {
				break
			}
			if ctx.Err() != nil {
				return fmt.Errorf("reach %s: %w", host.addr, err)
			}
			sleep(ctx, 10*time.Millisecond, nil)
		}
	}
	return nil
}

// Rank answers one request. An error is a bad request or baseline's own failure.
func (f *Frontend) Rank(ctx context.Context, r Request) (Reply, error) {
	if err := f.check(&r); err != nil {
		return Reply{}, err
	}
	if r.Start.IsZero() {
		r.Start = time.Now()
	}
	w := &Work{Request: r, frontend: f}
	if f.cfg.Strategy == nil {
		base, err := w.Baseline(ctx)
		return Reply{Ranking: base}, err
	}
	reply, err := f.cfg.Strategy.Serve(ctx, w)
	if reply.Served != ranking.Baseline {
		reply.Parts, reply.LastPart = w.arrivals[reply.Served].read()
	}
	return reply, err
}

// FieldError is a request that was refused for one of its fields.
type FieldError struct{ Field, Problem string }

func (e *FieldError) Error() string { return e.Field + ": " + e.Problem }

func (f *Frontend) check(r *Request) error {
	switch {
	case !(r.Size > 0 && r.Size <= maxJobSize):
		return &FieldError{"size", fmt.Sprintf("want more than 0 and at most %d, got %g", maxJobSize, r.Size)}
	case r.Shard < 0 || r.Shard >= len(f.cfg.Features):
		return &FieldError{"shard", fmt.Sprintf("want 0 to %d, got %d", len(f.cfg.Features)-1, r.Shard)}
	case r.CandidateBytes > ranking.MaxCandidateBytes:
		return &FieldError{"candidate bytes", fmt.Sprintf("want at most %d, got %d", ranking.MaxCandidateBytes, r.CandidateBytes)}
	case r.Deadline < 0:
		return &FieldError{"deadline", fmt.Sprintf("want 0 or more, got %v", r.Deadline)}
	}
	return nil
}

// Close closes the frontend's connections. The strategy is the caller's to close.
func (f *Frontend) Close() {
	for _, host := range f.remotes() {
		_ = host.conn.Close() // Nothing is buffered that a caller still waits for.
	}
}
