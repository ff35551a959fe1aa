package advice

import (
	"cmp"
	"iter"

	"github.com/lanternfeed/ebb/internal/control/market"
)

const (
	// A plan that has not run is taken to split its work in usualParts, on as many slots, as its first chances assume.
	usualParts = 4
	// More slots in a cell than mostWidth make a request no quicker.
	mostWidth = 8
)

// Curve is the demand that there would be if each cell had Width slots.
type Curve struct {
	market.Curve
	Width float64
}

// Widths yields those that curves should be drawn for, from the widest down, with how much quicker a request would be than now.
// A cell with few slots gains from one more twice over. It serves more requests, and each finishes sooner, since it
// waits less and more of its parts run at once. parts is how many calls a request makes, or 0 if that is not known.
func Widths(slotsInCell, parts float64) iter.Seq2[float64, float64] {
	parts = max(cmp.Or(parts, usualParts), 1)
	takes := func(slots float64) float64 { return 1/min(slots, parts) + 1/slots }
	present := min(max(cmp.Or(slotsInCell, usualParts), 1), mostWidth)
	return func(yield func(width, speedup float64) bool) {
		for _, width := range []float64{mostWidth, 3, 1} {
			if !yield(width, takes(present)/takes(width)) || present == mostWidth {
				return
			}
		}
	}
}
