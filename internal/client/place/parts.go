package place

import (
	"math"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/choose"
)

const (
	// partShare is how much of the time left the longest part should take. A part
	// that meets no baseline varies less, and may take lonePartShare, but only up to amplePart, beside which its frames cost little.
	partShare, lonePartShare, amplePart = 0.07, 0.22, 6 * time.Millisecond
	// However far off the cutoff is, a plan paces itself to end within dawdle times its usual cost.
	// One that dawdles holds its reply for longer, and gains nothing.
	dawdle, leastDawdle = 1.5, 30 * time.Millisecond
)

// leastPart is about ten times what a part's frames cost.
const leastPart = time.Millisecond

// Where servers batch, each part may have to pay for a batch of its own. So it must cost leastBatched times a batch's fixed time.
const leastBatched = 2

// Parts is how many parts, up to most, the request's work is best split into. More
// parts finish sooner and lose less when baseline cuts in, but each one costs frames.
// All the parts of a sharded stage go to one host, so splitting it gains nothing. Nor should a store be read in parallel.
func (o *Order) Parts(now mono.Time, most int) int { return o.parts(now, most, o.Plan.Stages) }

// PartsOf is Parts for the work of one stage alone.
func (o *Order) PartsOf(now mono.Time, stage, most int) int {
	return o.parts(now, most, o.Plan.Stages[stage:stage+1])
}

func (o *Order) parts(now mono.Time, most int, stages []choose.Stage) int {
	if len(stages) == 0 { // A test's plan has none.
		return 1
	}
	var longest, usual time.Duration
	for _, st := range o.Plan.Stages {
		usual += st.Cost
	}
	lone := true
	for _, st := range stages {
		if !st.Sharded && st.Kind != choose.Store {
			longest = max(longest, scale(st.Cost, o.Size))
		}
		if st.Kind == choose.AllShards { // Each part makes a call to every shard.
			most = min(most, int(math.Ceil(float64(st.Cost)*o.Size/float64(max(len(o.Shards), 1))/float64(leastPart))))
		}
		if fixed := o.batchCosts.GetFixedNs()[st.Pool]; fixed > 0 {
			most = min(most, int(int64(scale(st.Cost, o.Size))/fixed/leastBatched))
		}
		if st.Reserved && !slices.ContainsFunc(stages, isStore) { // Each part makes its own reads of a store, which is scarcer.
			lone = false
		}
	}
	left := min(o.Cutoff.Sub(now), max(scale(usual, dawdle), leastDawdle))
	if o.Aim != 0 {
		left = min(left, o.Aim.Sub(now))
	}
	if n, dear := o.fewestParts(left, most, stages); dear {
		return n
	}
	each := scale(left, partShare)
	if lone {
		each = max(each, min(scale(left, lonePartShare), amplePart))
	}
	want := math.Ceil(float64(longest) / float64(max(each, 1)))
	return int(max(1, min(want, float64(most), float64(longest/leastPart))))
}

func isStore(st choose.Stage) bool { return st.Kind == choose.Store }
