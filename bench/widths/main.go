// Widths runs the real chooser with no hints, and prints how often the intervals of `ebb value` hold the truth and how wide they are.
package main

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"text/tabwriter"

	"github.com/lanternfeed/ebb/internal/value/uplift/upliftest"
)

func main() {
	seeds := flag.Uint64("seeds", 400, "trials of each kind")
	requests := flag.Int("requests", 64_000, "requests in a trial")
	flag.Parse()
	spend := upliftest.Outcome{Mean: 1, Draw: func(r *rand.Rand, mean float64) float64 {
		return upliftest.Clicks(0).Draw(r, 0.02*mean) * upliftest.Skew(r.NormFloat64(), 0.8) / 0.02
	}}
	outcomes := []upliftest.Outcome{upliftest.Normal(), upliftest.Clicks(0.1), upliftest.Clicks(0.01), upliftest.Lognormal(1), spend, upliftest.Purchases(0.02)}
	services := upliftest.Services()
	verdicts := make([][]upliftest.Verdict, len(services))
	var running sync.WaitGroup
	for i, s := range services {
		verdicts[i] = make([]upliftest.Verdict, len(outcomes))
		running.Go(func() {
			for seed := range *seeds {
				replies := s.Serve(seed, *requests)
				for j, o := range outcomes {
					verdicts[i][j].Add(seed, replies, o, 0.1)
				}
			}
		})
	}
	running.Wait()
	w := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "Intervals that hold the truth (and a plain comparison's), their width over a plain comparison's, and the mean error in margins.")
	fmt.Fprint(w, "\tnormal\tclicks 10%\tclicks 1%\twatch time\tspend\tvery skewed spend")
	for i, s := range services {
		fmt.Fprint(w, "\n", s.Name)
		for _, v := range verdicts[i] {
			if v.Given == 0 {
				fmt.Fprint(w, "\ttoo little data")
				continue
			}
			fmt.Fprintf(w, "\t%.1f%% (%d%%), %.2f, %+.2f", 100*v.Coverage(), 100*v.PlainHeld/v.Given, v.Width(), v.Bias())
		}
	}
	fmt.Fprintln(w)
	_ = w.Flush()
}
