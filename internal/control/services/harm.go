package services

import (
	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/census"
	"github.com/lanternfeed/ebb/internal/control/governor"
	"github.com/lanternfeed/ebb/internal/ops/config"
)

const (
	// Harm across services is judged at the pace of each one's own governor.
	harmStep, harmLag = census.Step, 3 * census.Step
	// Services take their steps at other times than that, so up to waitingSteps of each may wait.
	waitingSteps = 2
)

// governAcross looks for the harm that one service's plans do to another, if that is due.
func (a *All) governAcross(now mono.Time) {
	elapsed := now.Sub(a.governedAt)
	if elapsed < harmStep {
		return
	}
	if a.governedAt = now; len(a.list) == 1 {
		return
	}
	steps := map[string]governor.ServiceStep{}
	for _, s := range a.list {
		if len(s.steps) > 0 {
			steps[s.name], s.steps = s.steps[0], s.steps[1:]
		}
	}
	a.hold(a.across.Advance(elapsed, steps))
}

func (a *All) hold(urgent bool) {
	held := a.across.Held()
	for _, s := range a.list {
		s.urgentHold = s.urgentHold || urgent
		s.tell(ofHarm, func() {
			s.HoldForOthers(held[s.name], s.urgentHold)
			s.urgentHold = false
		})
	}
}

// reconfigureAcross takes the configuration that the services had, which may be nil. A plan that has moved has taken its cuts along.
func (a *All) reconfigureAcross(before *config.Config) {
	anew := before == nil || len(before.Services) == 0 || len(a.list) == 1
	if anew {
		a.across = governor.NewAcross(harmLag)
		for _, s := range a.list {
			a.across.RestoreLevels(s.name, s.Belongings().Governor)
		}
	}
	changed := func(name string) bool {
		if anew {
			return true
		}
		was, _ := before.Plan(name)
		is, configured := a.settings.Config.Plan(name)
		return !configured || is.Version != was.Version || is.Service != was.Service
	}
	a.across.Forget(changed)
	a.hold(false)
	a.restoreAcross(changed)
}

// restoreAcross takes up some plans' cuts after a failover, a move, a rollback or an import. Each service has already judged which of them still hold.
func (a *All) restoreAcross(concerns func(plan string) bool) {
	if len(a.list) == 1 {
		return
	}
	for _, s := range a.list {
		a.across.Restore(s.name, governor.Only(s.Belongings().Governor, concerns).Cuts)
	}
	a.hold(false)
}
