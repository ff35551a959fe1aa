// Guards simulates single pairs on several seeds, and prints one line for each, so that two builds' guards can be raced.
//
//	go run -C bench ./guards --seeds 101,102,103 practice/busy-vms practice/work-draws-steal
package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"

	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lab/sim"
)

type race struct {
	Scenarios []string      `arg:""`
	Seeds     []uint64      `default:"0" help:"Each is added to the scenario's own."`
	Hosts     int           `help:"How many hosts (default: the scenario's)."`
	RoundTrip time.Duration `help:"Added to every link."`
	Costs     string        `enum:"measured,0.5" default:"0.5" help:"What calls cost, as in ebb sim."`
	AtOnce    int           `default:"4" help:"How many pairs run at once."`
	Attempts  bool          `help:"Also print the share of each second's requests that attempted a plan and that were late, the main endings, and the cuts."`
}

func main() {
	command := kong.Parse(&race{})
	command.FatalIfErrorf(command.Run())
}

func (r *race) Run() error {
	var pairs errgroup.Group
	pairs.SetLimit(r.AtOnce)
	for _, name := range r.Scenarios {
		s, err := scenario.Load(name)
		if err != nil {
			return err
		}
		for _, seed := range r.Seeds {
			pairs.Go(func() error { return r.pair(s, seed) })
		}
	}
	return pairs.Wait()
}

func (r *race) pair(s *scenario.Scenario, seed uint64) (err error) {
	o := sim.Options{Scenario: s, Shape: scenario.Shape{Hosts: r.Hosts}, Seed: s.Seed + seed, Pairs: 1, ExactPairs: true, Costs: sim.Costs(r.Costs), RoundTrip: scenario.RoundTrip(r.RoundTrip)}
	if r.Attempts {
		if o.Out, err = os.MkdirTemp("", "guards"); err != nil {
			return err
		}
		defer os.RemoveAll(o.Out)
	}
	rep, err := sim.Run(context.Background(), o)
	if err != nil {
		return err
	}
	line := fmt.Sprintf("%s hosts=%d seed=+%d harvest=%.3f broken=%d failed=%d p99=%.3f worst=%.2f", s.Name, rep.Hosts, seed,
		rep.HarvestByPair[0], rep.Latency.BrokenS, rep.Failures.OnlyTreated, rep.P99Ratio.Whole, rep.P99Ratio.WorstWindow)
	if r.Attempts {
		pairs, err := raw.Open(o.Out)
		if err != nil {
			return err
		}
		more, err := attempts(s, pairs[0].Treated)
		if err != nil {
			return err
		}
		late, err := lateness(s, pairs[0])
		if err != nil {
			return err
		}
		line += more + late
		for _, g := range rep.Guards {
			line += fmt.Sprintf("\n  %d to %d s: %s, %s %s. %s", g.FromS, g.ToS, g.Name, g.Plan, g.Where, g.Evidence)
		}
	}
	fmt.Println(line)
	return nil
}

// attempts describes a treated half. Its start is the first second with nine tenths of the usual attempts, which are the median second's.
func attempts(s *scenario.Scenario, half *raw.Recording) (string, error) {
	requests, tried := make([]int, int(s.DurationS)), make([]int, int(s.DurationS))
	endings, counted := map[string]float64{}, 0.0
	err := half.Requests.Each(func(q *raw.Request) {
		second := min(int(q.Scheduled.Seconds()), len(requests)-1)
		if requests[second]++; q.Plan != scenario.Baseline {
			tried[second]++
		}
		if q.Scheduled >= s.WarmupS.Duration() {
			endings[q.Reason]++
			counted++
		}
	})
	for i, n := range requests {
		tried[i] = 100 * tried[i] / max(n, 1)
	}
	usual := slices.Sorted(slices.Values(tried))[len(tried)/2]
	var b strings.Builder
	fmt.Fprintf(&b, " start=%d", 1+slices.IndexFunc(tried, func(percent int) bool { return 10*percent >= 9*usual }))
	for _, name := range slices.Sorted(maps.Keys(endings)) {
		if share := endings[name] / counted; share >= 0.005 {
			fmt.Fprintf(&b, " %s:%.2f", name, share)
		}
	}
	fmt.Fprintf(&b, "\n  %v", tried)
	return b.String(), err
}

// lateness lists the percentage of each second's treated requests that took a tenth longer than the control's p99 in the 5 s around it.
func lateness(s *scenario.Scenario, pair raw.Pair) (string, error) {
	var halves [2][][]time.Duration
	for i, half := range []*raw.Recording{pair.Control, pair.Treated} {
		halves[i] = make([][]time.Duration, int(s.DurationS))
		err := half.Requests.Each(func(q *raw.Request) {
			second := min(int(q.Scheduled.Seconds()), len(halves[i])-1)
			halves[i][second] = append(halves[i][second], q.Latency)
		})
		if err != nil {
			return "", err
		}
	}
	late := make([]int, len(halves[1]))
	for second, times := range halves[1] {
		control := slices.Concat(halves[0][max(second-2, 0):min(second+3, len(late))]...)
		if slices.Sort(control); len(control) == 0 {
			continue
		}
		all, limit := len(times), control[len(control)*99/100]*11/10
		late[second] = 100 * len(slices.DeleteFunc(times, func(took time.Duration) bool { return took <= limit })) / max(all, 1)
	}
	return fmt.Sprintf("\n  %v", late), nil
}
