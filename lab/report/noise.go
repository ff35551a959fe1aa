package report

import "fmt"

// InterleavedGate is one gate of an interleaved run. A mean is the geometric mean of on over off in two adjacent slices.
type InterleavedGate struct {
	Gate   int    `json:"gate"`
	Means  int    `json:"means"`
	Median Number `json:"median"`
	// Interval is the median's, at 90%.
	Interval [2]Number `json:"interval"`
	// FarOver and FarUnder count the means beyond 1.25 times the median, and Skewed says that too many are over.
	FarOver  int    `json:"far_over"`
	FarUnder int    `json:"far_under"`
	Skewed   bool   `json:"skewed"`
	Status   Status `json:"status"`
}

// String gives the gate's ratio of on to off.
func (g InterleavedGate) String() string {
	text := fmt.Sprintf("gate %d is at %s over %s", g.Gate, showInterval(g.Median, g.Interval), plural(2*g.Means, "slice"))
	if g.Skewed {
		text += fmt.Sprintf(", with %d means far over that and %d far under", g.FarOver, g.FarUnder)
	}
	return text
}

// InterleavedFailures sets the failures of an interleaved run's on seconds beside those of its off seconds.
type InterleavedFailures struct {
	On  int `json:"on"`
	Off int `json:"off"`
	// Of the Couples of adjacent slices, MoreOn had more failures with extra work on, and MoreOff fewer.
	Couples int `json:"couples"`
	MoreOn  int `json:"more_on"`
	MoreOff int `json:"more_off"`
	// Chance is that of as many MoreOn if extra work made no difference. Worse says that it is at most 2%.
	Chance Number `json:"p"`
	Worse  bool   `json:"worse"`
}

// String gives the counts and the test.
func (f *InterleavedFailures) String() string {
	finding := "no more on than off"
	if f.Worse {
		finding = "MORE on than off"
	}
	return fmt.Sprintf("%s in on seconds and %s in off seconds; of %s of slices, %d had more on and %d more off (p = %.3f): %s",
		Count(f.On), Count(f.Off), plural(f.Couples, "couple"), f.MoreOn, f.MoreOff, float64(f.Chance), finding)
}

func showInterval(n Number, interval [2]Number) string {
	return fmt.Sprintf("%s [%s, %s]", Show("%.3f", n), Show("%.3f", interval[0]), Show("%.3f", interval[1]))
}

// Noise sets a real run's slow requests beside those that its machines cause by themselves.
type Noise struct {
	// An excess is the requests over the limit, beyond 1%, in each pair's worst window, summed over
	// the pairs. The controls' is counted with the halves swapped.
	Excess         Number `json:"excess"`
	ControlsExcess Number `json:"controls_excess"`
	// These two are of as many pairs as both the run and its null run have.
	NullExcess       Number `json:"null_excess"`
	ExcessBesideNull Number `json:"excess_beside_null"`

	// Conditions are weighed only if latency does not hold. If all are met, that is put
	// down to the machine: the verdict stands, but the harvest counts.
	Conditions       []Condition `json:"conditions,omitempty"`
	PutDownToMachine bool        `json:"put_down_to_machine"`
	// Waived says that the harm repeats, but so does the null run's.
	Waived bool `json:"waived"`
}

// Condition is one thing that must be true to put latency down to the machine.
type Condition struct {
	Name string `json:"name"`
	Met  bool   `json:"met"`
	Why  string `json:"why"`
}

// String gives the excesses.
func (n *Noise) String() string {
	text := fmt.Sprintf("the worst windows have %s slow requests too many, and the controls' %s", Show("%.0f", n.Excess), Show("%.0f", n.ControlsExcess))
	if n.NullExcess.Known() {
		text += fmt.Sprintf("; the null run's have %.0f, against %.0f in as many pairs here", n.NullExcess, n.ExcessBesideNull)
	}
	return text
}

// finding follows the verdict in a headline.
func (n *Noise) finding() string {
	switch {
	case n == nil || !n.PutDownToMachine:
		return ""
	case n.Waived:
		return " That is put down to the machine: no harm found above this noise."
	default:
		return " That is put down to the machine, so the harvest counts."
	}
}

// HarvestCounts reports whether the run keeps its harvest.
func (r *Report) HarvestCounts() bool {
	return r.Verdict != Fail || r.Noise != nil && r.Noise.PutDownToMachine
}
