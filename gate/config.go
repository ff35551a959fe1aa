package gate

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"

	"google.golang.org/grpc"
	"google.golang.org/grpc/stats"

	"github.com/lanternfeed/ebb/internal/base/served"
	"github.com/lanternfeed/ebb/internal/control/directory"
	"github.com/lanternfeed/ebb/internal/host/sched"
	"github.com/lanternfeed/ebb/transport"
)

// maxCores is the most that a relay lets a gate announce.
const maxCores = directory.MaxCores

// Config describes one server to Ebb.
type Config struct {
	// Pool names this server's pool in Ebb's configuration. Required.
	Pool string
	// Shard is the shard that it holds, in a sharded pool.
	Shard string
	// Cell, if set, serves only clients of the same cell. The default is $EBB_CELL, and without that Ebb forms the cells.
	Cell string
	// Zone is where the server runs, such as us-east-1a. Extra work stays in its zone where it can. The default is $EBB_ZONE.
	Zone string
	// Version names the model that this server runs, for as long as the gate lives. The default is $EBB_MODEL_VERSION.
	// No reply mixes two versions from one pool, and value is recorded under the version that served.
	Version string

	// Listen is the address for extra work, which never shares baseline's. The
	// default is a free port on loopback.
	Listen string
	// Advertise is the address that relays dial, if it is not the one listened on.
	Advertise string
	// Relays are the addresses of Ebb's relays. With none, the gate admits no extra work.
	Relays    []string
	Transport transport.Config

	// Cores is how many cores the server has. The default is GOMAXPROCS,
	// up to the cores that the process may run on, or a
	// container's CPU quota rounded down if that is less, or the request of a pod that has
	// no quota or requests under 1 CPU. The default follows changes to those. By default a quota under
	// 1.5 CPUs leaves no room for extra work beside baseline. With Slots it only prices
	// the work: a server that is fully used counts as this many cores, by default 1.
	Cores int
	// Slots, if set, is the most calls that a server that cannot slice its work has at
	// once. Extra work then keeps its slot until its handler returns.
	Slots int
	// KeepFree is how many of the Slots are kept for baseline.
	KeepFree int

	// Interceptors, outermost first, apply to the gRPC calls of extra work. Those of your grpc.Server do
	// not, so give them here too, above all any that authenticate. Until you do, or set
	// NoInterceptors, the gate refuses every gRPC call. HTTP handlers bring their own middleware.
	Interceptors []grpc.UnaryServerInterceptor
	// NoInterceptors says that the gRPC handlers need none. EBB_NO_INTERCEPTORS=true says so too.
	NoInterceptors bool
	// StatsHandlers, such as OpenTelemetry's otelgrpc, observe the gRPC calls of extra work.
	StatsHandlers []stats.Handler

	// Standby keeps the gate unannounced until Ready, for a server that must warm up.
	Standby bool
	// Running, if set, reports whether the server does extra work of its own, such as a warm-up, or may
	// begin some before it next looks at Stats. `ebb stop --wait` waits until it does not. It must not block.
	Running func() bool
	// RunningAnyPlan is Running for work that is some plan's, though it is not known whose, such as
	// a call that an earlier process left. The stop of any one plan waits for it too.
	RunningAnyPlan func() bool
	// Beside is for `ebb twin` alone.
	Beside beside
	// Logger defaults to slog.Default.
	Logger *slog.Logger
}

func (c *Config) validate() error {
	switch {
	case c.Pool == "":
		return errors.New("gate: Pool is required")
	case max(len(c.Pool), len(c.Shard), len(c.Cell)) > directory.MaxName:
		return fmt.Errorf("gate: Pool, Shard and Cell must each be at most %d bytes long", directory.MaxName)
	case c.Advertise == "" && everyInterface(c.Listen):
		return fmt.Errorf("gate: Listen %s is every interface, so Advertise must say which address relays dial", c.Listen)
	case c.Cores < 0 || c.Cores > maxCores:
		return fmt.Errorf("gate: Cores is %d; it must be from 0 to %d", c.Cores, maxCores)
	case c.Slots < 0 || c.Slots > maxCores:
		return fmt.Errorf("gate: Slots is %d; it must be from 0 to %d", c.Slots, maxCores)
	case c.KeepFree < 0 || c.KeepFree > 0 && c.KeepFree >= c.Slots:
		return fmt.Errorf("gate: KeepFree is %d; it must be at least 0 and less than Slots (%d)", c.KeepFree, c.Slots)
	}
	if err := cmp.Or(served.Check(c.Version), directory.CheckZone(c.Zone)); err != nil {
		return fmt.Errorf("gate: %w", err)
	}
	if err := directory.CheckCell(c.Cell); err != nil {
		return fmt.Errorf("gate: Cell: %w", err)
	}
	return c.Transport.Load()
}

func everyInterface(addr string) bool {
	host, _, err := net.SplitHostPort(addr)
	return err == nil && (host == "" || net.ParseIP(host).IsUnspecified())
}

// surplus is the share of the gate's time that counts workers with no core of their own. It is negative if a worker has several.
func (c *Config) surplus(workers int) float64 {
	if c.Slots == 0 {
		return 0
	}
	return 1 - float64(cmp.Or(c.Cores, 1))/float64(workers)
}

// leastQuota is the smallest CPU quota that has room for a core of extra work and for baseline's bursts.
const leastQuota = 1.5

// host counts only whole CPUs of a quota, and keeps one of several free, since
// extra work that uses the quota up gets baseline throttled too. See size for a host that keeps none.
func (c *Config) host(seed uint64, procs int, quota float64) sched.Config {
	if c.Slots > 0 {
		return sched.Config{Cores: c.Slots, KeepFree: c.KeepFree, Unsliced: true, Seed: seed}
	}
	if c.Cores == 0 && quota < min(float64(procs), leastQuota) {
		return sched.Config{Cores: 1, KeepFree: 1, Seed: seed}
	}
	cores := cmp.Or(c.Cores, int(min(float64(procs), quota)))
	// Keeping none free harvests a fifth more on four cores, but leaves p99 no room: journal/every-core-of-a-host.md.
	return sched.Config{Cores: cores, KeepFree: min(cores-1, 1), Seed: seed}
}
