// Command estimators races the shipped uplift estimator against rejected designs, in a closed loop
// on made-up traffic. It prints the surplus (true value less price) that each earns in a second.
// Arguments, if any, name the designs to run.
package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/lanternfeed/ebb/internal/value/uplift"
	"github.com/lanternfeed/ebb/internal/value/uplift/upliftest"
)

const (
	seeds  = 32
	length = 166 // seconds

	unpooled = "no peer hints"
)

type design struct {
	name string
	make func() upliftest.Estimator
}

var designs = []design{
	{"shipped", func() upliftest.Estimator { return uplift.New(false) }},
	{"shipped, missing is zero", func() upliftest.Estimator { return uplift.New(true) }},
	{"prior alone", func() upliftest.Estimator { return trusting{} }},
	{unpooled, func() upliftest.Estimator { return uplift.New(false) }},
	{unpooled + ", prior alone", func() upliftest.Estimator { return trusting{} }},
	{"no baseline curve", func() upliftest.Estimator { return blind{uplift.New(false)} }},
	{"curve instead of holdout", func() upliftest.Estimator { return uncontrolled{uplift.New(false)} }},
	{"half-life 15 s", func() upliftest.Estimator { return newDecaying(15 * time.Second) }},
	{"half-life 60 s", func() upliftest.Estimator { return newDecaying(time.Minute) }},
}

type result struct {
	surplus float64
	// Seconds from the start of the drift until fans get deep plans under 5% of the time, and until
	// lurkers get heavy ones over 50% of the time.
	stop, find int
}

func run(d design, seed uint64, segments func(time.Duration) []upliftest.Segment, adjust func(*upliftest.World)) (r result) {
	w := upliftest.NewWorld(seed)
	adjust(w)
	w.Unpooled = strings.HasPrefix(d.name, unpooled)
	var deepFans, heavyLurkers [length]int
	w.Run(d.make(), length*time.Second, segments, func(t time.Duration, q *upliftest.Request) {
		if t >= 30*time.Second {
			r.surplus += q.Surplus / (length - 30)
		}
		switch {
		case q.Chosen == "":
		case q.Segment == "fans" && q.Chosen != "heavy":
			deepFans[t/time.Second]++
		case q.Segment == "lurkers" && q.Chosen != "deep":
			heavyLurkers[t/time.Second]++
		}
	})
	r.stop = heldFrom(deepFans[30:], func(n int) bool { return n < 385/20 })
	r.find = heldFrom(heavyLurkers[30:], func(n int) bool { return n > 275/2 })
	return r
}

func race(d design, segments func(time.Duration) []upliftest.Segment, adjust func(*upliftest.World)) (surplus float64, stop, find []int) {
	var results [seeds]result
	var wg sync.WaitGroup
	for i := range results {
		wg.Go(func() { results[i] = run(d, uint64(i), segments, adjust) })
	}
	wg.Wait()
	for _, r := range results {
		surplus += r.surplus / seeds
		stop, find = append(stop, r.stop), append(find, r.find)
	}
	slices.Sort(stop)
	slices.Sort(find)
	return surplus, stop, find
}

func main() {
	steady := func(time.Duration) []upliftest.Segment { return upliftest.Drift(0) }
	drifted := func(time.Duration) []upliftest.Segment { return upliftest.Drift(time.Hour) }
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "design\thints right\thints exact\tsize confounds\tnoise 100\thints wrong, noise 20\tdrift\tharm stops, s (median, p90, worst)\tvalue found, s")
	for _, d := range designs {
		if len(os.Args) > 1 && !slices.Contains(os.Args[1:], d.name) {
			continue
		}
		right, _, _ := race(d, steady, func(*upliftest.World) {})
		confounded, _, _ := race(d, steady, func(w *upliftest.World) { w.SizeEffect = 0.5 })
		exact, _, _ := race(d, steady, func(w *upliftest.World) { w.ExactHints = true })
		faint, _, _ := race(d, steady, func(w *upliftest.World) { w.Noise = 100 })
		wrong, _, _ := race(d, drifted, func(w *upliftest.World) { w.Noise = 20 })
		drift, stop, find := race(d, upliftest.Drift, func(*upliftest.World) {})
		fmt.Fprintf(table, "%s\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%d, %d, %d\t%d, %d, %d\n", d.name, right, exact, confounded, faint, wrong, drift,
			stop[seeds/2], stop[seeds*9/10], stop[seeds-1], find[seeds/2], find[seeds*9/10], find[seeds-1])
	}
	table.Flush()
}

// heldFrom is the first second from which ok holds for 20 in a row.
func heldFrom(seconds []int, ok func(int) bool) int {
	held := 0
	for t, n := range seconds {
		if held++; !ok(n) {
			held = 0
		} else if held == 20 {
			return t - 19
		}
	}
	return len(seconds)
}
