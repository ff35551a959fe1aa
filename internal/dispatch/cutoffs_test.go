package dispatch

import (
	"math"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/meter"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// If the second half of a window is quick, its p99 is the first half's p98.
func TestOnlyABusyCellsCutoffAllowsForAWindowThatEndsQuick(t *testing.T) {
	var times meter.Sketch
	for i := range 1000 {
		times.Add(scale(10*ms, -math.Log((float64(i)+0.5)/1000)))
	}
	report := &pb.EndpointReport{Baseline: times.Proto()}
	for busy, want := range map[float64]bool{0.4: false, 0.7: true} {
		cell := newCellTail(0, 0)
		for at := harmStep; at < 15*time.Second; at += harmStep {
			cell.learn(mono.Time(at), report, busy)
		}
		if p98 := times.Quantile(0.98); cell.cutoff < p98 != want {
			t.Errorf("on hosts that are %v busy, the cutoff is %v and p98 is %v", busy, cell.cutoff, p98)
		}
	}
}
