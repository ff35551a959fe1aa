package gate

import (
	"os"
	"runtime"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// resizeEvery is how often a gate looks for a change to its quota, as the runtime does.
const resizeEvery = time.Second

func ownCPUs() float64 {
	return cpusGiven(os.DirFS("/"), os.Getenv("KUBERNETES_SERVICE_HOST") != "")
}

// usable is how many of so many Ps can run at once. GOMAXPROCS may be set above the cores that the process may run on.
func usable(procs int) int { return min(procs, max(runtime.NumCPU(), countOwnCores())) }

func (g *Gate) followQuota() {
	tick := time.NewTicker(resizeEvery)
	defer tick.Stop()
	for {
		select {
		case <-tick.C:
			procs := runtime.GOMAXPROCS(0)
			g.procs.Store(int64(procs))
			g.resize(usable(procs), ownCPUs())
		case <-g.closed:
			return
		}
	}
}

// resize gives the scheduler the cores that the process has now.
func (g *Gate) resize(procs int, cpus float64) {
	host, was := g.cfg.host(0, procs, cpus), 0
	g.step(func(now mono.Time) {
		was, g.given = g.sched.Cores(), cpus
		g.sched.Resize(now, host.Cores, host.KeepFree)
	})
	if host.Cores != was {
		g.cfg.Logger.Info("ebb gate: the number of cores has changed", "from", was, "to", host.Cores)
	}
}

func (g *Gate) cores() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.sched.Workers()
}
