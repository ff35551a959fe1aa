package harmtest

// Quiet is the standard cell, on a machine that loses no time.
func Quiet(seconds int) World { return World{Seconds: seconds, Rate: 1500} }

// Busy is that cell on a VM that loses about 4% of its time in spells, as in the scenario busy-vms.
func Busy(seconds int, seed uint64) World {
	w := Quiet(seconds)
	w.Stolen = Spells(seed, 0.3, 5, [2]float64{0, 0}, [2]float64{0.3, 0.01}, [2]float64{0.6, 0.03}, [2]float64{0.9, 0.1}, [2]float64{1, 0.2})
	return w
}

// Starved is that cell on a VM that loses up to 70% of its time, as in stolen-fleet.
func Starved(seconds int, seed uint64) World {
	w := Quiet(seconds)
	w.Load = func(float64) float64 { return 0.7 }
	w.Stolen = Spells(seed, 0.5, 8, [2]float64{0, 0}, [2]float64{0.2, 0.02}, [2]float64{0.45, 0.1}, [2]float64{0.71, 0.3}, [2]float64{0.86, 0.5}, [2]float64{1, 0.7})
	return w
}

// DrawsSteal is that cell on a VM that loses 1% by itself, and 9% more for the work of the last lagS, as in work-draws-steal.
func DrawsSteal(seconds int, seed uint64, lagS float64) World {
	w := Quiet(seconds)
	w.Stolen, w.Harm = Spells(seed, 0, 5, [2]float64{0, 0}, [2]float64{1, 0.02}), Harm{Stolen: 0.09, LagS: lagS}
	return w
}

// With returns the world with some harm.
func (w World) With(h Harm) World {
	w.Harm = h
	return w
}

// At returns the world with another rate of requests.
func (w World) At(rate float64) World {
	w.Rate = rate
	return w
}
