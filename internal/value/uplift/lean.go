package uplift

// One caller makes all the hints, so how far a plan's own hint deserves trust over the
// peer hint is much the same in every cell. Alone, a cell takes minutes to learn that.
// So each cell's lean is taken to be a common one, with a variance of commonLean, plus ownLean of its own.
const commonLean, ownLean = 0.5, 0.05

// leanEvidence is what records say of a lean, with no prior in it: a precision, and that times the estimate.
type leanEvidence struct{ precision, weighted float64 }

// sharesLean is false for a cell whose hints are missing or wrong, where a lean means something else.
func (r *reading) sharesLean() bool { return r.hintsHold > 0.5 && r.cov[2][2] > 0 }

// leanEvidence divides the cell's own prior out of its reading.
func (r *reading) leanEvidence() leanEvidence {
	precision := 1/r.cov[2][2] - 1/openLean
	if !r.sharesLean() || !(precision > 0) {
		return leanEvidence{}
	}
	return leanEvidence{precision, r.mean[2] / r.cov[2][2]}
}

// ofCommon is what a cell's evidence says of the common lean.
func (e leanEvidence) ofCommon() leanEvidence {
	k := 1 / (1 + e.precision*ownLean)
	return leanEvidence{e.precision * k, e.weighted * k}
}

// shareLean moves each reading's lean by what the other cells have shown.
func shareLean(readings []reading) {
	all := leanEvidence{precision: 1 / commonLean}
	for i := range readings {
		e := readings[i].leanEvidence().ofCommon()
		all = leanEvidence{all.precision + e.precision, all.weighted + e.weighted}
	}
	for i := range readings {
		r := &readings[i]
		if !r.sharesLean() {
			continue
		}
		own := r.leanEvidence()
		others := all.precision - own.ofCommon().precision
		prior, precision := (all.weighted-own.ofCommon().weighted)/others, 1/(1/others+ownLean)
		lean := (prior*precision + own.weighted) / (precision + own.precision)
		r.mean[2] = min(max(lean, min(r.mean[2], -1)), max(r.mean[2], 1))
	}
}
