package capacity

// normalEquations holds the sums of products of a linear model's terms.
type normalEquations [][]float64

func newNormalEquations(terms int) normalEquations {
	e := make(normalEquations, terms)
	for i := range e {
		e[i] = make([]float64, terms)
	}
	return e
}

func (e normalEquations) add(terms []float64) {
	for i, x := range terms {
		addScaled(e[i], terms, x)
	}
}

// solve returns the coefficients, none negative, with the least squared error. moments holds the sums of each term times the outcome.
func (e normalEquations) solve(moments []float64) []float64 {
	x := make([]float64, len(e))
	for range sweeps {
		for i := len(e) - 1; i >= 0; i-- {
			if e[i][i] > 0 {
				x[i] = max(0, x[i]+(moments[i]-dot(e[i], x))/e[i][i])
			}
		}
	}
	return x
}

func dot(a, b []float64) (sum float64) {
	for i := range a {
		sum += a[i] * b[i]
	}
	return sum
}

func addScaled(to, x []float64, by float64) {
	for i := range to {
		to[i] += x[i] * by
	}
}
