package harm

import (
	"math"
	"slices"
)

// odds has a number for each size of effect of each exposure.
type odds [][len(sizes)]float64

func (all odds) scale(by float64) {
	for i := range all {
		for k := range sizes {
			all[i][k] *= by
		}
	}
}

// A forecast predicts a signal from its past, with no harm and under each hypothesis.
// It is only a model. A poor one costs power and tests, and never brings a wrong verdict.
type forecast interface {
	// restart begins with other hypotheses, under which the past is put down to the present exposures.
	restart(exposures []float64)
	// weigh multiplies each hypothesis's odds by how much better than no harm it explains an observation, and then adds that to the past.
	weigh(all odds, o observation, exposures []float64)
	// learn comes before weigh, and learns of the noise. effects has the expected effect of each exposure.
	learn(o observation, exposures, effects []float64)
	// noticeable is the effect that is as large as the noise of a slice, if harm accounts for present of the signal.
	noticeable(present float64) float64
	// rebase forgets the past before a symptom, which is no guide if harm has just begun.
	rebase()
	clone() forecast
}

// observation is a signal's level in one slice. noise is its error beside the usual one, and zero if there was none to read.
type observation struct {
	level, noise float64
	// paused says that the machines lost far more time than usual in it. That explains a rise in latency, and has a signal of its own.
	paused bool
}

// likelihood is Student's t with three degrees of freedom, but for a constant. The mean size of a miss is the root of spread.
func likelihood(miss, spread float64) float64 {
	d := 1 + miss*miss/(2.5*spread)
	return 1 / (d * d * math.Sqrt(spread))
}

// latencyForecast is linear, so all hypotheses share it. Each takes its own effect out of the past.
type latencyForecast struct {
	// since counts the slices that the means rest on, and learned those of them that the scale has learned from.
	seen, since, learned float64
	own                  series
	doses                []series
	// carry is how much of the last slice's surprise is expected in the next, and scale the usual miss.
	carry, scale float64
	// These are the sums that carry is fitted from.
	lagged, before float64
}

type series struct{ mean, recent, last float64 }

func (s series) expect(carry float64) float64 { return s.mean + carry*(s.last-s.mean) }

func (s *series) add(x, gain float64) {
	s.mean, s.recent, s.last = s.mean+gain*(x-s.mean), s.recent+max(gain, 0.4)*(x-s.recent), x
}

func (f *latencyForecast) restart(exposures []float64) {
	f.doses = nil
	for _, x := range exposures {
		f.doses = append(f.doses, series{x, x, x})
	}
}

func (f *latencyForecast) clone() forecast {
	c := *f
	c.doses = slices.Clone(f.doses)
	return &c
}

func (f *latencyForecast) rebase() {
	if f.learned >= 5*second { // Or a queue that keeps filling would come to pass for noise.
		f.scale *= rebasedScale
	}
	f.since, f.learned = 1, 0
	f.own.mean = f.own.recent
	for i := range f.doses {
		f.doses[i].mean = f.doses[i].recent
	}
}

func (f *latencyForecast) noticeable(float64) float64 { return f.scale }

func (f *latencyForecast) weigh(all odds, o observation, exposures []float64) {
	f.seen, f.since = f.seen+1, f.since+1
	surprise, spread, gain := o.level-f.own.expect(f.carry), f.scale*f.scale*o.noise*o.noise, max(latencyGain, 1/f.since)
	none := likelihood(surprise, spread)
	for i, x := range exposures {
		change := x - f.doses[i].expect(f.carry)
		f.doses[i].add(x, gain)
		if i >= len(all) || f.seen <= 3 {
			continue
		}
		for k, size := range sizes {
			if effect := size * change; all[i][k] > 0 {
				// An effect's size is known only to a fifth.
				all[i][k] *= temper(likelihood(surprise-effect, spread+effect*effect/25)/none, shapes[i%len(shapes)].trust)
			}
		}
	}
	f.own.add(o.level, gain)
}

// temper discounts evidence that the model is known to overrate.
func temper(ratio, trust float64) float64 {
	if trust == 1 {
		return ratio
	}
	return math.Exp(trust * math.Log(ratio))
}

func (f *latencyForecast) learn(o observation, exposures, effects []float64) {
	if f.seen == 0 {
		return
	}
	f.learned++
	now, was := o.level-f.own.mean, f.own.last-f.own.mean
	for i, effect := range effects {
		d := f.doses[i]
		now, was = now-effect*(exposures[i]-d.mean), was-effect*(d.last-d.mean)
	}
	miss := min(math.Abs(now-f.carry*was)/o.noise, 4*f.scale)
	f.scale = max(f.scale+max(1/20.0, 1/(f.seen+2))*(miss-f.scale), 0.01)
	const keep = 1 - 1/150.0
	now, was = clip(now, 8*f.scale), clip(was, 8*f.scale)
	f.lagged, f.before = keep*f.lagged+now*was, keep*f.before+was*was
	f.carry = min(max(f.lagged/(f.before+10*f.scale*f.scale), 0), 0.9)
}

// lossForecast follows what the machines would lose by themselves, under each hypothesis. That moves by ratios, and is
// never less than nothing. So a small loss beside much work clears that work, with no need of a coin.
type lossForecast struct {
	seen float64
	// none is the loss if there is no harm, and calm a slower mean of that.
	none, calm float64
	under      odds
}

func (f *lossForecast) restart(exposures []float64) {
	f.under = make(odds, len(exposures))
	for i, x := range exposures {
		for k, size := range sizes {
			f.under[i][k] = max(f.none-size*x, 0)
		}
	}
}

func (f *lossForecast) clone() forecast {
	c := *f
	c.under = slices.Clone(f.under)
	return &c
}

func (f *lossForecast) rebase() {}

func (f *lossForecast) learn(observation, []float64, []float64) {}

func (f *lossForecast) noticeable(present float64) float64 {
	return lossScale * (max(f.calm-present, 0) + lossFloor)
}

func (f *lossForecast) weigh(all odds, o observation, exposures []float64) {
	f.seen++
	level := math.Log(o.level + lossFloor)
	follow := func(own *float64, effect, gain float64) float64 {
		gain = max(gain, 1/f.seen)
		expected := *own + effect + lossFloor
		miss := level - math.Log(expected)
		*own = max(expected*math.Exp(gain*miss)-effect-lossFloor, 0)
		return likelihood(miss, lossScale*lossScale)
	}
	none := follow(&f.none, 0, lossGain)
	follow(&f.calm, 0, calmGain)
	for i, x := range exposures {
		for k, size := range sizes {
			if all[i][k] == 0 {
				continue
			}
			if fits := follow(&f.under[i][k], size*x, lossGain); f.seen > 2 {
				all[i][k] *= temper(fits/none, lossTrust)
			}
		}
	}
}
