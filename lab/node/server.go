package node

import (
	"log/slog"
	"os"

	"github.com/lanternfeed/ebb/internal/server"
	"github.com/lanternfeed/ebb/lab/fault/disk"
)

func (n *node) runServer() (err error) {
	cfg := server.Config{
		Controller: n.Role == Controller, Ledger: n.Role == Ledger, Relay: n.Role == Relay,
		Listen: n.listenOn(n.Addr), RelayListen: n.listenOn(n.Addr), Advertise: n.Addr,
		Controllers: n.Controllers, Ledgers: n.Ledgers, Transport: n.transport(n.Addr),
		DataDir: n.Dir, InitialConfig: n.Config, NoDetection: n.NoDetection, WallClock: n.clock.Now,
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
