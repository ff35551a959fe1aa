package extra

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/base/failure"
	"github.com/lanternfeed/ebb/internal/base/mono"
)

const (
	// A plan's results are withheld for firstBan after its last straggler, and for banGrowth
	// times as long whenever it has been trusted again in vain.
	firstBan, banGrowth, longestBan = time.Minute, 4, 365 * 24 * time.Hour
	// trialResults is how many of a plan's first results are watched for stragglers before they are used.
	trialResults = 8
	// TrialHold is the most that each of those waits for a call that it was returned without.
	TrialHold = 20 * time.Millisecond
)

// Stragglers knows the plans that have begun a call after they returned a result. That result lacked the
// answer, and nothing shows which of their other results do. Such a plan still runs, so one that
// goes on doing it is never trusted again. The zero value is ready.
type Stragglers struct {
	plans sync.Map // of *conduct, by Code
}

// Code is what runs for a plan in one place: a client's function, or a gate's method. Other code under that name is judged apart.
type Code struct {
	Plan, Method string
	Func         uintptr
}

type conduct struct {
	watched atomic.Int32

	mu    sync.Mutex
	ban   time.Duration
	until atomic.Int64 // a mono.Time
}

func (s *Stragglers) of(plan Code) *conduct {
	c, ok := s.plans.Load(plan)
	if !ok {
		c, _ = s.plans.LoadOrStore(plan, new(conduct))
	}
	return c.(*conduct)
}

// banned is false of a plan that was never banned, even under testing/synctest, whose instants are negative.
func (c *conduct) banned(now mono.Time) bool {
	until := mono.Time(c.until.Load())
	return until != 0 && now < until
}

// Note counts a straggler. If the plan was trusted until now, it returns how long the ban lasts, and otherwise zero.
func (s *Stragglers) Note(now mono.Time, plan Code) (newBan time.Duration) {
	c := s.of(plan)
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.banned(now) {
		c.ban = min(max(firstBan, banGrowth*c.ban), longestBan)
		newBan = c.ban
	}
	c.until.Store(int64(now.Add(c.ban)))
	return newBan
}

// Vet returns an error while the plan's results are to be withheld.
func (s *Stragglers) Vet(now mono.Time, plan Code) error {
	if c, ok := s.plans.Load(plan); ok && c.(*conduct).banned(now) {
		return failure.ErrStraggles
	}
	return nil
}

// Trial calls watch, which waits for a result's stragglers, unless that has been done often enough for the plan.
func (s *Stragglers) Trial(plan Code, watch func()) {
	if c := s.of(plan); c.watched.Load() < trialResults {
		watch()
		c.watched.Add(1)
	}
}
