package place

import (
	"math"
	"time"

	"github.com/lanternfeed/ebb/internal/choose"
	"github.com/lanternfeed/ebb/internal/mono"
)

const (
	// fanout is how many gates of a pool get a ticket for one part. More find a
	// free core sooner, and each costs baseline two messages.
	fanout = 4
	// partShare is how much of the time left the longest part should expect to take.
	// A part that meets no baseline varies less, and may take lonePartShare.
	partShare, lonePartShare = 0.14, 0.2
	// exposure is how much of baseline's mean interference a part still meets when it
	// starts on a free core and can be handed back. A booked stage cannot be.
	exposure       = 0.6
	bookedExposure = 0.7
	// patience is how much of its slack a stage may spend waiting when others follow it.
	patience = 0.4
	// widenAfter is how much of its slack a part waits before more gates are asked.
	widenAfter = 0.15
	// bookWait is how much of the time left a plan may wait for its booking.
	bookWait = 0.12
	// However far off the cutoff is, a plan waits for its first core only leadWait times that
	// stage's usual cost, and paces itself to end within dawdle times its own.
	leadWait, leastLeadWait = 1.7, 10 * time.Millisecond
	dawdle, leastDawdle     = 1.5, 30 * time.Millisecond
)

// usualParts is how many parts a plan is taken to allow, before it has said.
const usualParts = 4

// leastHop allows for a part's messages between neighbours.
const leastHop, tripRise = 400 * time.Microsecond, time.Millisecond

func scale(d time.Duration, by float64) time.Duration { return time.Duration(float64(d) * by) }

// cpu is what a share of a stage costs for this request.
func (o *Order) cpu(st *choose.Stage, share float64) time.Duration {
	return scale(st.Cost, o.Size*share)
}

// expected is how long a share of a stage should take beside baseline. All the
// shares of a sharded stage go to one host, so splitting it gains nothing.
func (o *Order) expected(st *choose.Stage, share float64) time.Duration {
	busy := min(st.Busy, 0.95)
	delay := busy / (1 - busy)
	if st.Sharded {
		return scale(o.cpu(st, 1), 1+bookedExposure*delay) + o.hop
	}
	return scale(o.cpu(st, share), 1+exposure*delay) + o.hop
}

// path returns how long stages should take one after another, and the least that they can.
func (o *Order) path(stages []choose.Stage, share float64) (expected, least time.Duration) {
	for i := range stages {
		expected += o.expected(&stages[i], share)
		least += o.cpu(&stages[i], share) + o.hop
	}
	return expected, least
}

// unhurried is the time left, or less if that is far more than the plan should
// need. A plan that dawdles up to a long cutoff gains little, and holds its reply
// past the promise if baseline's tail has just fallen.
func (o *Order) unhurried(now mono.Time) time.Duration {
	var usual time.Duration
	for i := range o.Plan.Stages {
		usual += o.Plan.Stages[i].Cost
	}
	return min(o.Cutoff.Sub(now), max(scale(usual, dawdle), leastDawdle))
}

// Parts is how many parts, up to most, the request's work is best split into.
// More parts finish sooner and lose less when one is handed back, but each one
// costs messages.
func (o *Order) Parts(now mono.Time, most int) int {
	var longest time.Duration
	share := lonePartShare
	for i := range o.Plan.Stages {
		st := &o.Plan.Stages[i]
		if !st.Sharded {
			longest = max(longest, o.expected(st, 1)-o.hop)
		}
		if st.Reserved {
			share = partShare
		}
	}
	want := math.Ceil(float64(longest) / (share * float64(max(o.unhurried(now), 1))))
	return int(max(1, min(want, float64(most), float64(longest/max(o.hop, 1)))))
}

// priority is a value per millisecond of the plan's CPU.
func (o *Order) priority(value float64) float64 {
	var total time.Duration
	for i := range o.Plan.Stages {
		total += o.cpu(&o.Plan.Stages[i], 1)
	}
	return max(0, value) / max(total.Seconds()*1e3, 1e-3)
}

// times are the instants that govern one part.
type times struct {
	startBy  mono.Time // with no offer by then, the plan is given up
	finishBy mono.Time // later, the stages after it cannot finish even on idle hosts
	widenAt  mono.Time // more gates are asked
	handBack mono.Time // the last moment at which moving the part is likely to pay
}

// timesFor shares out the time to the cutoff. A plan that has not begun must
// expect to finish. One that has goes on while it has any chance.
func (o *Order) timesFor(now mono.Time, stage int, share float64, begun bool) times {
	st, rest := &o.Plan.Stages[stage], o.Plan.Stages[stage+1:]
	restExpected, restLeast := o.path(rest, share)
	cpu, expected := o.cpu(st, share), o.expected(st, share)

	t := times{finishBy: o.Cutoff.Add(-restLeast)}
	t.startBy = t.finishBy.Add(-cpu)
	if !begun {
		t.startBy = min(t.startBy, o.Cutoff.Add(-restExpected-expected), now.Add(max(scale(st.Cost, leadWait), leastLeadWait)+o.hop/2))
	}
	slack := max(0, o.unhurried(now)-restExpected-expected)
	if len(rest) > 0 {
		slack = scale(slack, patience)
	}
	t.widenAt = now.Add(scale(slack, widenAfter) + o.hop - leastHop)
	t.handBack = now.Add(max(slack, cpu))
	return t
}
