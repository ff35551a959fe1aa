package learner

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
)

// Weights are a sum of parts: a trend along each feature's bins, any shape in them, and whole
// patterns that were found elsewhere. These are the prior chances that a part matters at all.
const trendMatters, shapeMatters, patternMatters = 0.3, 0.15, 0.7

// A part that matters has about one of these sizes, as a share of the typical uplift, with these chances.
var (
	sizes       = [...]float64{0.05, 0.15, 0.4, 1.2, 5}
	sizeChances = [...]float64{0.25, 0.3, 0.3, 0.14, 0.01}
)

const (
	sweeps = 6
	// rarest is the least share of requests for which a bin gets a weight.
	rarest = 1e-4
)

// A direction is a set of weights, from the column first on.
type direction struct {
	first   int
	weights []float64
	// moves is the covariance of each column with those weights, and spread the precision that they get from a unit of evidence.
	moves  []float64
	spread float64
}

// A part is some directions that matter together, or not at all.
type part struct {
	matters    float64
	directions []direction
}

// A design is what is known of a plan's requests before their outcomes.
type design struct {
	covariance [][]float64
	parts      []part
}

// newDesign takes the shares of all requests in each column, which give bins their places along a trend.
func newDesign(p *pairs, everyone []float64) *design {
	shares := p.shares(len(everyone))
	d := &design{covariance: p.covariance(shares)}
	var shapes []part
	for first := 0; first < len(shares); first += perFeature {
		d.parts = append(d.parts, d.along(first, trend(everyone[first:][:perFeature]), trendMatters)...)
		shape := part{matters: shapeMatters}
		for i := first; i < first+perFeature; i++ {
			if shares[i] > rarest {
				shape.directions = append(shape.directions, direction{i, []float64{1}, d.covariance[i], shares[i]})
			}
		}
		shapes = append(shapes, shape)
	}
	d.parts = append(d.parts, shapes...)
	return d
}

// trend places a feature's bins as if it were normally distributed.
func trend(shares []float64) []float64 {
	places, present, below := make([]float64, len(shares)), 1-shares[0], 0.0
	for i := 1; i < len(shares); i++ {
		if shares[i] > rarest {
			places[i] = math.Sqrt2 * math.Erfinv((2*below+shares[i])/present-1)
		}
		below += shares[i]
	}
	return places
}

func (d *design) direction(first int, weights []float64) direction {
	moves := make([]float64, len(d.covariance))
	for i, w := range weights {
		if w != 0 {
			floats.AddScaled(moves, w, d.covariance[first+i])
		}
	}
	return direction{first, weights, moves, floats.Dot(weights, moves[first:][:len(weights)])}
}

// along returns the part that scales some weights, if they tell any requests apart.
func (d *design) along(first int, weights []float64, matters float64) []part {
	dir := d.direction(first, slices.Clone(weights))
	if !(dir.spread > 1e-9) {
		return nil
	}
	floats.Scale(1/math.Sqrt(dir.spread), dir.weights)
	floats.Scale(1/math.Sqrt(dir.spread), dir.moves)
	dir.spread = 1
	return []part{{matters, []direction{dir}}}
}

// fit returns the weights' posterior mean. It fits one part at a time to what the others leave unexplained.
func (d *design) fit(e evidence, patterns ...[]float64) []float64 {
	var parts []part
	for _, pattern := range patterns {
		parts = append(parts, d.along(0, pattern, patternMatters)...)
	}
	parts = append(parts, d.parts...)
	weights, unexplained := make([]float64, len(e.score)), slices.Clone(e.score)
	amounts := make([][perFeature]float64, len(parts))
	move := func(i int, sign float64) {
		for j, dir := range parts[i].directions {
			floats.AddScaled(weights[dir.first:][:len(dir.weights)], sign*amounts[i][j], dir.weights)
			floats.AddScaled(unexplained, -sign*amounts[i][j]*e.precision, dir.moves)
		}
	}
	for range sweeps {
		for i := range parts {
			move(i, -1)
			amounts[i] = parts[i].explain(unexplained, e.precision)
			move(i, 1)
		}
	}
	return weights
}

// explain returns the posterior mean of how far to go in each of the part's directions.
func (p *part) explain(score []float64, precision float64) (amounts [perFeature]float64) {
	var pulls [perFeature]float64
	for j, dir := range p.directions {
		pulls[j] = floats.Dot(dir.weights, score[dir.first:][:len(dir.weights)])
	}
	var logOdds [len(sizes) + 1]float64
	logOdds[len(sizes)] = math.Log(1 - p.matters)
	for k, size := range sizes {
		logOdds[k] = math.Log(p.matters * sizeChances[k])
		for j, dir := range p.directions {
			room := 1 + size*size*precision*dir.spread
			logOdds[k] += (size*size*pulls[j]*pulls[j]/room - math.Log(room)) / 2
		}
	}
	total := floats.LogSumExp(logOdds[:])
	for k, size := range sizes {
		chance := math.Exp(logOdds[k] - total)
		for j, dir := range p.directions {
			amounts[j] += chance * size * size * pulls[j] / (1 + size*size*precision*dir.spread)
		}
	}
	return amounts
}

// contradicts reports whether some evidence clearly shows under half of what the weights predict. They then do more harm than good.
func (d *design) contradicts(e evidence, weights []float64) bool {
	const sigmas = 2.5
	predicted := e.precision * d.direction(0, weights).spread
	return floats.Dot(weights, e.score) < predicted/2-sigmas*math.Sqrt(predicted)
}
