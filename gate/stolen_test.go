package gate

import (
	"os"
	"runtime"
	"testing"
	"testing/fstest"
)

func TestStolenTimeIsAShareOfTheWholeMachine(t *testing.T) {
	read := func(stat string) ticks { return readTicks(fstest.MapFS{"proc/stat": {Data: []byte(stat)}}) }
	before := read("cpu  1000 10 200 5000 30 0 60 40 500 0\ncpu0 1 1 1 1 1 1 1 1 1 1\n")
	for name, c := range map[string]struct {
		before, after ticks
		want          float64
	}{
		"guest time is part of user time": {before, read("cpu  1100 10 220 5070 30 0 66 44 550 0\n"), 0.02},
		"the first reading":               {ticks{}, before, 0},
		"no time has passed":              {before, before, 0},
		"the count went back":             {before, read("cpu  1100 10 220 5070 30 0 66 4 550 0\n"), 0},
		"no such column":                  {before, read("cpu  1100 10 220 5070\n"), 0},
		"no such file":                    {before, readTicks(fstest.MapFS{}), 0},
	} {
		if got := c.after.stolenSince(c.before); got != c.want {
			t.Errorf("%s: %v, want %v", name, got, c.want)
		}
	}
	if runtime.GOOS == "linux" && readTicks(os.DirFS("/")).all == 0 {
		t.Error("this kernel's /proc/stat was not understood")
	}
}

func BenchmarkReadTicks(b *testing.B) {
	for b.Loop() {
		readTicks(os.DirFS("/"))
	}
}
