package sim

import (
	"fmt"
	"math"
	"os"
	"regexp"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/control/advice"
	"github.com/lanternfeed/ebb/lab/raw"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// withReplicas runs a fleet of which only so many replicas are left. It returns the true value that was delivered in an hour, and the last advice.
func withReplicas(t testing.TB, fleet string, seed uint64, replicas int) (perHour float64, said *pb.Advice, err error) {
	const warmup, duration, all = 25 * time.Second, 85 * time.Second, 5
	text := fmt.Sprintf("duration_s: %g\n%s\n", duration.Seconds(), fleet)
	if replicas < all {
		text += fmt.Sprintf("groups: {gone: {pool: opportunistic, count: %d}}\nevents: [{at_s: 0, kind: reclaim, target: [gone]}]", all-replicas)
	}
	o := Options{Scenario: parse(t, text), Seed: seed, progress: &progress{whole: duration}}
	w, err := newWorld(&o, 0, raw.Treated, nil)
	if err != nil {
		return 0, nil, err
	}
	for _, n := range w.control.controllers {
		n.pushTo(n.loop, event{at: w.control.end.Add(-time.Second), do: func() {
			if c := n.controller; c.leader != nil {
				status, _ := c.leader.Status(c.now, "")
				said = status.GetPolicy().GetAdvice()[0]
			}
		}})
	}
	run, err := w.simulate(t.Context())
	if err != nil {
		return 0, nil, err
	}
	err = run.Requests(func(r *raw.Request) {
		if r.Scheduled >= warmup {
			perHour += r.TrueValue / (duration - warmup).Hours()
		}
	})
	return perHour, said, err
}

// gains returns what one more replica was said to gain, and what it did, with each number of them under most.
func gains(t testing.TB, fleet string, seed uint64, most int) (advised, measured []float64) {
	values, said := make([]float64, most+1), make([]*pb.Advice, most+1)
	var runs errgroup.Group
	for n := range values {
		runs.Go(func() (err error) {
			values[n], said[n], err = withReplicas(t, fleet, seed, n)
			return err
		})
	}
	if err := runs.Wait(); err != nil {
		t.Fatal(err)
	}
	for n := range most {
		advised, measured = append(advised, advice.NextCore(said[n])), append(measured, values[n+1]-values[n])
	}
	return advised, measured
}

const onePlan = `traffic: {load: 0.4}
segments:
  all: {share: 1, users: 1, user_sigma: 1, deadline_ms: 100, outcome_base: 5, uplift: {heavy: 2, deep: 0, deep_heavy: 0}}`

func TestTheAdvisedGainFromAReplicaIsNearTheMeasuredOne(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	advised, measured := gains(t, onePlan, 7, 2)
	for n := range advised {
		if math.Abs(advised[n]/measured[n]-1) > 0.25 {
			t.Errorf("with %d replicas, one more is said to gain %.0f an hour, and gains %.0f", n, advised[n], measured[n])
		}
	}
}

// This is expected to fail: journal/replica-advice.md.
func TestTheAdvisedGainIsNearTheMeasuredOneWherePlansCompeteOnPoorHints(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	advised, measured := gains(t, "traffic: {load: 0.85, size_sigma: 0.7}\nvalue: {user_sigma: 0.9}", 201, 1)
	knownbug.Shows(t, advised[0] > 1.25*measured[0], fmt.Sprintf("the first replica is said to gain %.0f an hour, and gains %.0f", advised[0], measured[0]))
}

func TestALoneReplicaAddsValueOffPeak(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	if _, measured := gains(t, "traffic: {load: 0.4}", 7, 1); measured[0] <= 0 {
		t.Errorf("it gains %.0f an hour", measured[0])
	}
}

const inBatches = `traffic: {load: 0.85}
service: {batch: {max: 8, fixed_ms: 8, wait_ms: 0}, cost: {heavy: {upstream: 0, feature: 0, light: 0, heavy: 0.4}}}`

func TestTheSlotsOfAReplicaThatNeverWorkedAreNotTakenForCores(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	if advised, measured := gains(t, inBatches, 7, 1); advised[0] > 2*measured[0] {
		t.Errorf("the first replica is said to gain %.0f an hour, and gains %.0f", advised[0], measured[0])
	}
}

// BenchmarkAdvice prints the table in journal/replica-advice.md.
func BenchmarkAdvice(b *testing.B) {
	for _, fleet := range [][2]string{
		{"one plan", onePlan},
		{"peak", ""},
		{"load 0.7", "traffic: {load: 0.7}"},
		{"load 0.4", "traffic: {load: 0.4}"},
		{"uneven", "traffic: {load: 0.85, size_sigma: 0.7}\nvalue: {user_sigma: 0.9}"},
		{"batches", inBatches},
	} {
		b.Run(fleet[0], func(b *testing.B) { logGains(b, fleet[1], 4) })
	}
}

// BenchmarkAdviceElsewhere has fleets that the model was not built on.
func BenchmarkAdviceElsewhere(b *testing.B) {
	heading := regexp.MustCompile(`(?m)^(schema|name|story|seed|duration_s|warmup_s):.*\n`)
	for _, name := range []string{"held-hasty-segment", "held-light-features", "held-wide-sizes", "unseen-dear-baseline", "unseen-two-parts"} {
		b.Run(name, func(b *testing.B) {
			text, err := os.ReadFile("../../bench/scenarios/" + name + ".yaml")
			if err != nil {
				b.Fatal(err)
			}
			logGains(b, string(heading.ReplaceAll(text, nil)), 2)
		})
	}
}

func logGains(b *testing.B, fleet string, seeds float64) {
	const most = 5
	var meanAdvised, meanMeasured, ratios [most]float64
	for seed := range uint64(seeds) {
		advised, measured := gains(b, fleet, 201+seed, most)
		b.Logf("advised %.0f, measured %.0f", advised, measured)
		for n := range most {
			meanAdvised[n], meanMeasured[n] = meanAdvised[n]+advised[n]/seeds, meanMeasured[n]+measured[n]/seeds
			ratios[n] = meanAdvised[n] / meanMeasured[n]
		}
	}
	b.Logf("means: advised %.0f, measured %.0f, ratios %.2f", meanAdvised, meanMeasured, ratios)
}
