package gate

import (
	"fmt"
	"log/slog"
	"math"
	"os"
	"runtime"
	"strings"
	"testing"
	"testing/fstest"
	"testing/synctest"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/owncpu"
	"github.com/lanternfeed/ebb/internal/control/lease"
)

func TestOnlyTheProcesssOwnCoresAndThreadsAreCounted(t *testing.T) {
	after := func(s int) fstest.MapFS {
		file := func(format string, args ...any) *fstest.MapFile {
			return &fstest.MapFile{Data: fmt.Appendf(nil, format, args...)}
		}
		return fstest.MapFS{ // The last count of cpu10 is guest time, which is part of user time.
			"proc/stat":                  file("cpu  9 9 9 9 9 9 9 9\ncpu0 %d 0 0 0 0 0 0 0\ncpu10 %d 0 0 %d 0 0 0 %[3]d %[2]d\nintr 1\n", 100*s, 50*s, 25*s),
			"proc/self/task/7/schedstat": file("%d %d 3\n", 5e8*s, 25e7*s),
			"proc/self/task/7/stat":      file("7 (a) b) S%s 10 0\n", strings.Repeat(" 0", 35)),
		}
	}
	var m machine
	own := func(core int) bool { return core == 10 }
	if first := m.read(after(1), own, time.Second); len(first.Cores) > 0 {
		t.Errorf("the first reading is %+v", first)
	}
	if got, want := fmt.Sprint(m.read(after(3), own, 2*time.Second)), "{[{{2 0.5 0 0.5} 1}] 1 0.5}"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
	for name, root := range map[string]fstest.MapFS{"file": {}, "column": {"proc/stat": {Data: []byte("cpu10 1100 10 220 5070\n")}}} {
		if got := m.read(root, own, 0); len(got.Cores) > 0 {
			t.Errorf("with no such %s: %+v", name, got)
		}
	}
}

func TestThisKernelsCountsAreUnderstood(t *testing.T) {
	var m machine
	if m.read(os.DirFS("/"), ownCores(), 0); runtime.GOOS == "linux" && len(m.cores) == 0 {
		t.Error("no core was read")
	}
	for dir := range m.threads {
		if core := lastCore(os.DirFS("/"), dir); core >= 0 && !ownCores()(core) {
			t.Errorf("%s is said to have run on core %d", dir, core)
		}
	}
}

func TestAPodWithNoLimitHasTheCoresThatItRequests(t *testing.T) {
	for _, c := range []struct {
		file, text          string
		cores, forExtraWork int
	}{
		{"cpu.weight", "157", 4, 3}, {"cpu.weight", "303", 4, 3}, // by older and newer runtimes
		{"cpu.weight", "39", 1, 1}, {"cpu.weight", "100", 1, 1},
		{"cpu.weight", "20", 1, 0}, {"cpu.weight", "1", 64, 63},
		{"cpu/cpu.shares", "2560", 2, 1}, {"cpu/cpu.shares", "2", 64, 63},
	} {
		root := fstest.MapFS{"proc/self/cgroup": {Data: []byte("1:cpu:/pod/app\n0::/\n")}, "sys/fs/cgroup/" + c.file: {Data: []byte(c.text + "\n")}}
		if host := new(Config).host(0, 64, cpusGiven(root, true)); host.Cores != c.cores || host.Cores-host.KeepFree != c.forExtraWork {
			t.Errorf("%s %s: got %d cores, of which %d are kept free", c.file, c.text, host.Cores, host.KeepFree)
		}
		if !math.IsInf(cpusGiven(root, false), 1) {
			t.Errorf("%s %s is taken for a request outside Kubernetes", c.file, c.text)
		}
	}
}

func TestAPodThatRequestsUnderOneCPUDoesNoExtraWorkWhateverItsLimit(t *testing.T) {
	for _, c := range []struct {
		name, weight, limit string
		forExtraWork        int
	}{
		{"half a CPU, by an older runtime", "20", "400000", 0},
		{"a quarter, by a newer one", "35", "400000", 0},
		{"half a CPU, by a newer one, with a limit that rules out 1.5", "59", "100000", 0},
		{"one CPU", "100", "400000", 3},
		{"no request", "1", "400000", 3},
		{"all of 1.5 CPUs, which has the weight of a half", "59", "150000", 1},
	} {
		root := fstest.MapFS{
			"proc/self/cgroup":         {Data: []byte("0::/\n")},
			"sys/fs/cgroup/cpu.weight": {Data: []byte(c.weight + "\n")},
			"sys/fs/cgroup/cpu.max":    {Data: []byte(c.limit + " 100000\n")},
		}
		if host := new(Config).host(0, 64, cpusGiven(root, true)); host.Cores-host.KeepFree != c.forExtraWork {
			t.Errorf("%s: got %d cores, of which %d are kept free", c.name, host.Cores, host.KeepFree)
		}
	}
}

func TestAReplicaThatRequestsUnderOneCPUHasTheCoresOfItsLimit(t *testing.T) {
	root := fstest.MapFS{
		"proc/self/cgroup":         {Data: []byte("0::/\n")},
		"sys/fs/cgroup/cpu.weight": {Data: []byte("20\n")},
		"sys/fs/cgroup/cpu.max":    {Data: []byte("400000 100000\n")},
	}
	g, err := New(Config{Pool: "p", Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	_ = g.Close() // It would follow this machine's own quota.
	g.resize(64, cpusIn(root, true))
	expect := func(when string, cores, besideBaseline int) {
		t.Helper()
		g.step(g.sched.Advance)
		if got := g.cores(); got != cores || g.sched.Shared() != besideBaseline {
			t.Errorf("%s, it has %d cores, and %d beside baseline", when, got, g.sched.Shared())
		}
	}
	g.granted(lease.Grant{Expires: mono.Now().Add(time.Hour), Share: 1})
	expect("in a reserved pool", 1, 0)
	g.granted(lease.Grant{Expires: mono.Now().Add(time.Hour), Share: 1, Opportunistic: true})
	expect("as a replica", 4, 3)
	g.load.Begin(mono.Now())
	expect("during a baseline call", 1, 0)
	g.load.End(mono.Now())
	time.Sleep(time.Microsecond) // The scheduler reads the load only once its clock has moved.
	expect("after that call", 1, 0)
}

func BenchmarkReadMachine(b *testing.B) {
	var m machine
	for b.Loop() {
		m.read(os.DirFS("/"), ownCores(), owncpu.Used())
	}
}

// LXCFS numbers a container's cores from 0, and may list only as many as its quota.
func TestAContainersOwnViewOfItsCoresIsReadWhole(t *testing.T) {
	view := func(s, cores, idle int) fstest.MapFS {
		text := "cpu  9 9 9 9 9 9 9 9\n"
		for core := range cores {
			text += fmt.Sprintf("cpu%d %d 0 0 %d 0 0 0 %d\n", core, 60*s, 1000+idle*s, 20*s)
		}
		return fstest.MapFS{"proc/stat": {Data: []byte(text)}}
	}
	for name, own := range map[string]func(int) bool{
		"cores 8 to 11": func(core int) bool { return core >= 8 && core < 12 },
		"cores 2 to 5":  func(core int) bool { return core >= 2 && core < 6 },
		"a quota of 4":  func(core int) bool { return core < 64 },
	} {
		for _, idle := range []int{20, 0, -5} { // Its idle time can stand still, or go back.
			synctest.Test(t, func(t *testing.T) {
				var m machine
				m.read(view(1, 4, idle), own, 0)
				time.Sleep(time.Second)
				iv := m.read(view(2, 4, idle), own, 2400*time.Millisecond)
				if all, half := iv.Own(4), iv.Own(2); fmt.Sprintf("%.1f %.1f %.2f", all.All, all.Idle, all.StolenShare()) != "4.0 0.8 0.20" || half.StolenShare() < 0.2 {
					t.Errorf("%s, with idle time of %d: %+v, and %+v on two cores", name, idle, all, half)
				}
				if reset := m.read(view(0, 4, idle), own, 0); len(reset.Cores) > 0 {
					t.Errorf("%s: counts that were reset read as %+v", name, reset)
				}
				if resized := m.read(view(9, 2, idle), own, 0); len(resized.Cores) > 0 {
					t.Errorf("%s: counts that were dealt out anew read as %+v", name, resized)
				}
			})
		}
	}
}
