// Package trace makes a scenario's requests: when they arrive, what the system
// sees of them, their hidden true values and their outcomes.
//
// Each client has its own stream of random numbers and each request its own, so
// any process can make any client's requests without making the others', and the
// checker can make them all again.
package trace

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/lab/scenario"
)

// Users is how many users there are, at any size of fleet.
const Users = 40_000_000

// Request is one scheduled request. The system under test may see every field.
type Request struct {
	// ID is unique in a run and never 0. ClientOf reads the client from it.
	ID uint64
	// At is the scheduled send, from the start of the run, in whole microseconds.
	At     time.Duration
	Client int
	User   uint64
	// Segment is a position in Scenario.Segments.
	Segment int
	Shard   int
	// Size multiplies every cost, and has mean 1.
	Size     float64
	Deadline time.Duration
	// Hints are by plan: the true value at time 0, times noise. They are zero,
	// and must not be passed on, if the scenario has no hints.
	Hints [scenario.NumPlans]float64
}

// ClientOf is the client that sends the request with this ID.
func ClientOf(id uint64) int { return int(id >> 32) }

// Trace is the requests of one pair. It is immutable.
type Trace struct {
	fleet    *scenario.Fleet
	scenario *scenario.Scenario
	// firstUser holds where each segment's users begin, and then where the last end.
	firstUser []uint64
	// bursts holds the times at which bursts begin and end in turn.
	bursts []time.Duration
	spells []spell
	// ceiling is a rate that each client never exceeds, whenever triggers fire.
	ceiling []float64
	// zoneLosses are the crashes of whole zones, and troubles the events of other services.
	zoneLosses, troubles scenario.Timeline
}

// New makes the trace of a fleet. The timeline matters for hot events, lost zones
// and other services' troubles.
func New(f *scenario.Fleet, timeline scenario.Timeline) *Trace {
	t := &Trace{fleet: f, scenario: f.Scenario, firstUser: []uint64{0}}
	for i, s := range t.scenario.Segments {
		t.firstUser = append(t.firstUser, t.firstUser[i]+max(1, uint64(s.Users*Users)))
	}
	t.zoneLosses = slices.DeleteFunc(timeline.Only(scenario.Crash), func(o scenario.Occurrence) bool { return len(o.On.Zones) == 0 })
	t.troubles = timeline.Only(scenario.Other)
	t.drawBursts()
	usual := t.usualShares()
	t.spells = t.spellsOf(timeline, usual)
	t.ceiling = t.ceilings(usual)
	return t
}

// Request makes the request with this ID that was scheduled at that time.
func (t *Trace) Request(id uint64, at time.Duration) Request {
	rng := t.random(forRequest, id)
	r := Request{ID: id, At: at, Client: ClientOf(id), Segment: t.segment(rng.uniform(), at)}
	segment := &t.scenario.Segments[r.Segment]
	r.Deadline = segment.DeadlineMs.Duration()
	r.Shard = pick(t.spellAt(at).cells[t.fleet.ClientCell(r.Client)].shards, rng.uniform())
	r.Size = rng.factor(t.scenario.Traffic.SizeSigma)

	// Users are ranked by a lognormal activity. Drawing one in proportion to its
	// activity is the same as drawing its normal score with the mean moved by sigma.
	first, count := t.firstUser[r.Segment], t.firstUser[r.Segment+1]-t.firstUser[r.Segment]
	rank := math.Erfc(-(rng.normal()+segment.UserSigma)/math.Sqrt2) / 2
	r.User = first + min(uint64(rank*float64(count)), count-1)

	if !t.scenario.Value.Hints {
		return r
	}
	factor := t.userFactor(r.User)
	for _, p := range scenario.ExtraPlans {
		r.Hints[p] = segment.Uplift.At(p, 0) * factor * rng.factor(t.scenario.Value.HintSigma)
	}
	return r
}

// segment draws a segment. The shares are taken relative to their sum.
func (t *Trace) segment(u float64, at time.Duration) int {
	segments := t.scenario.Segments
	var sum float64
	for i := range segments {
		sum += segments[i].Share.At(at)
	}
	left := u * sum
	for i := range segments {
		if left -= segments[i].Share.At(at); left < 0 {
			return i
		}
	}
	return len(segments) - 1
}

func (t *Trace) userFactor(user uint64) float64 {
	rng := t.random(forUser, user)
	sigma, features := t.scenario.Value.UserSigma, t.scenario.Value.Features
	if features.Count == 0 {
		return rng.factor(sigma)
	}
	seen, k := t.random(forFeatures, user), features.Count/2
	var sum float64
	for range k {
		sum += seen.normal()
	}
	score := math.Sqrt(features.Explains/float64(k))*sum + math.Sqrt(1-features.Explains)*rng.normal()
	return math.Exp(sigma*score - sigma*sigma/2)
}

// AppendFeatures appends what the system may see of a user, which is nothing
// unless the scenario has features.
func (t *Trace) AppendFeatures(to []float64, user uint64) []float64 {
	rng := t.random(forFeatures, user)
	for range t.scenario.Value.Features.Count {
		to = append(to, rng.normal())
	}
	return to
}

// TrueValues is what delivering each plan is really worth; Baseline's is 0. The
// system under test must never see it.
func (t *Trace) TrueValues(r *Request) (values [scenario.NumPlans]float64) {
	factor := t.userFactor(r.User)
	for _, p := range scenario.ExtraPlans {
		values[p] = t.scenario.Segments[r.Segment].Uplift.At(p, r.At) * factor
	}
	return values
}

// Outcome is what the application later learns about a request.
type Outcome struct {
	Value float64
	// Delay counts from the reply.
	Delay time.Duration
	// Copies is how many times the outcome is recorded: 0 if it is missing, 2 if
	// it is duplicated.
	Copies int
}

// Outcome is the outcome of r when its reply was that of the delivered plan.
func (t *Trace) Outcome(r *Request, delivered scenario.Plan) Outcome {
	rng, v := t.random(forOutcome, r.ID), &t.scenario.Value
	base := t.scenario.Segments[r.Segment].OutcomeBase * t.userFactor(r.User)
	o := Outcome{Value: base + t.TrueValues(r)[delivered] + v.OutcomeNoiseSD*rng.normal(), Copies: 1}
	o.Delay = v.OutcomeDelayS.From() + time.Duration(rng.uniform()*float64(v.OutcomeDelayS.To()-v.OutcomeDelayS.From()))
	if rng.uniform() < v.Missing {
		o.Copies = 0
	} else if rng.uniform() < v.Duplicate {
		o.Copies = 2
	}
	return o
}

// Host is the host, by index, that baseline sends a stage of r to: one of its
// shard's hosts, or a random one of the cell's serving hosts, with hot events
// applied. Choice 0 is the first pick. Further choices are independent draws,
// for the better of two or for going round a host that has left.
func (t *Trace) Host(r *Request, stage scenario.Stage, choice int) int {
	if stage == scenario.StageFeature {
		return t.FeatureHost(r, r.Shard, choice)
	}
	c := t.fleet.ClientCell(r.Client)
	rng := t.random(forRoute+purpose(choice*scenario.NumStages)+purpose(stage), r.ID)
	return t.fleet.Cells[c].Serving[pick(t.spellAt(r.At).cells[c].serving, rng.uniform())]
}

// FeatureHost is Host for r's call to any shard. It is one of Fleet.ShardHosts.
func (t *Trace) FeatureHost(r *Request, shard, choice int) int {
	c := t.fleet.ClientCell(r.Client)
	hosts := t.fleet.ShardHosts(c)[shard]
	if len(hosts) == 1 {
		return hosts[0]
	}
	rng := t.random(forShardHost+purpose(choice*t.fleet.Shards+shard), r.ID)
	return hosts[pick(t.spellAt(r.At).cells[c].inShard[shard], rng.uniform())]
}

// otherSigma is the spread of another service's waits.
const otherSigma = 0.4

// OtherFate is what becomes of a request of another service's client after its
// feature stage: it waits, and then it may fail for reasons of its own.
func (t *Trace) OtherFate(r *Request) (wait time.Duration, fails bool) {
	other, rng := t.fleet.OtherOf(r.Client), t.random(forOther, r.ID)
	factor, succeeds := rng.factor(otherSigma), 1.0
	for i := range t.troubles {
		if o := &t.troubles[i]; o.Name == other.Name && o.Active(r.At) {
			factor, succeeds = factor*o.Slow, succeeds*(1-o.Probability)
		}
	}
	return (other.LatencyMs * scenario.Millis(factor)).Duration(), rng.uniform() > succeeds
}

// Taken reports whether a neighbor has a core of a host in the millisecond of the
// run that holds at. Share is Timeline.Stolen at the start of that millisecond.
func (t *Trace) Taken(host, core int, at time.Duration, share float64) bool {
	rng := t.random(forNeighbor+purpose(host*scenario.MaxHostCores+core), uint64(at/time.Millisecond))
	return rng.uniform() < share
}

// purpose keeps the random numbers of different uses apart.
type purpose uint64

const (
	forRequest purpose = iota + 1
	forUser
	forOutcome
	forArrivals
	forRate
	forBursts
	forRoute // and the numbers after it, one for each choice and stage
)

const (
	forFeatures purpose = (iota + 1) << 48
	forOther
	forShardHost // and the numbers after it, one for each choice and shard
	forNeighbor  // and the numbers after it, one for each host and core
)

// random is a generator that is cheap to seed and stays off the heap.
type random struct{ pcg rand.PCG }

func (t *Trace) random(p purpose, key uint64) (r random) {
	stream := mix(mix(t.fleet.Seed) + uint64(p))
	r.pcg.Seed(mix(stream^key), stream)
	return r
}

// mix is SplitMix64's finalizer.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// uniform is never 0 or 1.
func (r *random) uniform() float64 { return (float64(r.pcg.Uint64()>>12) + 0.5) / (1 << 52) }

func (r *random) normal() float64 { return math.Sqrt2 * math.Erfinv(2*r.uniform()-1) }

// factor is lognormal with mean 1.
func (r *random) factor(sigma float64) float64 { return math.Exp(sigma*r.normal() - sigma*sigma/2) }

// wait is exponential, with its mean in seconds.
func (r *random) wait(mean float64) time.Duration {
	const forever = 1e6 // seconds; longer than any run, and far from overflow
	return time.Duration(min(-mean*math.Log(r.uniform()), forever) * float64(time.Second))
}
