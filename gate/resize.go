package gate

import (
	"cmp"
	"io/fs"
	"math"
	"os"
	"runtime"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/owncpu"
	"github.com/lanternfeed/ebb/internal/host/sched"
)

// resizeEvery is how often a gate looks for a change to its quota, as the runtime does.
const resizeEvery = time.Second

// cpus is what a process may use: given as in cpusGiven, and alone where it has no baseline to protect.
type cpus struct {
	given, alone float64
	// borrowed is set if they may be a neighbor's too, since the process was given none, or perhaps fewer.
	borrowed bool
}

func ownCPUs() cpus { return cpusIn(os.DirFS("/"), os.Getenv("KUBERNETES_SERVICE_HOST") != "") }

func cpusIn(root fs.FS, inKubernetes bool) cpus {
	given, quota := cpusGiven(root, inKubernetes), owncpu.Quota(root)
	has := cpus{given: given, alone: quota, borrowed: math.IsInf(given, 1) || inKubernetes && mayRequestLess(root, quota)}
	if math.IsInf(quota, 1) {
		has.alone = given
	}
	return has
}

// usable is how many of so many Ps can run at once. GOMAXPROCS may be set above the cores that the process may run on now.
func usable(procs int) int { return min(procs, cmp.Or(countOwnCores(), runtime.NumCPU())) }

func (g *Gate) followQuota() {
	tick := time.NewTicker(resizeEvery)
	defer tick.Stop()
	for watchesHeap := g.procs.Load() > 1; ; {
		select {
		case <-tick.C:
			procs := runtime.GOMAXPROCS(0)
			if g.procs.Store(int64(procs)); procs > 1 && !watchesHeap {
				watchesHeap = true
				g.loops.Go(g.watchHeap)
			}
			followCores(procs)
			g.resize(usable(procs), ownCPUs())
		case <-g.closed:
			return
		}
	}
}

// resize gives the scheduler the cores that the process has now.
func (g *Gate) resize(procs int, has cpus) {
	var was, is int
	g.step(func(now mono.Time) {
		was, g.size = g.sched.Cores(), g.cfg.size(procs, has)
		g.fitLocked(now)
		is = g.sched.Cores()
	})
	if is != was {
		g.cfg.Logger.Info("ebb gate: the number of cores has changed", "from", was, "to", is)
	}
}

// size is a host's cores beside baseline, and as a replica that serves none.
type size struct {
	cpus          cpus
	beside, alone sched.Config
}

func (c *Config) size(procs int, has cpus) size {
	return size{has, c.host(0, procs, has.given), c.host(0, procs, has.alone)}
}

// fitLocked gives the scheduler the size that applies now.
func (g *Gate) fitLocked(now mono.Time) {
	want := &g.size.beside
	if g.opportunistic && !g.sched.ServesBaseline() && g.load.InFlight() == 0 {
		want = &g.size.alone
	}
	if want.Cores != g.sched.Cores() || want.Cores-want.KeepFree != g.sched.Shared() {
		g.sched.Resize(now, want.Cores, want.KeepFree)
	}
}

func (g *Gate) cores() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.sched.Workers()
}
