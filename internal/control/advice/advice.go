package advice

import (
	"math"
	"time"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// Advice rests on at least leastDraws curves, and on the requests of about the last rateMemory.
	leastDraws, rateMemory = 4, 20 * time.Second
	// It moves only when it is off by deadBand. It rises at once, and falls when that has lasted for fallAfter.
	deadBand, fallAfter = 0.1, 2 * time.Minute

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
	// gains and wanted are for one request a second, as in Sample, and rate is how many there are.
	gains        Gains
	wanted, rate float64
	// others is the slots that other services' demands would fill.
	others float64

	advised float64
	// The best number has been well under the advice for lowFor, and at most lowMost.
	lowFor  time.Duration
	lowMost float64
}

// valuePerHour is what so many cores earn.
func (z *zone) valuePerHour(p Pool, cores float64) float64 {
	return time.Hour.Seconds() * z.rate * z.gains.At(cores/p.CoreShare/z.rate)
}

// filled is the cores that all demand would fill.
func (z *zone) filled(p Pool) float64 { return z.rate * z.wanted / p.Spare * p.CoreShare }

// ample is the cores beyond which more earn next to nothing.
func (z *zone) ample(p Pool) float64 { return z.rate * z.gains.end().Slots * p.CoreShare }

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
func (z *zone) follow(watched time.Duration, best float64) {
	switch z.lowFor, z.lowMost = z.lowFor+watched, max(z.lowMost, best); {
	case best > z.advised*(1+deadBand):
		z.advised = best
	case best >= z.advised*(1-deadBand):
	case z.lowFor >= fallAfter:
		z.advised = z.lowMost
	default:
		return
	}
	z.lowFor, z.lowMost = 0, 0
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
