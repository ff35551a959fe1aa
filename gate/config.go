package gate

import (
	"errors"
	"fmt"
	"log/slog"
	"runtime"

	"github.com/lanternfeed/ebb/internal/sched"
	"github.com/lanternfeed/ebb/transport"
)

// maxCores is far above any host, and below what the load counter can hold.
const maxCores = 10000

// Config describes one server to Ebb.
type Config struct {
	// Pool names this server's pool in Ebb's configuration. Required.
	Pool string
	// Shard is the shard that it holds, in a sharded pool.
	Shard string
	// Cell, if set, serves only clients of the same cell.
	Cell string

	// Listen is the address for extra work, which never shares baseline's. The
	// default is a free port on loopback.
	Listen string
	// Advertise is the address that clients dial, if it is not the one listened on.
	Advertise string
	// Relays are the addresses of Ebb's relays. With none, the gate admits no extra work.
	Relays    []string
	Transport transport.Config

	// Cores is how many cores the server has. The default is GOMAXPROCS, which
	// follows a container's CPU quota.
	Cores int
	// Slots, if set, is how many calls a server that cannot slice its work runs at
	// once. Extra work then keeps its slot until its handler returns.
	Slots int
	// KeepFree is how many of the Slots are kept for baseline.
	KeepFree int

	// Standby keeps the gate unannounced until Ready, for a server that must warm up.
	Standby bool
	// Logger defaults to slog.Default.
	Logger *slog.Logger
}

func (c *Config) validate() error {
	switch {
	case c.Pool == "":
		return errors.New("gate: Pool is required")
	case c.Cores < 0 || c.Cores > maxCores:
		return fmt.Errorf("gate: Cores is %d; it must be from 0 to %d", c.Cores, maxCores)
	case c.Slots < 0 || c.Slots > maxCores:
		return fmt.Errorf("gate: Slots is %d; it must be from 0 to %d", c.Slots, maxCores)
	case c.KeepFree < 0 || c.KeepFree > 0 && c.KeepFree >= c.Slots:
		return fmt.Errorf("gate: KeepFree is %d; it must be at least 0 and less than Slots (%d)", c.KeepFree, c.Slots)
	}
	return c.Transport.Validate()
}

// host keeps one of several cores free, so that baseline's threads and the
// network poller never wait for a slice to end.
func (c *Config) host(seed uint64) sched.Config {
	if c.Slots > 0 {
		return sched.Config{Cores: c.Slots, KeepFree: c.KeepFree, Unsliced: true, Seed: seed}
	}
	cores := c.Cores
	if cores == 0 {
		cores = runtime.GOMAXPROCS(0)
	}
	return sched.Config{Cores: cores, KeepFree: min(cores-1, 1), Seed: seed}
}
