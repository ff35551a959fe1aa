package check

import (
	"cmp"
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

// percentile is by nearest rank: the least value that at least that percentage
// of values do not exceed. It reorders values, and is zero if there are none.
func percentile[T cmp.Ordered](values []T, percent int) (found T) {
	rank := max(1, (len(values)*percent+99)/100) - 1
	for len(values) > 0 {
		found = values[len(values)/2]
		below, above := 0, len(values)
		for i := 0; i < above; {
			switch v := values[i]; {
			case v < found:
				values[i], values[below] = values[below], v
				below++
				i++
			case v > found:
				above--
				values[i], values[above] = values[above], v
			default:
				i++
			}
		}
		switch {
		case rank < below:
			values = values[:below]
		case rank >= above:
			values, rank = values[above:], rank-above
		default:
			return found
		}
	}
	return found
}

// ratio has no value when there is nothing to divide by.
func ratio(a, b float64) report.Number {
	if b == 0 {
		return chart.None()
	}
	return report.Number(a / b)
}

// worst is the greatest of the numbers that have a value.
func worst(numbers ...report.Number) report.Number {
	most := chart.None()
	for _, n := range numbers {
		if n > most || !most.Known() {
			most = n
		}
	}
	return most
}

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
