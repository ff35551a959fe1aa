package node

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"time"
)

// profile writes a CPU profile and an allocation profile of the run, less its
// last second so that they are finished before the process is killed.
func (n *node) profile() {
	for n.now() <= 0 {
		time.Sleep(10 * time.Millisecond)
	}
	var cpu, allocs bytes.Buffer
	if err := pprof.StartCPUProfile(&cpu); err != nil {
		slog.Error("profiling", "error", err)
		return
	}
	time.Sleep(n.fleet.Scenario.DurationS.Duration() - time.Second - n.now())
	pprof.StopCPUProfile()
	runtime.GC()                                   // The profile ends at the last collection.
	_ = pprof.Lookup("allocs").WriteTo(&allocs, 0) // A buffer takes any write.
	for suffix, profile := range map[string][]byte{".pprof": cpu.Bytes(), ".allocs": allocs.Bytes()} {
		if err := os.WriteFile(filepath.Join(n.ProfileDir, n.Name+suffix), profile, 0o644); err != nil {
			slog.Error("profiling", "error", err)
		}
	}
}
