// Package demo is a short tour of Ebb on real processes: one pair of
// lab runs, sized to the machine, with the treated half shown live.
package demo

import (
	"context"
	_ "embed"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/rig"
	"github.com/lanternfeed/ebb/lab/scenario"
)

//go:embed demo.yaml
var story []byte

// Run narrates the demo to w, and leaves its raw files and report in out.
func Run(ctx context.Context, w io.Writer, out string) (*report.Report, error) {
	s, err := scenario.Parse(story)
	if err != nil {
		return nil, err
	}
	shape, timed, err := rig.Fit()
	if err != nil {
		return nil, err
	}
	fleet, err := s.Size(shape, s.Seed)
	if err != nil {
		return nil, err
	}
	n := &narrator{w: w}
	n.introduce(fleet, timed)
	o := rig.Options{
		Scenario: s, Shape: shape, Timed: timed, Out: out, Pairs: 1, ExactPairs: true,
		Observer: rig.Observer{Second: n.second, Event: n.event},
	}
	rep, err := rig.Run(ctx, o)
	if err != nil {
		return nil, err
	}
	pairs, err := raw.Open(out)
	if err != nil {
		return nil, err
	}
	n.conclude(rep)
	n.weigh(rep, pairs[0], timed)
	return rep, nil
}

// narrator may be called from several goroutines.
type narrator struct {
	mu sync.Mutex
	w  io.Writer
}

func (n *narrator) say(format string, args ...any) {
	n.mu.Lock()
	defer n.mu.Unlock()
	fmt.Fprintf(n.w, format+"\n", args...)
}

const smallMachine = "This machine has few cores, so hosts wait out their work in place of burning it, and the latency figures mean little."

func (n *narrator) introduce(f *scenario.Fleet, timed bool) {
	replicas := len(f.Pool(scenario.Opportunistic))
	n.say("Lanternfeed is a made-up feed ranker. Ebb spends its spare CPU on better rankings, and gives it back at once.")
	n.say("Starting real processes: reserved hosts %d, reclaimable replicas %d, clients %d, and Ebb's controllers, relays and ledger.",
		len(f.Hosts)-replicas, replicas, f.Clients)
	if timed {
		n.say(smallMachine)
	}
	n.say("\n%s", f.Scenario.Story)
	n.say("\n time  replies  failed  p50 ms  p99 ms  enhanced (# heavy, = deep, @ both)")
}

func (n *narrator) second(s rig.Second) {
	const barWidth = 40
	if s.Arm == raw.Control {
		if s.At == time.Second {
			n.say("\nNow the same requests and faults with extra work off, to compare against (%v).", s.Of)
		} else if s.At%(10*time.Second) == 0 {
			n.say("%4.0fs  %7d  %6d  %6.1f  %6.1f", s.At.Seconds(), s.Requests, s.Failed, millis(s.P50), millis(s.P99))
		}
		return
	}
	replies := max(s.Requests, 1)
	var bar strings.Builder
	for i, plan := range scenario.ExtraPlans {
		bar.WriteString(strings.Repeat("#=@"[i:i+1], (s.Served[plan]*barWidth+replies/2)/replies))
	}
	n.say("%4.0fs  %7d  %6d  %6.1f  %6.1f  %3d%% %s",
		s.At.Seconds(), s.Requests, s.Failed, millis(s.P50), millis(s.P99), 100*s.Enhanced()/replies, &bar)
}

func millis(d time.Duration) float64 { return d.Seconds() * 1e3 }

func (n *narrator) event(arm raw.Arm, _ time.Duration, text string) {
	if arm == raw.Treated {
		n.say("       --- %s", text)
	}
}

func (n *narrator) conclude(r *report.Report) {
	n.say("\nWhat happened to each promise (%s):", r.Mode)
	for _, p := range report.Promises {
		n.say("  %-12s %-13s %s", p, r.Promises[p], r.Evidence[p])
	}
	n.say("\nClients left the reclaimed replicas in %s, and had them in full use %s after their return.",
		report.Show("%.1f ms", r.ShedMs), report.Show("%.1f s", r.RecoverS))
	n.say("After the warm-up, %s of replies were enhanced. The price is the median: %s against %s with extra work off.",
		report.Show("%.0f%%", 100*r.Coverage), report.Show("%.1f ms", r.Latency.Treated.P50Ms), report.Show("%.1f ms", r.Latency.Control.P50Ms))
}

// weigh says how far the latency verdict can be trusted.
func (n *narrator) weigh(r *report.Report, pair raw.Pair, timed bool) {
	n.say("\nOne short pair can show a failed request, a wrong ranking or a lost record. It cannot tell Ebb's delays from the machine's:")
	n.say("one host that is held up for a fraction of a second, in one half, is enough to break a window.")
	n.say("  With extra work:    the worst window had %s slow requests too many. %s", report.Show("%.0f", r.Noise.Excess), stolen(pair.Treated.Run.Stolen))
	n.say("  Without extra work: the worst window had %s, by the same test. %s", report.Show("%.0f", r.Noise.ControlsExcess), stolen(pair.Control.Run.Stolen))
	if timed {
		n.say(smallMachine)
	} else if r.Promises[report.Latency] != report.Hold {
		n.say("To settle latency, run `ebb lab run mass-reclaim --hosts %d --out DIR`, and the same with --null, which tests the machine alone.", r.Hosts)
	}
}

func stolen(s raw.Stolen) string {
	if s.Total == 0 {
		return "No CPU time was stolen from this machine."
	}
	return fmt.Sprintf("The hypervisor stole %.2f s of CPU, and at most %d ms from a core of the service in one second.", s.Total.Seconds(), s.Worst.Milliseconds())
}
