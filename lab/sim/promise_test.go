package sim

import (
	"regexp"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/lab/check"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/scenario"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// saidAndPaired runs a pair. It returns what the leader last said of the promise, and the checker's report.
func saidAndPaired(b *testing.B, s *scenario.Scenario, seed uint64) (said *pb.PromiseStatus, rep *report.Report) {
	o := Options{Scenario: s, Seed: seed, progress: &progress{whole: time.Hour}}
	var pair raw.Pair
	for arm, into := range map[raw.Arm]**raw.Recording{raw.Treated: &pair.Treated, raw.Control: &pair.Control} {
		w, err := newWorld(&o, 0, arm, nil)
		if err != nil {
			b.Fatal(err)
		}
		for _, n := range w.control.controllers {
			n.pushTo(n.loop, event{at: w.control.end.Add(-time.Second), do: func() {
				if c := n.controller; c.leader != nil && arm == raw.Treated {
					status, _ := c.leader.Status(c.now, "")
					said = status.GetPolicy().GetEndpoints()[0].GetPromise()
				}
			}})
		}
		if *into, err = w.simulate(b.Context()); err != nil {
			b.Fatal(err)
		}
	}
	rep, err := judgeAll(&check.Judge{}, []raw.Pair{pair})
	if err != nil {
		b.Fatal(err)
	}
	return said, rep
}

// BenchmarkThePromiseAgainstPairs counts the runs in which the leader's intervals hold the lab's paired figures. Run it with -benchtime 20x.
func BenchmarkThePromiseAgainstPairs(b *testing.B) {
	for _, c := range []struct{ name, seconds string }{
		{"steady", "180"}, {"steady", "1200"}, {"mass-reclaim", "180"},
		{"practice/busy-vms", "180"}, {"practice/work-draws-steal", "180"}, {"practice/work-draws-steal-slowly", "180"}, {"practice/work-draws-steal-slowly", "1200"},
	} {
		b.Run(c.name+"-"+c.seconds+"s", func(b *testing.B) {
			s, err := scenario.Load(c.name)
			if err != nil {
				b.Fatal(err)
			}
			// The leader leaves out no warm-up.
			longer := regexp.MustCompile(`duration_s: .*\nwarmup_s: .*`).ReplaceAllString(s.Source, "duration_s: "+c.seconds+"\nwarmup_s: 1")
			if s, err = scenario.Parse([]byte(longer)); err != nil {
				b.Fatal(err)
			}
			counts := map[string]float64{}
			count := func(what string, r *pb.Ratio, paired report.Number) {
				if r != nil {
					if counts[what+"-stated"]++; r.Low <= float64(paired) && float64(paired) <= r.High {
						counts[what+"-held"]++
					}
				}
			}
			for seed := s.Seed + 700; b.Loop(); seed++ {
				said, rep := saidAndPaired(b, s, seed)
				count("p99", said.GetP99(), rep.P99Ratio.Whole)
				count("median", said.GetMedian(), rep.P50Ratio)
				counts[said.GetStanding().String()]++
				b.Logf("seed %d: p99 %.3f and median %.3f; said %v", seed, rep.P99Ratio.Whole, rep.P50Ratio, said)
			}
			for what, n := range counts {
				b.ReportMetric(n, what)
			}
		})
	}
}
