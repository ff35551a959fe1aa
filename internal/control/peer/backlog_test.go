package peer

import (
	"context"
	"errors"
	"runtime"
	"testing"

	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// BenchmarkAGoroutineForEachOutcomeInAnOutage measures what stays in memory while the ledger does not answer.
func BenchmarkAGoroutineForEachOutcomeInAnOutage(b *testing.B) {
	const outcomes = 200_000
	for b.Loop() {
		var o outbox
		o.init()
		refused := make(chan error, outcomes)
		for range outcomes {
			go func() {
				refused <- o.record(context.Background(), &ebbv1.LedgerEntry{Token: string(make([]byte, 100))})
			}()
		}
		for range outcomes - MaxPending {
			if err := <-refused; !errors.Is(err, ErrBacklog) {
				b.Fatal(err)
			}
		}
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		b.ReportMetric(float64(stats.HeapAlloc+stats.StackInuse)/1e6, "live-MB")
		o.close(ErrClosed)
	}
}
