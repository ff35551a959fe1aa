package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"runtime/pprof"
	"time"
)

// profile writes a CPU profile of the run, less its last second so that it is
// finished before the process is killed.
func (n *node) profile() {
	for n.now() <= 0 {
		time.Sleep(10 * time.Millisecond)
	}
	file, err := os.Create(filepath.Join(n.ProfileDir, n.Name+".pprof"))
	if err == nil {
		defer file.Close()
		err = pprof.StartCPUProfile(file)
	}
	if err != nil {
		slog.Error("profiling", "error", err)
		return
	}
	time.Sleep(n.fleet.Scenario.DurationS.Duration() - time.Second - n.now())
	pprof.StopCPUProfile()
}
