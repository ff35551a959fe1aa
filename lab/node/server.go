package node

import (
	"log/slog"
	"os"
	"slices"

	"github.com/lanternfeed/ebb/internal/base/owncpu"
	"github.com/lanternfeed/ebb/internal/ops/server"
	"github.com/lanternfeed/ebb/lab/fault/disk"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/scenario"
)

func (n *node) runServer() (err error) {
	cfg := server.Config{
		Controller: n.Role == Controller, Ledger: n.Role == Ledger, Relay: n.Role == Relay,
		Listen: n.ListenOn(n.Addr), RelayListen: n.ListenOn(n.Addr), Advertise: n.Addr,
		Controllers: n.Controllers, Ledgers: n.Ledgers, Transport: n.transport(n.Addr, n.Zone), Zone: n.fleet.Zones[n.Zone].Name,
		DataDir: n.Dir, InitialConfig: n.Config, NoDetection: n.NoDetection, WallClock: n.clock.Now,
	}
	cfg.Transport.Cluster = n.Cluster
	if n.Role == Relay {
		replicas, self := n.replicasByGate(), slices.Index(n.Relays, n.Addr)
		cfg.OnGate = func(addr string, using bool) {
			if host, ok := replicas[addr]; ok {
				n.report(Report{GateChange: &raw.GateChange{Client: self, Host: host, Usable: using, At: n.now()}})
			}
		}
	}
	var faulty *disk.FS
	if n.FaultyDisks && n.Dir != "" {
		if faulty, err = disk.Open(n.Dir); err != nil {
			return err
		}
		cfg.FS = faulty
	}
	asked := n.follow(func(was, now *Condition) {
		if faulty != nil {
			applyToDisk(faulty, was, now)
		}
	})
	running, err := server.Start(cfg)
	if err != nil {
		return err
	}
	if !cfg.Controller && !cfg.Ledger {
		go owncpu.FitThreads(asked) // As `ebb server` does.
	}
	n.report(Report{Ready: true})
	return running.Wait(asked)
}

func applyToDisk(faulty *disk.FS, was, now *Condition) {
	faulty.SetSyncDelay(now.SyncDelay)
	faulty.SetFull(now.DiskFull)
	for _, dir := range now.Copies[len(was.Copies):] {
		if _, err := os.Stat(dir); err == nil {
			continue // An earlier process made it.
		}
		// A kill must not leave half a copy under the real name.
		partial := dir + ".partial"
		_ = os.RemoveAll(partial)
		err := faulty.CopyTo(partial)
		if err == nil {
			err = os.Rename(partial, dir)
		}
		if err != nil {
			slog.Error("copying the disk", "error", err) // The event that needs it will fail the run.
		}
	}
}

// replicasByGate gives each replica's index in the fleet, by its gate's address.
func (n *node) replicasByGate() map[string]int {
	replicas := map[string]int{}
	for _, host := range n.fleet.Pool(scenario.Opportunistic) {
		replicas[n.Hosts[host].Gate] = host
	}
	return replicas
}
