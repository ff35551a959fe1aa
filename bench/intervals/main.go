// Intervals prints how often the 95% intervals of `ebb value` hold the truth, by kind of outcome and size.
package main

import (
	"fmt"
	"os"
	"sync"
	"text/tabwriter"

	"github.com/lanternfeed/ebb/internal/value/uplift/upliftest"
)

const seeds = 400

func main() {
	w := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "Of %d trials: intervals given, and the share of those that hold the truth.\n", seeds)
	fmt.Fprintln(w, "outcome\trequests\theld out\tno effect\ta quarter less\ta tenth left\ttwice\tsticky, a quarter less")
	for _, kind := range []struct {
		name    string
		outcome upliftest.Outcome
		holdout float64
		sizes   []int
	}{
		{"normal", upliftest.Normal(), 0.02, []int{1500, 20_000}},
		{"lognormal 1.5", upliftest.Lognormal(1.5), 0.02, []int{1500, 5000, 50_000}},
		{"lognormal 2.5", upliftest.Lognormal(2.5), 0.02, []int{1500, 50_000}},
		{"lognormal 3", upliftest.Lognormal(3), 0.02, []int{1500, 50_000}},
		{"purchases 2%", upliftest.Purchases(0.02), 0.02, []int{50_000}},
		{"windfalls 0.2%", upliftest.Windfalls(0.002), 0.02, []int{1500, 50_000}},
		{"clicks 2%", upliftest.Clicks(0.02), 0.02, []int{1500, 25_000, 50_000}},
		{"clicks 0.1%", upliftest.Clicks(0.001), 0.15, []int{5000, 120_000}},
	} {
		for _, n := range kind.sizes {
			trials := []upliftest.Trial{{Factor: 1}, {Factor: 0.75}, {Factor: 0.1}, {Factor: 2}, {Factor: 0.75, Sticky: true}}
			cells := make([]string, len(trials))
			var running sync.WaitGroup
			for i, t := range trials {
				t.Outcome, t.Requests, t.Holdout = kind.outcome, n, kind.holdout
				running.Go(func() {
					given, held := t.Repeat(seeds)
					cells[i] = fmt.Sprintf("%d, %.1f%%", given, 100*float64(held)/float64(max(given, 1)))
				})
			}
			running.Wait()
			fmt.Fprintf(w, "%s\t%d\t%.0f%%\t%s\t%s\t%s\t%s\t%s\n", kind.name, n, 100*kind.holdout, cells[0], cells[1], cells[2], cells[3], cells[4])
		}
	}
	_ = w.Flush()
}
