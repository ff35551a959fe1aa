package gate

import (
	"log/slog"
	"os"
	"runtime"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternfeed/ebb/internal/base/bubble"
)

// confine gives every thread the first so many of some cores, as a change of cpuset does.
func confine(t *testing.T, among *unix.CPUSet, cores int) {
	var set unix.CPUSet
	for core := 0; set.Count() < cores; core++ {
		if among.IsSet(core) {
			set.Set(core)
		}
	}
	for range 2 { // A thread may have started during the first pass.
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			t.Fatal(err)
		}
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			_ = unix.SchedSetaffinity(id, &set) // It may have ended.
		}
	}
}

func TestAGateFollowsItsCpusetDownAndUpThoughGOMAXPROCSIsSet(t *testing.T) {
	if countOwnCores() < 2 || ownCPUs().given < 2 {
		t.Skip("this process has under two cores")
	}
	bubble.Test(t, func(t *testing.T) {
		runtime.GOMAXPROCS(2)
		all := ownSet()
		confine(t, all, 1)
		g, err := New(Config{Pool: "p", Logger: slog.New(slog.DiscardHandler)})
		if err != nil {
			t.Fatal(err)
		}
		defer g.Close()
		for _, cores := range []int{1, 2, 1, 2} {
			confine(t, all, cores)
			time.Sleep(resizeEvery)
			if synctest.Wait(); g.Stats().Cores != cores {
				t.Errorf("it counts %d cores of %d", g.Stats().Cores, cores)
			}
		}
	})
}
