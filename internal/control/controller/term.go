package controller

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/control/leader"
	"github.com/lanternfeed/ebb/internal/ops/config"
	"github.com/lanternfeed/ebb/internal/quorum"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	callTimeout = 2 * time.Second
	// estimatesTimeout allows for a full table with a week of evidence, which takes the ledger some seconds.
	estimatesTimeout = 30 * time.Second
	retryEvery       = 100 * time.Millisecond

	keySize = 32
)

// This compiles only while the largest save, in its command, is a proposal that the group takes.
const _ uint = quorum.MaxProposal - leader.MaxSave - 64

// term is one term of office. All but its Leader is guarded by Controller.mu.
type term struct {
	*leader.Leader
	controls  *ebbv1.Controls // as put in force
	settings  leader.Settings
	estimated mono.Time // or else when the term began
	// stopping counts the stops that the group has yet to write. They bind already, since leases need no disk.
	stopping int
	// imports counts those of other clusters. Estimates that were asked for before one could end the withdrawals that it brought.
	imports int
}

// enforce puts the operators' decisions in force.
func (t *term) enforce() {
	s := t.settings
	s.Stopped = s.Stopped || t.stopping > 0
	t.Set(s)
}

// lead serves until ctx ends. Each duty has its own goroutine, so that neither a
// slow disk nor a dead ledger delays the confirmations that leases hang on.
func (c *Controller) lead(ctx context.Context, epoch uint64) {
	for err := c.inaugurate(ctx); err != nil; err = c.inaugurate(ctx) {
		if !wait.Sleep(ctx, retryEvery) {
			c.cfg.Logger.Info("lost the lead before taking office", "epoch", epoch, "error", err)
			return
		}
	}
	s := c.store.snapshot()
	t := &term{controls: s.state.GetControls(), settings: c.settings(s, nil), estimated: mono.Now()}
	t.Leader = leader.New(mono.Now(), leader.Office{
		Epoch: epoch, Settings: t.settings,
		Saved: s.saved, Key: s.state.GetKey(), Seed: rand.Uint64(), Pause: func() { time.Sleep(pause) },
	})
	t.Gates(mono.Now(), c.board.listing())
	c.setTerm(t)
	defer c.setTerm(nil)
	c.cfg.Logger.Info("leading", "epoch", epoch)
	defer c.cfg.Logger.Info("no longer leading", "epoch", epoch)
	if file := c.cfg.InitialConfig; len(file) > 0 && !bytes.Equal(file, s.config) && !bytes.Equal(config.Stored(file), s.config) {
		c.cfg.Logger.Warn("the configuration file is not the one in force, and is used only for a new cluster; `ebb config apply` changes it")
	}

	var duties sync.WaitGroup
	duties.Go(func() { every(ctx, leader.ConfirmEvery, func() { c.confirm(ctx, epoch) }) })
	duties.Go(func() { c.price(ctx, t) })
	go advise(ctx, t) // The next term waits for no curve.
	duties.Go(func() { c.placeGates(ctx, t) })
	duties.Go(func() { every(ctx, leader.SaveEvery, func() { _ = c.save(ctx, nil) }) })
	duties.Go(func() { c.saveWhatIsUrgent(ctx, t) })
	if c.cfg.Ledger != nil {
		duties.Go(func() { every(ctx, leader.EstimatesEvery, func() { c.estimate(ctx) }) })
	}
	duties.Wait()
}

// inaugurate brings the store up to date before anything is granted,
// and gives a new cluster its key and its first configuration.
func (c *Controller) inaugurate(ctx context.Context) error {
	key := make([]byte, keySize)
	_, _ = cryptorand.Read(key) // It never fails.
	if _, err := c.propose(ctx, &ebbv1.ControllerCommand{Command: &ebbv1.ControllerCommand_Inaugurate{Inaugurate: key}}); err != nil {
		return err
	}
	if len(c.cfg.InitialConfig) == 0 || c.store.snapshot().state.GetControls().GetConfigChange() != 0 {
		return nil
	}
	// It is checked strictly only here, since a cluster that has a configuration does not need the file.
	if _, err := config.Parse(c.cfg.InitialConfig); err != nil {
		c.cfg.Logger.Error("the first configuration is refused, so there is no extra work until one is applied", "error", err)
		return nil
	}
	_, err := c.propose(ctx, &ebbv1.ControllerCommand{Command: &ebbv1.ControllerCommand_Change{Change: &ebbv1.ChangeRequest{
		Id: rand.Uint64(), Kind: ebbv1.ChangeKind_CHANGE_KIND_CONFIG, Config: config.Stored(c.cfg.InitialConfig),
		Who: "server " + c.cfg.Quorum.Addr, Why: "first configuration",
	}}})
	return err
}

func (c *Controller) propose(ctx context.Context, cmd *ebbv1.ControllerCommand) ([]byte, error) {
	cmd.Format, cmd.UnixMs = format, c.cfg.WallClock().UnixMilli()
	data, err := proto.Marshal(cmd)
	if err != nil {
		return nil, err
	}
	return c.node.Propose(ctx, data)
}

func (c *Controller) setTerm(t *term) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.term.Store(t); t == nil {
		c.board.announce(&ebbv1.Standing{})
	}
}

// settings reads the operators' decisions. parsed is the configuration, if known.
func (c *Controller) settings(s snapshot, parsed *config.Config) leader.Settings {
	if parsed == nil {
		var err error
		if parsed, err = config.Load(s.config); err != nil {
			c.cfg.Logger.Error("this version cannot read the stored configuration, so there is no extra work until another is applied", "error", err)
			parsed = &config.Config{}
		}
	}
	controls := s.state.GetControls()
	return leader.Settings{Config: parsed, Stopped: controls.GetStop() != nil, Limit: controls.GetLimit(), Scoped: controls.GetScoped()}
}

// decide runs f in the decision loop, with every committed change in force, and
// reports whether this controller leads.
func (c *Controller) decide(f func(now mono.Time, t *term)) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	t, now := c.term.Load(), mono.Now()
	if t == nil {
		return false
	}
	s := c.store.snapshot()
	if t.SetKey(s.state.GetKey()); s.state.GetControls().GetLastChange() > t.controls.GetLastChange() {
		parsed := t.settings.Config
		if s.state.GetControls().GetConfigChange() != t.controls.GetConfigChange() {
			parsed = nil
		}
		t.controls, t.settings = s.state.GetControls(), c.settings(s, parsed)
		t.enforce()
	}
	f(now, t)
	c.board.announce(t.Standing())
	return true
}

func (c *Controller) confirm(ctx context.Context, epoch uint64) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	started := mono.Now()
	if confirmed, err := c.node.ConfirmLeader(ctx); err == nil && confirmed == epoch && c.node.Retired() == nil {
		c.decide(func(_ mono.Time, t *term) { t.Confirm(started) })
	}
}

// placeGates rests for long enough that a large fleet's churn takes at most a fifth of a core.
func (c *Controller) placeGates(ctx context.Context, t *term) {
	for took := time.Duration(0); wait.Sleep(ctx, min(max(leader.GatesEvery, 4*took), time.Second)); {
		began := mono.Now()
		t.Gates(began, c.board.listing())
		took = mono.Now().Sub(began)
	}
}

// saveWhatIsUrgent rests in the same way, since a save holds all the gates and they may keep coming.
func (c *Controller) saveWhatIsUrgent(ctx context.Context, t *term) {
	for took := time.Duration(0); wait.Sleep(ctx, min(max(leader.ThinkEvery, 4*took), leader.SaveEvery)); {
		began := mono.Now()
		if t.SaveIsUrgent() {
			_ = c.save(ctx, nil) // It logs a failure, and the next save has the same.
		}
		took = mono.Now().Sub(began)
	}
}

// save returns nil once the group holds the policy's latest state. If prepare is set, it runs first.
func (c *Controller) save(ctx context.Context, prepare func(mono.Time, *term)) error {
	if err := c.saving.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.saving.Release(1)
	office := c.term.Load()
	if office == nil {
		return errors.New("this controller is not in office yet")
	}
	if prepare != nil {
		prepare(mono.Now(), office)
	}
	state := office.TakeSave()
	if state == nil {
		return nil
	}
	_, err := c.propose(ctx, &ebbv1.ControllerCommand{Command: &ebbv1.ControllerCommand_Save{Save: state}})
	if err == nil {
		c.decide(func(now mono.Time, _ *term) { office.Saved(now, state) })
	} else if ctx.Err() == nil && !errors.Is(err, quorum.ErrRetired) {
		c.cfg.Logger.Warn("cannot save the policy, so a successor would start from an older one", "error", err)
	}
	return err
}

// estimate leaves the last estimates in force if the ledger does not answer.
// Status shows their age.
func (c *Controller) estimate(ctx context.Context) {
	var missingIsZero bool
	var uses *ebbv1.OutcomeUses
	var imports int
	c.decide(func(_ mono.Time, t *term) {
		imports = t.imports
		// With no plan there is nothing to say of outcomes. The ledger may be following those of a cluster that it is taking over.
		if cfg := t.settings.Config; len(cfg.Plans) > 0 {
			missingIsZero, uses = cfg.Measure.MissingIsZero, cfg.OutcomeUses()
		}
	})
	ctx, cancel := context.WithTimeout(ctx, estimatesTimeout)
	defer cancel()
	if estimates, err := c.cfg.Ledger.EstimatesFor(ctx, missingIsZero, uses); err == nil {
		c.decide(func(now mono.Time, t *term) {
			if t.imports != imports {
				return
			}
			t.Estimates(estimates)
			t.estimated, c.clock.prunedBefore = now, time.Unix(estimates.GetPrunedBefore(), 0)
		})
	}
}
