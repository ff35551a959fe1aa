package services

import (
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/advice"
	"github.com/lanternfeed/ebb/internal/control/governor"
	"github.com/lanternfeed/ebb/internal/control/policy"
	"github.com/lanternfeed/ebb/internal/ops/config"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// service is guarded by All.mu. But while it is busy, its Brain belongs to whoever made it so.
type service struct {
	*policy.Brain
	encoder encoder // which goes with the Brain
	name    string
	config  *config.Config
	portion policy.Portion
	out     policy.Output
	saved   *pb.PolicyState           // the latest, or nil
	steps   []governor.ServiceStep    // those that governAcross has yet to take
	demands map[string]*advice.Demand // for each pool of replicas

	// What the Brain last said, for when it is busy.
	belongings *pb.Belongings
	rate       float64
	storeNeeds map[string]policy.StoreNeed

	// orders are those of its last turn. tightened says that the present ones allow less.
	orders    Orders
	tightened bool

	// A service is busy in its turn, or while it is being read. passedOver says that a reader has kept it from a turn.
	busy, inTurn, passedOver bool
	// hurried asks for a turn at once, and hurrying marks that turn.
	hurried, hurrying bool
	turnAt            mono.Time
	round             uint64
	cost              time.Duration
	quick             bool
	unheard           []heard
	untold            [topics]func()
	urgentHold        bool // of those that are untold
}

// A topic is a kind of input of which only the latest counts. They are told in this order.
type topic int

const (
	ofScopes topic = iota
	ofCommands
	ofGates
	ofReach
	ofEstimates
	ofClock
	ofStoreNeeds
	ofPortion
	ofHarm
	topics
)

// tell calls f, which must be quick, as soon as the service is not busy.
func (s *service) tell(about topic, f func()) {
	if s.busy {
		s.untold[about] = f
	} else {
		f()
	}
}

func (s *service) hear(h heard) {
	if s.hurried = s.hurried || h.inForce; len(s.unheard) < maxUnheard && h != (heard{serial: h.serial}) {
		s.unheard = append(s.unheard, h)
	}
}

func (s *service) release() {
	s.busy = false
	for about, f := range s.untold {
		if s.untold[about] = nil; f != nil {
			f()
		}
	}
}

// patience is how often a busy service is waited for, in all, by one caller. It comes to a second.
const patience = 500

// await lets other goroutines go on until done, or until it has paused as often as is left. The caller holds a.mu.
func (a *All) await(left *int, done func() bool) bool {
	for ; !done(); *left-- {
		if *left <= 0 || a.Pause == nil {
			return false
		}
		a.mu.Unlock()
		a.Pause()
		a.mu.Lock()
	}
	return true
}

// read calls f between two of a service's turns, and reports false if it has waited for that in vain.
// The caller holds a.mu, but f runs without it.
func (a *All) read(s *service, left *int, f func()) bool {
	if !a.await(left, func() bool { return !s.busy && !a.halted && (!s.passedOver || a.byName[s.name] != s || *left <= 0) }) {
		return false
	}
	s.busy = true
	a.mu.Unlock()
	f()
	a.mu.Lock()
	s.release()
	return true
}

// halt waits until no service is busy, and keeps them so while the caller holds a.mu. One that stays busy
// is replaced by a new one that starts from its last save, as after a failover.
func (a *All) halt(now mono.Time) {
	a.halted = true
	a.await(new(patience/2), func() bool { return !slices.ContainsFunc(a.list, func(s *service) bool { return s.busy }) })
	a.halted = false
	replaced := false
	for _, s := range a.list {
		if s.busy {
			fresh := a.start(now, s.name, s.config, policy.WithBelongings(s.saved, s.belongings))
			fresh.ContinueFrom(s.out.Terms.GetSerial())
			fresh.cost, fresh.orders = mostCost, s.orders // What made it slow may do so again.
			a.byName[s.name], replaced = fresh, true
		}
	}
	if replaced {
		a.configure(now, a.settings, nil)
	}
}

func (a *All) start(now mono.Time, name string, cfg *config.Config, saved *pb.PolicyState) *service {
	a.seed++
	return &service{name: name, saved: saved, Brain: policy.New(cfg, saved, now, a.seed-1), turnAt: now}
}
