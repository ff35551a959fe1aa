package policy

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
)

// wideWorld has 16 plans on 4 pools and 4 caps, with too little of each, and 128 segments, of which some have a max_coverage.
func wideWorld(t testing.TB, limited int) *world {
	var text strings.Builder
	var gates []Gate
	text.WriteString("pools:\n")
	for i := range 4 {
		fmt.Fprintf(&text, "  p%d: {kind: opportunistic}\n", i)
		gates = append(gates, Gate{Pool: fmt.Sprint("p", i), Cores: 1 + i%2})
	}
	text.WriteString("caps: {c0: 100/s, c1: 150/s, c2: 200/s, c3: 250/s}\nsegments:\n  other: {max_coverage: 100%}\n")
	for i := range limited {
		fmt.Fprintf(&text, "  s%d: {max_coverage: 30%%}\n", i)
	}
	text.WriteString("plans:\n")
	for i := range 16 {
		fmt.Fprintf(&text, "  plan%d: {mode: live, stages: [{name: model, pool: p%d, cost: %dms, draws: {c%d: 1}}]}\n", i, i%4, 6+i%5, i/4)
	}
	w := newWorld(t, text.String())
	w.setGates(gates...)
	w.hints = map[string]map[string]float64{}
	for s := range 128 {
		hints := map[string]float64{}
		for _, p := range w.cfg.Plans {
			hints[p.Name] = 1 + w.random.Float64()
		}
		w.hints[fmt.Sprint("s", s)] = hints
	}
	w.segment = func() string { x := w.random.Float64(); return fmt.Sprint("s", int(128*x*x*x)) }
	return w
}

// BenchmarkPricing gives the leader's time for one step of a service. In the safe start, every plan has a toll.
func BenchmarkPricing(b *testing.B) {
	for name, start := range map[string]func() *world{
		"2 plans":              func() *world { return newWorld(b, twoLevers) },
		"16 plans":             func() *world { return wideWorld(b, 0) },
		"16 plans, bars":       func() *world { return wideWorld(b, 127) },
		"16 plans, safe start": func() *world { w := wideWorld(b, 0); w.clock = true; return w },
		"16 plans, one of 150": func() *world {
			w := wideWorld(b, 0)
			w.clock = true
			w.brain.SetPortion(Portion{Tokens: 1, Sample: 0.125, Of: map[Shared]float64{{Pool: "p0"}: 0.9, {Pool: "p1"}: 0.9, {Cap: "c0"}: 0.9}})
			return w
		},
	} {
		b.Run(name, func(b *testing.B) {
			var spent time.Duration
			var steps int
			for b.Loop() {
				w := start()
				w.run(4 * second)
				w.thought = 0
				w.run(6 * second)
				spent, steps = spent+w.thought, steps+int(6*second/step)
			}
			b.ReportMetric(millis(spent)/float64(steps), "ms/step")
			b.ReportMetric(0, "ns/op")
		})
	}
}

// Status and explanations are worked out between turns, at times that differ from run to run.
func TestStatusAndExplanationsChangeNoPrice(t *testing.T) {
	slowtest.Sweep(t)
	const text = twoLevers + "  trial: {uses: {spot: 5ms}, mode: dark}\n  idea: {uses: {spot: 7ms}, mode: shadow}\nsegments: {rich: {max_coverage: 30%}}\n"
	quiet, asked := newWorld(t, text), newWorld(t, text)
	for range 6 {
		quiet.run(second)
		asked.run(second)
		if !proto.Equal(quiet.out.Terms, asked.out.Terms) {
			t.Fatalf("the terms are\n%v\nand not\n%v", asked.out.Terms, quiet.out.Terms)
		}
		for _, p := range asked.brain.Status(asked.now).Plans {
			if _, err := asked.brain.Explain(asked.now, p.Name); err != nil {
				t.Fatal(err)
			}
		}
	}
}
