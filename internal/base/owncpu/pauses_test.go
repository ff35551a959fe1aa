package owncpu

import (
	"fmt"
	"testing"
	"testing/fstest"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

func TestOnlyAMachineThatLosesTimeAndMeetsNoQuotaExplainsAStall(t *testing.T) {
	for name, c := range map[string]struct {
		stolen, throttled int // in each second
		want              bool
	}{
		"a calm machine":                   {0, 0, false},
		"one that loses 4%":                {4, 0, true},
		"one that loses 4%, under a quota": {4, 1, false},
	} {
		var p Pauses
		var got bool
		for second := 1; second <= 3; second++ {
			// What was lost and throttled before the first reading counts for nothing.
			stat := fmt.Sprintf("cpu  9 9 9 9 9 9 9 9\ncpu0 %d 0 0 0 0 0 0 %d 0 0\nintr 1\n", (100-c.stolen)*second, 5000+c.stolen*second)
			got = p.Explain(fstest.MapFS{
				"proc/stat":                  {Data: []byte(stat)},
				"proc/self/cgroup":           {Data: []byte("0::/pod\n")},
				"sys/fs/cgroup/pod/cpu.stat": {Data: fmt.Appendf(nil, "nr_periods 9\nnr_throttled %d\n", 70+c.throttled*second)},
			}, mono.Time(0).Add(time.Duration(second)*time.Second))
		}
		if got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
