package gate

import (
	"bufio"
	"fmt"
	"io/fs"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/lanternfeed/ebb/internal/base/owncpu"
	"github.com/lanternfeed/ebb/internal/host/pod"
)

// machine reads the kernel's counts of CPU time. Where the kernel does not say, they are all zero.
type machine struct {
	// The running totals at the last reading.
	cores   map[int]pod.Time
	threads map[string]threadTime
	process time.Duration
	at      time.Time
}

type threadTime struct{ ran, waited time.Duration }

// mostCores is the size of an affinity mask.
const mostCores = 1024

// read returns what has happened since the last call. own tells the cores that the process may run on, and process is its CPU time so far.
func (m *machine) read(root fs.FS, own func(core int) bool, process time.Duration) (iv pod.Interval) {
	before := *m
	*m = machine{readCores(root), readThreads(root), process, time.Now()}
	ours := map[int]float64{}
	for dir, now := range m.threads {
		if then := before.threads[dir]; now.ran > then.ran {
			ours[lastCore(root, dir)] += (now.ran - then.ran).Seconds()
			iv.Waited += (now.waited - then.waited).Seconds()
		}
	}
	iv.Process = (process - before.process).Seconds()
	view := m.isView(own)
	if view && len(m.cores) != len(before.cores) { // Its counts have been dealt out anew.
		return iv
	}
	for core, now := range m.cores {
		if then, known := before.cores[core]; known && (view || own(core)) {
			iv.Cores = append(iv.Cores, pod.Core{Time: now.Add(then, -1), Ours: ours[core]})
		}
	}
	if view {
		return iv.OfView(m.at.Sub(before.at).Seconds())
	}
	return iv
}

// isView reports whether the cores that were read are a container's own, as LXCFS shows them: numbered from 0, and
// perhaps only as many as its quota. A machine lists every core that the process may run on.
func (m *machine) isView(own func(core int) bool) bool {
	for core := range mostCores {
		if _, listed := m.cores[core]; own(core) && !listed {
			return true
		}
	}
	return false
}

func readCores(root fs.FS) map[int]pod.Time {
	const tick = 0.01
	f, err := root.Open("proc/stat")
	if err != nil {
		return nil
	}
	defer func() { _ = f.Close() }()
	cores := map[int]pod.Time{}
	for lines := bufio.NewScanner(f); lines.Scan() && strings.HasPrefix(lines.Text(), "cpu"); {
		name, counts, _ := strings.Cut(lines.Text()[len("cpu"):], " ")
		core, err := strconv.Atoi(name)
		if err != nil {
			continue
		}
		var user, nice, system, idle, iowait, irq, softirq, steal float64
		if _, err := fmt.Sscan(counts, &user, &nice, &system, &idle, &iowait, &irq, &softirq, &steal); err != nil {
			return nil
		}
		ticks := pod.Time{All: user + nice + system + idle + iowait + irq + softirq + steal, Idle: idle + iowait, Interrupts: irq + softirq, Stolen: steal}
		cores[core] = pod.Time{}.Add(ticks, tick)
	}
	return cores
}

// readThreads returns each thread's times, by its folder.
func readThreads(root fs.FS) map[string]threadTime {
	const tasks = "proc/self/task"
	entries, _ := fs.ReadDir(root, tasks)
	threads := make(map[string]threadTime, len(entries))
	for _, entry := range entries {
		var t threadTime
		dir := path.Join(tasks, entry.Name())
		if _, err := fmt.Sscan(owncpu.ReadFile(root, dir, "schedstat"), &t.ran, &t.waited); err == nil {
			threads[dir] = t
		}
	}
	return threads
}

// lastCore is the core on which a thread ran last, or -1.
func lastCore(root fs.FS, dir string) int {
	const afterName = 39 - 3 // See proc_pid_stat(5).
	stat := owncpu.ReadFile(root, dir, "stat")
	if fields := strings.Fields(stat[strings.LastIndexByte(stat, ')')+1:]); len(fields) > afterName {
		core, _ := strconv.Atoi(fields[afterName])
		return core
	}
	return -1
}
