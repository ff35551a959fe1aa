// Package controller runs one controller: a member of the Raft group that holds
// the configuration, a switchboard for the relays' news and, while it leads, the
// source of all leases. The decisions are in packages leader and policy.
package controller

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/control/directory"
	"github.com/lanternfeed/ebb/internal/ops/config"
	"github.com/lanternfeed/ebb/internal/quorum"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Estimator is what a controller needs of the ledger.
type Estimator interface {
	EstimatesFor(ctx context.Context, missingIsZero bool, uses *ebbv1.OutcomeUses) (*ebbv1.Estimates, error)
}

// Config describes one controller.
type Config struct {
	// Quorum's StateMachine is filled in by Open.
	Quorum quorum.Config
	// Ledger may be nil, and values are then taken from hints alone.
	Ledger Estimator
	// InitialConfig is applied if the group has never had a configuration.
	InitialConfig []byte
	// WallClock stamps changes and tokens. No lease depends on it.
	WallClock func() time.Time
	// Locate describes this process, for callers who are looking for the leader.
	Locate func() *ebbv1.Location
	Logger *slog.Logger
	// BeforeTurn, if set, is called as each turn of a service begins. Tests slow or hang one with it.
	BeforeTurn func(service string)
}

// Controller is safe for concurrent use.
type Controller struct {
	cfg    Config
	store  store
	node   *quorum.Node
	board  switchboard
	cancel context.CancelFunc
	wg     sync.WaitGroup

	clock tokenClock
	// configuring is held while a configuration is worked out and committed, since a rollback depends on the one in force.
	configuring *semaphore.Weighted
	// committing is held while any change is checked against the history and committed, so that none comes between.
	committing *semaphore.Weighted
	// saving keeps saves of the policy in order.
	saving *semaphore.Weighted
	// changing has a channel as a key for each change in progress, which is closed at its end.
	changing sync.Map

	// mu is the decision loop: every renewal and change passes through it. It is taken
	// before switchboard.mu, and never held over I/O, the policy or the forming of cells.
	mu   sync.Mutex
	term atomic.Pointer[term] // nil unless this controller leads
}

// Open starts a controller, and returns without waiting for its group.
func Open(cfg Config) (*Controller, error) {
	if _, err := config.Load(cfg.InitialConfig); err != nil {
		return nil, fmt.Errorf("configuration: %w", err)
	}
	c := &Controller{cfg: cfg, clock: tokenClock{born: cfg.WallClock().Round(0), bornAt: mono.Now()}, configuring: semaphore.NewWeighted(1)}
	c.committing, c.saving = semaphore.NewWeighted(1), semaphore.NewWeighted(1)
	c.board = switchboard{
		directory: directory.New(mono.Now()), relays: map[*relay]struct{}{},
		standing: &ebbv1.Standing{}, news: &ebbv1.GateNews{}, wake: wait.NewSignal(),
	}
	cfg.Quorum.StateMachine = &c.store
	var err error
	if c.node, err = quorum.Open(cfg.Quorum); err != nil {
		return nil, err
	}
	var ctx context.Context
	ctx, c.cancel = context.WithCancel(context.Background())
	c.board.greeting = c.greeting
	c.wg.Go(func() { c.follow(ctx) })
	c.wg.Go(func() { c.board.run(ctx) })
	return c, nil
}

// greeting tells a relay about the group.
func (c *Controller) greeting() *ebbv1.FromController {
	view, _ := c.node.Leadership()
	return &ebbv1.FromController{Group: c.node.History(), Controllers: c.node.Voters(), Self: c.cfg.Quorum.Addr, Leader: view.Leader, Held: c.node.Claim().Former}
}

// Register serves relays and operators on s. The caller registers Group.
func (c *Controller) Register(s grpc.ServiceRegistrar) {
	ebbv1.RegisterControlServer(s, controlService{c: c})
	ebbv1.RegisterAdminServer(s, adminService{c: c})
}

// Group is this controller's Raft node.
func (c *Controller) Group() *quorum.Node { return c.node }

// Leading reports whether this controller is in office.
func (c *Controller) Leading() bool { return c.term.Load() != nil }

// Close stops granting, hands leadership over if it can, and closes the disk.
func (c *Controller) Close() error {
	c.cancel()
	c.wg.Wait()
	return c.node.Close()
}

// follow serves one term of office after another.
func (c *Controller) follow(ctx context.Context) {
	for ctx.Err() == nil {
		view, changed := c.node.Leadership()
		office, resign := context.WithCancel(ctx)
		var serving sync.WaitGroup
		if view.IsSelf {
			serving.Go(func() { c.lead(office, view.Term) })
		}
		for now := view; now == view && ctx.Err() == nil; now, changed = c.node.Leadership() {
			select {
			case <-changed:
			case <-ctx.Done():
			}
		}
		resign()
		serving.Wait()
	}
}

// every calls f at once and then at intervals, until ctx ends.
func every(ctx context.Context, interval time.Duration, f func()) {
	tick := time.NewTicker(interval)
	defer tick.Stop()
	for ctx.Err() == nil {
		f()
		select {
		case <-tick.C:
		case <-ctx.Done():
		}
	}
}
