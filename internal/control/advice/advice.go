package advice

import (
	"math"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// Advice rests on at least leastDraws curves, and on the requests of about the last rateMemory.
	leastDraws, rateMemory = 4, 20 * time.Second
	// It moves only when it is off by deadBand. It rises at once, and falls when that has lasted for fallAfter.
	deadBand, fallAfter = 0.1, 2 * time.Minute

	// A cell that could run n requests within a cutoff, and is offered all that it could run, carries 2^(-1/(queueing x sqrt(n))) of that.
	// See journal/replica-advice.md.
	queueing = 0.63
	// The best number of cores is sought among searchSteps.
	searchSteps = 128
)

// Pool is what advice depends on, apart from demand.
type Pool struct {
	// Spare is the share of a core's time that extra work gets, and Booking the multiple of that which prices let in.
	Spare, Booking float64
	// CoreShare is the cores in one of the gates' slots.
	CoreShare float64
	// CostPerHour is that of a core, in the unit of value. Zero asks for enough cores for all demand.
	CostPerHour float64
	// Held says that a stop hides some of the demand. The advice then does not fall, and if there is none yet, there stays none.
	Held bool
}

// zone is one zone's demand, and the advice for it.
type zone struct {
	curves []Curve // from the widest down; never empty
	// rate is the requests a second, and cells how many share the replicas.
	rate, cells float64
	turns       float64 // as in Sample

	advised float64
	// The best number has been well under the advice since lowSince, and at most lowMost.
	lowSince mono.Time
	lowMost  float64
}

// valuePerHour is what so many cores earn.
func (z *zone) valuePerHour(p Pool, cores float64) float64 {
	width := cores / p.CoreShare / z.cells
	i := slices.IndexFunc(z.curves, func(c Curve) bool { return c.Width <= width })
	switch i {
	case -1:
		return z.earned(z.curves[len(z.curves)-1], p, cores)
	case 0:
		return z.earned(z.curves[0], p, cores)
	}
	narrow, wide := z.curves[i], z.curves[i-1]
	along := math.Log(width/narrow.Width) / math.Log(wide.Width/narrow.Width)
	return (1-along)*z.earned(narrow, p, cores) + along*z.earned(wide, p, cores)
}

// earned is valuePerHour by one curve. Requests come at random, so a cell turns the least valuable away
// while its cores are busy, though they are idle at other times. That matters most when it has few, and requests cannot wait.
func (z *zone) earned(curve Curve, p Pool, cores float64) float64 {
	slots := cores / p.CoreShare
	capacity := slots * p.Spare
	offered := min(capacity*p.Booking, z.rate*curve.Wanted())
	if !(offered > 0) {
		return 0
	}
	sharpness := queueing * math.Sqrt(max(slots/z.cells, 1)*max(z.turns, 1))
	carried := math.Pow(1+math.Pow(offered/capacity, sharpness), -1/sharpness)
	return time.Hour.Seconds() * z.rate * curve.Value(carried*offered/z.rate)
}

// filled is the cores that all demand would fill.
func (z *zone) filled(p Pool) float64 { return z.rate * z.curves[0].Wanted() / p.Spare * p.CoreShare }

// ample is the cores beyond which more earn next to nothing.
func (z *zone) ample(p Pool) float64 {
	return z.filled(p) + 3*math.Sqrt(z.filled(p)*z.cells*p.CoreShare)
}

func (z *zone) best(p Pool) (cores float64) {
	if p.CostPerHour == 0 {
		return math.Ceil(z.filled(p))
	}
	var most float64
	stride := math.Ceil(z.ample(p) / searchSteps)
	for i := range searchSteps {
		n := stride * float64(i+1)
		if profit := z.valuePerHour(p, n) - n*p.CostPerHour; profit > most {
			cores, most = n, profit
		}
	}
	return cores
}

// follow moves the advice towards the best number, so that neither chance nor a short lull stops replicas.
func (z *zone) follow(now mono.Time, best float64) {
	switch z.lowMost = max(z.lowMost, best); {
	case best > z.advised*(1+deadBand):
		z.advised = best
	case best >= z.advised*(1-deadBand):
	case now.Sub(z.lowSince) >= fallAfter:
		z.advised = z.lowMost
	default:
		return
	}
	z.lowSince, z.lowMost = now, 0
}

// describe gives the curve at each number of cores up to 8, and then at four to a doubling.
func (z *zone) describe(p Pool) *pb.Advice {
	a := &pb.Advice{AdvisedCores: z.advised, CostPerHour: p.CostPerHour}
	for cores := 0.0; cores < z.ample(p); {
		cores += max(math.Exp2(math.Floor(math.Log2(cores))-2), 1)
		a.Curve = append(a.Curve, &pb.ValuePoint{Cores: cores, ValuePerHour: z.valuePerHour(p, cores)})
	}
	return a
}
