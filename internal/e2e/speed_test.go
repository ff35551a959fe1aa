package e2e_test

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/lanternfeed/ebb"
)

// BenchmarkDo is what Do adds to the requests of a leased client. ns/call is the
// time as each caller sees it.
func BenchmarkDo(b *testing.B) {
	// At these rates the default limit leaves most replies without a token.
	for _, tokens := range []struct{ name, config string }{{"default", ""}, {"all-tokens", "measure: {max_tokens: 1000000k/s}"}} {
		b.Run(tokens.name, func(b *testing.B) {
			c, _ := startClusterOf(b, clusterConfig+"  trial: {uses: {model: 1ms}, mode: shadow, users: 100%}\n"+tokens.config, overloading)
			c.await("enhanced")
			time.Sleep(2 * time.Second) // for the lease to be phased in
			// A shadow plan is weighed and priced like any other, and never attempted.
			b.Run("no-attempt", func(b *testing.B) { timeDo(b, c.client, ebb.Hint{Plan: "trial", Value: 1}) })
			// A live plan is explored now and then, however worthless. Its cutoff has passed, so it is not attempted.
			b.Run("explored", func(b *testing.B) { timeDo(b, c.client, ebb.Hint{Plan: "better", Value: -1}) })
		})
	}
}

func timeDo(b *testing.B, c *ebb.Client, hint ebb.Hint) {
	var (
		mu       sync.Mutex
		shares   = map[string]float64{}
		baseline = answer("base")
		plans    = ebb.Plans[string]{hint.Plan: answer("more")}
	)
	b.ReportAllocs()
	b.RunParallel(func(p *testing.PB) {
		req := ebb.Request{User: "someone", Hints: []ebb.Hint{hint}}
		var attempts, tokens, skipped float64 // A trial or a ceiling skips the end of a decision.
		for i := 0; p.Next(); i++ {
			if i%1024 == 0 { // Baselines that took no time would leave no cutoff, and so little to decide.
				req.Start = time.Now().Add(-200 * time.Millisecond)
			}
			res, _ := ebb.Do(context.Background(), c, req, baseline, plans)
			if res.Plan != "" {
				attempts++
			} else if res.Reason != "shadow" && res.Reason != "low_value" {
				skipped++
			}
			tokens += float64(min(len(res.Token), 1))
		}
		mu.Lock()
		defer mu.Unlock()
		shares["attempts/op"] += attempts
		shares["tokens/op"] += tokens
		shares["skipped/op"] += skipped
	})
	for unit, n := range shares {
		b.ReportMetric(n/float64(b.N), unit)
	}
	b.ReportMetric(float64(b.Elapsed())*float64(runtime.GOMAXPROCS(0))/float64(b.N), "ns/call")
}
