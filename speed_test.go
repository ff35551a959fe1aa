package ebb_test

import (
	"context"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternfeed/ebb"
)

// BenchmarkDo is what Do adds to the requests of a leased client. ns/call is the
// time as each caller sees it. The limit on tokens is lifted, so that each gets one.
func BenchmarkDo(b *testing.B) {
	c, _ := startClusterOf(b, clusterConfig+`
  trial: {uses: {model: 1ms}, mode: shadow, users: 100%}
measure: {max_tokens: 1000000k/s}
`)
	c.await("enhanced")
	run := func(name string, req ebb.Request) {
		baseline, plans := answer("base"), ebb.Plans[string]{req.Hints[0].Plan: answer("more")}
		b.Run(name, func(b *testing.B) {
			var allAttempts, allTokens atomic.Int64
			b.ReportAllocs()
			b.RunParallel(func(p *testing.PB) {
				var attempts, tokens int64
				for p.Next() {
					res, _ := ebb.Do(context.Background(), c.client, req, baseline, plans)
					attempts, tokens = attempts+int64(min(len(res.Plan), 1)), tokens+int64(min(len(res.Token), 1))
				}
				allAttempts.Add(attempts)
				allTokens.Add(tokens)
			})
			b.ReportMetric(float64(allAttempts.Load())/float64(b.N), "attempts/op")
			b.ReportMetric(float64(allTokens.Load())/float64(b.N), "tokens/op")
			b.ReportMetric(float64(b.Elapsed())*float64(runtime.GOMAXPROCS(0))/float64(b.N), "ns/call")
		})
	}
	// A shadow plan is weighed and priced like any other, and never attempted.
	run("no-attempt", ebb.Request{User: "someone", Deadline: time.Second, Hints: []ebb.Hint{{Plan: "trial", Value: 1}}})
	// A live plan is explored now and then, however worthless.
	run("explored", ebb.Request{User: "someone", Deadline: 3 * time.Millisecond, Size: 1e6, Hints: []ebb.Hint{{Plan: "better"}}})
}
