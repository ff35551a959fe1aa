// Package upliftest makes up traffic whose true uplift is known, to try estimators on.
package upliftest

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Plans are the three plans of every Segment, and Prices what each must be worth to be bought.
var (
	Plans  = [3]string{"heavy", "deep", "deep_heavy"}
	Prices = [3]float64{0.9, 1.5, 3.2}
)

// A Segment is one kind of user. Hints follow Hinted, and outcomes follow Uplift.
type Segment struct {
	Name           string
	PerSecond      int
	Base           float64
	Hinted, Uplift [3]float64
}

// A World is the lab's model of value, with two traps added. Large requests have better outcomes,
// and are both chosen and delivered less often, so comparing by label or by plan misleads.
type World struct {
	Rand             *rand.Rand
	Holdout, Explore float64
	Noise, Missing   float64
	SizeEffect       float64 // How much of the base outcome follows the request's size.
	// ExactHints makes what differs between a request's hints real value, instead of noise.
	ExactHints bool
	// Unpooled gives no peer hints.
	Unpooled bool
	// Delivery scales the chance that an attempt is served enhanced.
	Delivery float64
	// Users, if not zero, draws each request from this many users, of whom a few are very hot.
	Users  int
	Sticky float64 // The share of those users that is in the sticky holdout.

	seq       uint64
	estimates map[uplift.Cell]*ebbv1.Estimate
}

// NewWorld returns a world like the value-drift scenario's.
func NewWorld(seed uint64) *World {
	return &World{Rand: rand.New(rand.NewPCG(seed, 1)), Holdout: 0.05, Explore: 0.02, Noise: 3.5, Missing: 0.1, Delivery: 1, seq: seed << 32}
}

// Drift returns the value-drift scenario's segments at a time, at 1,100 requests a second.
func Drift(t time.Duration) []Segment {
	ramp := func(over float64) float64 { return min(max((t.Seconds()-30)/over, 0), 1) }
	return []Segment{
		{"fans", 385, 18, [3]float64{0.5, 2.8, 3}, [3]float64{0.5, 2.8 - 4.6*ramp(2), 3 - 4.4*ramp(2)}},
		{"general", 440, 7, [3]float64{0.9, 1, 1.6}, [3]float64{0.9, 1, 1.6}},
		{"lurkers", 275, 3, [3]float64{0, 0.2, 0.2}, [3]float64{3.2 * ramp(30), 0.2, 0.2 + 3.1*ramp(30)}},
	}
}

// Follow makes later requests choose their plan by these estimates.
func (w *World) Follow(estimates *ebbv1.Estimates) {
	w.estimates = map[uplift.Cell]*ebbv1.Estimate{}
	for _, e := range estimates.Estimates {
		w.estimates[uplift.Cell{Segment: e.Segment, Plan: e.Plan}] = e
	}
}

// A Request is one record with the truth behind it.
type Request struct {
	uplift.Record
	Gain    float64 // The true value that was delivered.
	Surplus float64 // That, less the plan's price.
	Chosen  string  // The plan that was wanted, before holdout and exploration.
}

func lognormal(r *rand.Rand, sigma float64) float64 {
	return math.Exp(sigma*r.NormFloat64() - sigma*sigma/2)
}

// user returns a user, that user's fixed factor, and whether the user is in the sticky holdout.
func (w *World) user() (id uint64, factor float64, sticky bool) {
	if w.Users == 0 {
		return w.Rand.Uint64(), lognormal(w.Rand, 0.6), false
	}
	// The hottest 1% of users make 22% of the requests.
	id = w.seq>>32<<24 + uint64(float64(w.Users)*math.Pow(w.Rand.Float64(), 3))
	own := rand.New(rand.NewPCG(id, id))
	return id, lognormal(own, 0.6), own.Float64() < w.Sticky
}

// Request makes up one request. Its record is the first of its assignment, with or without an outcome.
func (w *World) Request(s *Segment) Request {
	w.seq++
	user, factor, sticky := w.user()
	size := lognormal(w.Rand, 0.45)
	var own, hints, peers [3]float64
	var level, shared token.Leveler
	for i := range hints {
		own[i] = factor * lognormal(w.Rand, 0.45)
		hints[i] = s.Hinted[i] * own[i]
		if level.Add(hints[i]); hints[i] > 0 {
			shared.Add(own[i])
		}
	}
	plan, best := -1, 0.0
	for i := range hints {
		if peers[i] = hints[i]; !w.Unpooled && shared.Count() > 1 {
			peers[i] = s.Hinted[i] * shared.Level()
		}
		value := (hints[i] + peers[i]) / 2
		if e := w.estimates[uplift.Cell{Segment: s.Name, Plan: Plans[i]}]; e != nil {
			value = e.A*hints[i] + e.C*peers[i] + e.B
		}
		if surplus := value - Prices[i]*size; surplus > best {
			plan, best = i, surplus
		}
	}
	var r Request
	r.Assignment = token.Assignment{ID: token.ID{Seq: w.seq}, User: user, Segment: s.Name, Sticky: sticky, SampleRate: 1, Level: level.Level()}
	if !sticky {
		if plan >= 0 {
			r.Probability, r.Chosen = 1-w.Holdout, Plans[plan]
		} else {
			r.Probability, plan = w.Explore, w.Rand.IntN(len(Plans))
		}
		r.Plan, r.Hint, r.Shift = Plans[plan], hints[plan], peers[plan]-hints[plan]
		r.Treated = w.Rand.Float64() < r.Probability
		if r.Delivered = r.Treated && w.Rand.Float64() < w.Delivery/(1+size*size/4); r.Delivered {
			if r.Gain = s.Uplift[plan] * factor; w.ExactHints {
				r.Gain = s.Uplift[plan] * own[plan]
			}
			r.Surplus = r.Gain - Prices[plan]*size
		}
	}
	r.First, r.HasOutcome = true, w.Rand.Float64() >= w.Missing
	if r.HasOutcome {
		r.Outcome = s.Base*factor*(1+w.SizeEffect*(size-1)) + r.Gain + w.Noise*w.Rand.NormFloat64()
	}
	return r
}

// An Estimator is what [World.Run] drives.
type Estimator interface {
	Observe(now time.Duration, r *uplift.Record)
	Estimates() *ebbv1.Estimates
}

// Run closes the loop: each second, requests are chosen by the estimates so far. Each assignment is
// noticed at once, and its outcome comes 1 to 6 seconds later. watch sees every request.
func (w *World) Run(e Estimator, length time.Duration, segments func(time.Duration) []Segment, watch func(time.Duration, *Request)) {
	var due [7][]uplift.Record
	for second := range int(length / time.Second) {
		now := time.Duration(second) * time.Second
		for i := range due[second%len(due)] {
			e.Observe(now, &due[second%len(due)][i])
		}
		due[second%len(due)] = due[second%len(due)][:0]
		if second%2 == 0 {
			w.Follow(e.Estimates())
		}
		for _, s := range segments(now) {
			for range s.PerSecond {
				r := w.Request(&s)
				r.Issued = int64(second)
				watch(now, &r)
				e.Observe(now, &uplift.Record{Assignment: r.Assignment, First: true})
				if r.First = false; r.HasOutcome {
					at := (second + 1 + w.Rand.IntN(6)) % len(due)
					due[at] = append(due[at], r.Record)
				}
			}
		}
	}
}
