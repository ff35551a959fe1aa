package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/client/cores"
)

// turnKey holds the *cores.Turn of a local stage.
type turnKey struct{}

// Local runs a stage in this process. ebb.Local documents it.
func Local(ctx context.Context, stage string, work func(context.Context) error) error {
	return thisProcess.local(ctx, stage, func(cost time.Duration) (cpu time.Duration, err error) {
		if ctx.Value(turnKey{}) != nil { // It has a core, and the outer stage is charged.
			return 0, work(ctx)
		}
		turn, err := cores.Take(ctx, cost)
		if a := scopeOf(ctx).attempt; errors.Is(err, cores.ErrNoQuota) {
			a.step(func(now mono.Time) { a.endLocked(now, a.noRoomLocked(now)) })
		}
		if err != nil {
			return 0, err
		}
		defer func() { cpu = turn.End() }()
		return 0, work(context.WithValue(ctx, turnKey{}, turn))
	})
}

// noRoomLocked is the ending of a plan that has no room for its next stage. Refused would say that none of it ran.
func (a *attempt) noRoomLocked(now mono.Time) choose.Reason {
	ran := len(a.answers) > 0
	for stage, spent := range a.spent {
		ran = ran || spent > 0 || a.place.Held(now, stage) > 0
	}
	if ran {
		return choose.Late
	}
	return choose.Refused
}

// Yield is ebb.Yield.
func Yield(ctx context.Context) error {
	if turn, ok := ctx.Value(turnKey{}).(*cores.Turn); ok && turn.Yield(ctx) != nil {
		return extra.Interrupted(ctx)
	}
	return nil
}

// inLocalStage gives work what is left of the stage's usual cost.
func inLocalStage(ctx context.Context, name string, work func(cost time.Duration) (cpu time.Duration, err error)) error {
	s := scopeOf(ctx)
	if s == nil {
		return extra.Refuse(ctx, errOutsidePlan)
	}
	return s.call(ctx, func() error {
		a, plan := s.attempt, s.attempt.place.Plan
		if a.client.script.Stub != nil {
			_, err := work(0)
			return err
		}
		stage := slices.IndexFunc(plan.Stages, func(st choose.Stage) bool { return st.Kind == choose.Local && spelling.Same(st.Name, name) })
		if stage < 0 {
			return fmt.Errorf("ebb: plan %q has no stage %q on a local pool in the configuration", plan.Name, name)
		}
		var left time.Duration
		a.step(func(now mono.Time) {
			a.sendLocked(a.place.Enter(now, stage))
			left = max(time.Duration(float64(plan.Stages[stage].Cost)*a.place.Size)-a.spent[stage], 0)
		})
		cpu, err := work(time.Duration(float64(left) * s.share))
		a.step(func(mono.Time) { a.spent[stage] += cpu })
		return err
	})
}

// meterCores offers the process's spare CPU to the local pools that a request could use.
func (c *Client) meterCores(now mono.Time, terms *choose.Compiled, in *choose.Input, p *Process) {
	if !terms.Has(choose.Local) || !p.cores.Due(now) {
		return
	}
	if pools, load := terms.LocalPools(in), p.loadNow(); len(pools) > 0 && load != nil {
		use := p.cores.Use(now, *load)
		for _, pool := range pools {
			c.meter.Use(pool, use)
		}
	}
}
