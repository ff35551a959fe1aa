package node

import (
	"io/fs"
	"testing"
	"testing/fstest"
	"time"
)

func TestPausesShowAsStolenTimeTakenFromIdleTimeFirst(t *testing.T) {
	real := fstest.MapFS{"proc/self/comm": {Data: []byte("node")}}
	var stolen time.Duration
	kernel := &pausedKernel{FS: real, stolen: func() time.Duration { return stolen }}
	for _, step := range []struct {
		stolen      time.Duration
		real, shown string
	}{
		{0, "cpu  9 9 9 9 9 9 9 9\ncpu0 100 0 10 500 1 2 3 7 0 0\nintr 5\n", "cpu  9 9 9 9 9 9 9 9\ncpu0 100 0 10 500 1 2 3 7 0 0\nintr 5\n"},
		{205 * time.Millisecond, "cpu0 150 0 10 549 1 2 3 8 0 0\n", "cpu0 150 0 10 529 1 2 3 28 0 0\n"},
		// Others ran on the core while this process was stopped.
		{500 * time.Millisecond, "cpu0 240 0 10 559 1 2 3 8 0 0\n", "cpu0 220 0 10 529 1 2 3 58 0 0\n"},
	} {
		stolen, real[statPath] = step.stolen, &fstest.MapFile{Data: []byte(step.real)}
		if shown, err := fs.ReadFile(kernel, statPath); string(shown) != step.shown {
			t.Errorf("after %v: %q, %v", stolen, shown, err)
		}
	}
	if other, _ := fs.ReadFile(kernel, "proc/self/comm"); string(other) != "node" {
		t.Errorf("another file reads %q", other)
	}
}
