package harmtest

import (
	"math"
	"math/rand/v2"

	"github.com/lanternfeed/ebb/internal/harm"
)

const (
	// Time moves in ticks while the machine may be paused.
	tick, ticksPerSlice = slice / 200, 200
	// A machine runs for meanRun between pauses, as in the practice scenarios.
	meanRun, pauseSigma = 0.04, 1.2
)

// half is the machine with extra work, or without.
type half struct {
	// ran is for how long it had run at the start of each tick. free is when each host is, by that clock.
	ran, free []float64
	// owed is what is left of the present pause.
	owed float64
	// times has the requests' in each slice.
	times [][]float64
}

// pauses returns the length of those that begin in each tick of a slice.
func pauses(dice *rand.Rand, share float64) []float64 {
	if share == 0 {
		return nil
	}
	lengths := make([]float64, ticksPerSlice)
	for at := dice.ExpFloat64() * meanRun; at < slice; at += dice.ExpFloat64() * meanRun {
		lengths[int(at/tick)%ticksPerSlice] += meanRun * share * math.Exp(pauseSigma*dice.NormFloat64()-pauseSigma*pauseSigma/2)
	}
	return lengths
}

// pause adds a slice, and returns the share of it that is lost.
func (h *half) pause(own, added []float64) (share float64) {
	if h.ran == nil {
		h.ran = []float64{0}
	}
	for i := range ticksPerSlice {
		if own != nil {
			h.owed += own[i]
		}
		if added != nil {
			h.owed += added[i]
		}
		lost := min(h.owed, tick)
		h.owed, share = h.owed-lost, share+lost/slice
		h.ran = append(h.ran, h.ran[len(h.ran)-1]+tick-lost)
	}
	return share
}

// serve returns how long a request takes.
func (h *half) serve(host int, at, cost float64) float64 {
	i := int(at / tick)
	h.free[host] = max(h.free[host], h.ran[i]) + cost
	end := i
	for {
		left := h.free[host] - h.ran[end]
		if skip := int(left / tick); skip > 0 && end+skip < len(h.ran) {
			end += skip
		} else {
			return min(float64(end-i)*tick+left, timeout)
		}
	}
}

// counter makes a harm.Endpoint, with 32 bins to an octave from 2^-12 s.
type counter struct {
	bins                    [12 * 32]float64
	failed, sizes, logSizes float64
}

func (c *counter) add(took, size float64) {
	if c.sizes += size; size != 1 {
		c.logSizes += math.Log(size)
	}
	if took >= timeout {
		c.failed++
		return
	}
	c.bins[max(int(math.Float64bits(took)>>47)-(1023-12)*32, 0)]++
}

func (c *counter) endpoint(name string) harm.Endpoint {
	e := harm.Endpoint{Name: name, Failed: c.failed, Sizes: c.sizes, LogSizes: c.logSizes}
	for i, n := range c.bins {
		if n > 0 {
			e.Times = append(e.Times, harm.Bin{Seconds: math.Float64frombits(uint64(i+(1023-12)*32)<<47 | 1<<46), Count: n})
		}
	}
	return e
}
