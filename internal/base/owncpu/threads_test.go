package owncpu

import (
	"testing"
	"time"
)

func TestAProcessNarrowsSlowlyAndWidensAtOnce(t *testing.T) {
	var w width
	for i, step := range []struct {
		use    float64
		lasts  time.Duration
		narrow bool
	}{
		{0.2, narrowAfter - sampleEvery, false}, {0.2, sampleEvery, true}, {0.6, time.Minute, true},
		{0.95, sampleEvery, false}, {1.2, time.Minute, false}, {0.5, narrowAfter, true},
	} {
		for range step.lasts / sampleEvery {
			w.observe(sampleEvery, time.Duration(step.use*float64(sampleEvery)))
		}
		if w.narrow != step.narrow {
			t.Fatalf("after step %d, narrow is %t", i, w.narrow)
		}
	}
}
