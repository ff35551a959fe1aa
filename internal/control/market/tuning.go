package market

import (
	"time"

	"github.com/lanternfeed/ebb/internal/client/choose"
)

// The sample.
const (
	// Round is how many offers should leave the sample at a time, so that the others keep their zones and tiers.
	Round = shardTiers * sampleParts
	// Zones divide the sample into as many as sampleParts parts of at least leastPart, so three cost no more to price than one.
	sampleParts, leastPart = 3, 256
	// leastOwn is the fewest offers that tell a zone's own mix.
	leastOwn = 100
	// One request counts for at most wildRatio times the sample's 99th percentile, in size and
	// in value, and its value for at most wildValue times the median.
	wildRatio, wildValue = 4, 100
	// minSegmentSample is the fewest offers that a segment's coverage is predicted from.
	minSegmentSample = 50
	// quickSample is how many offers a preview or a demand curve rests on.
	quickSample = 1024
	// An attempt counts as load in full, refused or not, unless its class is served
	// less than fullLoadServed and so can hardly ever run. Otherwise refusals would
	// lower prices, and bring more refusals.
	fullLoadServed = 0.25
	// Reports do not tell a booking that was refused from one that gave way later, so the latter are taken to be switchedShare of both.
	switchedShare = 0.5
)

// Exploration and ceilings.
const (
	// Explored work is worth little, so all of it may take at most exploreBudget of any resource,
	// and exploreAllowance of a plan's attempts.
	exploreBudget, exploreAllowance = 0.03, 0.1
	// Dark plans may have darkBudget of a resource that live plans fill. That is within the room that is left under a cap.
	darkBudget = 0.03
	// exploreBid is explored work's value in the dispatcher's queue, as a multiple of the
	// mean of the work that the plan normally gets.
	exploreBid = 1.5
	// A client's ceiling is ceilingRatio times the planned coverage, plus
	// ceilingSlack, because one client's users are not the fleet's.
	ceilingRatio, ceilingSlack = 1.5, 0.05
)

// The solver.
const (
	// tolerance is how close a load must come to its target. It is under the sample's noise.
	// Curves rest on smaller samples.
	tolerance, curveTolerance = 0.015, 0.045
	maxSweeps                 = 8
	// A load may be under its target by one offer's, up to mostGrain of it.
	mostGrain = 0.25
	// workPerOffer is the solver's budget, in net values worked out. They take about 2 ns each.
	workPerOffer = 1000
	// A stage with two pools moves from one to the other as the gap between their prices
	// changes by tieBand of their sum.
	tieBand = 0.15
	// Shards are priced exactly at shardLevels levels of headroom, and interpolated
	// between. The sample is spread over shardTiers quantiles of their prices.
	shardLevels, shardTiers = 5, choose.Tiers
	// A lossCurve has lossCurvePoints points, and is drawn from every lossCurveStride'th offer.
	// It is redrawn every lossCurveEvery, and when the supply has moved by lossCurveChange.
	lossCurvePoints, lossCurveStride = 8, 3
	lossCurveEvery, lossCurveChange  = 2 * time.Second, 0.1
)
