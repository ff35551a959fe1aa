//go:build linux

package main

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"gonum.org/v1/gonum/stat"
)

// spell is what happened in one. Latencies are in milliseconds, and the rest in seconds.
type spell struct {
	baseline, reply []float64
	calls           []timed
	inOrder, atHost []float64
	// phases has served jobs' times on the way in, in their handlers beyond their work, and on the way out.
	phases              [3][]float64
	used, spare, served float64
	failed              int
	reasons             map[string]int
	kernel
}

// timed is a baseline call.
type timed struct {
	host     string
	due, end time.Time
}

// inOrder gives each host's nth call its nth answer. Those latencies grow with the server's work, and not with the order in which it is done.
func inOrder(calls []timed) (latencies []float64) {
	ends := slices.Clone(calls)
	slices.SortFunc(calls, func(a, b timed) int { return cmp.Or(cmp.Compare(a.host, b.host), a.due.Compare(b.due)) })
	slices.SortFunc(ends, func(a, b timed) int { return cmp.Or(cmp.Compare(a.host, b.host), a.end.Compare(b.end)) })
	for i, call := range calls {
		latencies = append(latencies, ends[i].end.Sub(call.due).Seconds()*1e3)
	}
	return latencies
}

// kernel is how long baseline's threads ran and waited for a core, and how much of the hosts' cores was stolen.
type kernel struct{ ran, waited, stolen, throttles float64 }

func (k kernel) since(then kernel) kernel {
	return kernel{k.ran - then.ran, k.waited - then.waited, k.stolen - then.stolen, k.throttles - then.throttles}
}

// readKernel leaves out what it cannot read.
func (s *site) readKernel() (k kernel) {
	for _, pid := range s.pids {
		threads, _ := procfs.AllThreads(pid)
		sort.Sort(threads)
		for i, thread := range threads {
			times, _ := thread.Schedstat()
			if k.ran += float64(times.RunningNanoseconds) / 1e9; i != monitor {
				k.waited += float64(times.WaitingNanoseconds) / 1e9
			}
		}
	}
	k.throttles = s.places.throttles()
	proc, _ := procfs.NewDefaultFS()
	counts, _ := proc.Stat()
	for _, core := range s.Hosts {
		k.stolen += counts.CPU[int64(core)].Steal
	}
	return k
}

// monitor is the place of Go's monitor thread among a process's. No call waits when it does.
const monitor = 1

// tally is an arm's spells, in the order of their rounds.
type tally struct{ spells []spell }

// sum joins the spells of some rounds.
func (t *tally) sum(rounds []int) (all spell) {
	all.reasons = map[string]int{}
	for _, round := range rounds {
		s := t.spells[round]
		all.baseline, all.reply = append(all.baseline, s.baseline...), append(all.reply, s.reply...)
		all.inOrder, all.atHost = append(all.inOrder, s.inOrder...), append(all.atHost, s.atHost...)
		all.used, all.spare, all.served, all.failed = all.used+s.used, all.spare+s.spare, all.served+s.served, all.failed+s.failed
		all.kernel = kernel{all.ran + s.ran, all.waited + s.waited, all.stolen + s.stolen, all.throttles + s.throttles}
		for i := range s.phases {
			all.phases[i] = append(all.phases[i], s.phases[i]...)
		}
		for reason, n := range s.reasons {
			all.reasons[reason] += n
		}
	}
	return all
}

func quantile(values []float64, q float64) float64 {
	slices.Sort(values)
	return values[int(q*float64(len(values)-1))]
}

// ratio compares an arm's replies with the control's at p99. The range holds 90% of what resampling the rounds gives.
func (f *front) ratio(a arm, rounds []int) string {
	over := func(rounds []int) float64 {
		return quantile(f.tallies[a].sum(rounds).reply, 0.99) / quantile(f.tallies[control].sum(rounds).reply, 0.99)
	}
	r, drawn, ratios := rand.New(rand.NewPCG(1, 1)), make([]int, len(rounds)), make([]float64, 100)
	for i := range ratios {
		for j := range drawn {
			drawn[j] = rounds[r.IntN(len(rounds))]
		}
		ratios[i] = over(drawn)
	}
	return fmt.Sprintf("%.3f (%.2f-%.2f)", over(rounds), quantile(ratios, 0.05), quantile(ratios, 0.95))
}

// summary has the share of the spare CPU that reached replies, and then the arm with extra work against the control: p99,
// baseline's mean, its CPU time, and its threads' waits as a share of that. The figures at the host leave out the front end's delays.
func (f *front) summary() string {
	var rounds []int
	for round := range f.tallies[withExtra].spells {
		rounds = append(rounds, round)
	}
	var line strings.Builder
	with := f.tallies[withExtra].sum(rounds)
	fmt.Fprintf(&line, "share %.1f%%", 100*with.served/with.spare)
	if f.design != "gate" {
		fmt.Fprintf(&line, " busy %.0f%%", 100*with.ran/(with.used+with.spare))
	}
	stolenAlone := ""
	if f.Always {
		fmt.Fprintf(&line, " p99 %.1fms", quantile(with.reply, 0.99))
	} else {
		alone := f.tallies[control].sum(rounds)
		fmt.Fprintf(&line, " p99 %.1fms x%s mean x%.3f cpu x%.3f waits %.1f>%.1f%%", quantile(alone.reply, 0.99), f.ratio(withExtra, rounds),
			stat.Mean(with.baseline, nil)/stat.Mean(alone.baseline, nil), with.ran/alone.ran, 100*alone.waited/alone.ran, 100*with.waited/with.ran)
		fmt.Fprintf(&line, " at-host p99 x%.3f mean x%.3f", quantile(with.atHost, 0.99)/quantile(alone.atHost, 0.99), stat.Mean(with.atHost, nil)/stat.Mean(alone.atHost, nil))
		stolenAlone = fmt.Sprintf("%.1f>", 100*alone.stolen/(alone.used+alone.spare))
		if with.failed += alone.failed; f.place == "quota" {
			fmt.Fprintf(&line, " throttles %.0f>%.0f", alone.throttles, with.throttles)
		}
	}
	if len(f.tallies[gated].spells) > 0 {
		alone, through := f.tallies[control].sum(rounds), f.tallies[gated].sum(rounds)
		fmt.Fprintf(&line, " in-order %.1fms x%.3f gate-alone x%s cpu x%.3f", quantile(alone.inOrder, 0.99), quantile(with.inOrder, 0.99)/quantile(alone.inOrder, 0.99), f.ratio(gated, rounds), through.ran/alone.ran)
	}
	fmt.Fprintf(&line, " stolen %s%.1f%% failed %d", stolenAlone, 100*with.stolen/(with.used+with.spare), with.failed)
	for i, name := range []string{"in", "stalled", "out"} {
		if times := with.phases[i]; f.offer < 1 && len(times) > 0 {
			fmt.Fprintf(&line, " %s %.2f/%.2f/%.2fms", name, quantile(times, 0.5), quantile(times, 0.9), quantile(times, 0.99))
		}
	}
	for _, reason := range slices.Sorted(maps.Keys(with.reasons)) {
		if share := 100 * with.reasons[reason] / len(with.reply); share >= 3 {
			fmt.Fprintf(&line, " %s:%d", reason, share)
		}
	}
	return line.String()
}
