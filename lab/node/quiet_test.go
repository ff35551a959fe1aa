package node

import (
	"fmt"
	"io"
	"os/exec"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"testing"
	"time"
)

var garbage []byte

// BenchmarkUnreadAfterACollection is the longest that an answer lies unread in each of a client's collections. With one P, the
// sweeper is always ready to run, so Go reads the network only every 10 ms until it is done. Run it on two cores or more.
func BenchmarkUnreadAfterACollection(b *testing.B) {
	for _, procs := range []int{1, 2} {
		b.Run(fmt.Sprintf("%d Ps", procs), func(b *testing.B) {
			defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(procs))
			defer debug.SetGCPercent(debug.SetGCPercent(100))
			defer ballast.Store(nil)
			collectAfter(clientsGarbage)
			echo := exec.Command("cat")
			to, _ := echo.StdinPipe()
			from, _ := echo.StdoutPipe()
			if err := echo.Start(); err != nil {
				b.Skip(err)
			}
			defer func() { _, _ = to.Close(), echo.Wait() }()
			var all time.Duration
			for b.Loop() {
				all += longestEcho(b, to, from)
			}
			b.ReportMetric(all.Seconds()*1e3/float64(b.N), "longest-ms")
		})
	}
}

// longestEcho makes garbage between echoes, until a while after the next collection.
func longestEcho(b *testing.B, to io.Writer, from io.Reader) (longest time.Duration) {
	cycles := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(cycles)
	for before, after := cycles[0].Value.Uint64(), 0; after < 1000; {
		for range 100 {
			garbage = make([]byte, 200)
		}
		message, sent := []byte{0}, time.Now()
		_, _ = to.Write(message)
		if _, err := io.ReadFull(from, message); err != nil {
			b.Fatal(err)
		}
		longest = max(longest, time.Since(sent))
		if metrics.Read(cycles); cycles[0].Value.Uint64() > before {
			after++
		}
	}
	return longest
}
