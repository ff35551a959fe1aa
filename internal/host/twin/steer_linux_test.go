package twin

import (
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

func TestOnlyThreadsThatShareACoreAreStranded(t *testing.T) {
	on := func(core int) *thread { return &thread{status: status{core: core}} }
	var free unix.CPUSet
	for core := range 4 {
		free.Set(core)
	}
	copy := []*thread{on(0), on(1), on(1)}
	if got := stranded(copy, []*thread{on(0), on(0), on(3)}, &free); len(got) != 2 || got[0] != copy[0] || got[1] != copy[2] || free.Count() != 1 || !free.IsSet(2) {
		t.Errorf("%d are stranded, and %d cores are free", len(got), free.Count())
	}
}

func TestSteeringLeavesAThreadTheAffinityThatItChose(t *testing.T) {
	var all, chosen, after unix.CPUSet
	server := exec.CommandContext(t.Context(), "sleep", "100")
	if err := server.Start(); err != nil || unix.SchedGetaffinity(0, &all) != nil {
		t.Fatal(err)
	}
	pid := server.Process.Pid
	f, _ := newFamily(pid)
	defer f.close()
	for core := 0; chosen.Count() < min(all.Count(), 2); core++ {
		if !all.IsSet(core) {
			continue
		}
		if chosen.Set(core); unix.SchedSetaffinity(pid, &chosen) != nil {
			t.Fatal("it cannot be pinned")
		}
		f.readThreads(mono.Now())
		f.threads[0].core = core
		if steer(f.threads, f.threads, all); unix.SchedGetaffinity(pid, &after) != nil || after != chosen {
			t.Errorf("it chose %d cores, and has %d", chosen.Count(), after.Count())
		}
	}
}
