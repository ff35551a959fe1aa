package check

import (
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lanternfeed/ebb/internal/ops/chart"
	"github.com/lanternfeed/ebb/lab/report"
)

// inParallel calls do with each number below n, on every core.
func inParallel(n int, do func(i int)) {
	var next atomic.Int64
	var workers sync.WaitGroup
	for range min(n, runtime.GOMAXPROCS(0)) {
		workers.Go(func() {
			for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
				do(i)
			}
		})
	}
	workers.Wait()
}

// integer is a type of number with no NaN.
type integer interface{ ~int | ~int64 | ~uint32 }

// percentile is by nearest rank: the least value that at least that percentage
// of values do not exceed. It reorders values, and is zero if there are none.
func percentile[T integer](values []T, percent int) (found T) {
	rank := max(1, (len(values)*percent+99)/100) - 1
	for len(values) > 0 {
		found = guessRank(values, rank)
		below := 0
		for i, v := range values {
			values[i], values[below] = values[below], v
			below += oneIf(v < found)
		}
		if rank < below {
			values = values[:below]
			continue
		}
		values, rank = values[below:], rank-below
		equal := 0
		for i, v := range values {
			values[i], values[equal] = values[equal], v
			equal += oneIf(v == found)
		}
		if rank < equal {
			break
		}
		values, rank = values[equal:], rank-equal
	}
	return found
}

// guessRank picks one of the values that is likely to be near a rank.
func guessRank[T integer](values []T, rank int) T {
	var sample [31]T
	if len(values) < 16*len(sample) {
		return values[len(values)/2]
	}
	for i := range sample {
		sample[i] = values[i*(len(values)/len(sample))]
	}
	slices.Sort(sample[:])
	return sample[rank*len(sample)/len(values)]
}

// oneIf compiles to no branch, so a loop can count what the CPU cannot predict.
func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}

// ratio has no value when there is nothing to divide by.
func ratio(a, b float64) report.Number {
	if b == 0 {
		return chart.None()
	}
	return report.Number(a / b)
}

// worst with no numbers has no value.
var worst = report.Worst

// median has no value if any of the numbers has none.
func median(numbers []report.Number) report.Number {
	sorted := slices.Sorted(slices.Values(numbers))
	if len(sorted) == 0 || !sorted[0].Known() {
		return chart.None()
	}
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}

// interpolated is the q'th quantile of sorted values, linear between ranks.
func interpolated(sorted []float64, q float64) float64 {
	rank, part := math.Modf(q * float64(len(sorted)-1))
	low := sorted[int(rank)]
	return low + part*(sorted[min(int(rank)+1, len(sorted)-1)]-low)
}
