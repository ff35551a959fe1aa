package governor

// regression is a Kalman filter for the coefficients of a linear model. A vector that is too short ends in zeros.
type regression struct {
	mean       []float64
	covariance [][]float64
}

// reset forgets what is known of a term, or adds it if it is the next.
func (r *regression) reset(term int, mean, variance float64) {
	if term == len(r.mean) {
		r.mean, r.covariance = append(r.mean, 0), append(r.covariance, make([]float64, term))
		for i := range r.covariance {
			r.covariance[i] = append(r.covariance[i], 0)
		}
	}
	for i := range r.covariance {
		r.covariance[i][term], r.covariance[term][i] = 0, 0
	}
	r.mean[term], r.covariance[term][term] = mean, variance
}

// loosen lets a term have changed.
func (r *regression) loosen(term int, variance float64) { r.covariance[term][term] += variance }

// doubt makes the model's value for x less certain by a factor of variance, and with it all that depends on that.
func (r *regression) doubt(x []float64, factor float64) {
	r.correct(x, 0, r.between(x, x)/(1-factor))
}

// at returns the model's value for x, and how uncertain that is.
func (r *regression) at(x []float64) (mean, variance float64) {
	return dot(x, r.mean), max(r.between(x, x), 0)
}

// between is the covariance of the model's values for x and y.
func (r *regression) between(x, y []float64) (sum float64) {
	for i := range x {
		sum += x[i] * dot(y, r.covariance[i])
	}
	return sum
}

// correct takes an observation for x that missed the model's value, and the variance of such misses.
func (r *regression) correct(x []float64, miss, variance float64) {
	gain := make([]float64, len(r.mean))
	for i := range gain {
		gain[i] = dot(x, r.covariance[i])
	}
	for i := range gain {
		r.mean[i] += gain[i] * miss / variance
		for j := range gain {
			r.covariance[i][j] -= gain[i] * gain[j] / variance
		}
	}
}

func dot(short, long []float64) (sum float64) {
	for i, v := range short {
		sum += v * long[i]
	}
	return sum
}
