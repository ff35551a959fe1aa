package quorum

import (
	"os"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternfeed/ebb/internal/base/bubble"
)

type linklessDisk struct {
	vfs.FS
	refusal syscall.Errno
}

func (d linklessDisk) Link(oldname, newname string) error {
	return &os.LinkError{Op: "link", Old: oldname, New: newname, Err: d.refusal}
}

func TestDisksWithNoHardLinksAreCopiedAndMended(t *testing.T) {
	t.Parallel()
	for _, refusal := range []syscall.Errno{syscall.EPERM, syscall.EACCES, syscall.EOPNOTSUPP, syscall.ENOSYS, syscall.EMLINK, syscall.EXDEV} {
		linkless := func(cfg *Config) { cfg.FS = linklessDisk{cfg.FS, refusal} }
		bubble.Run(t, "an empty disk, with "+refusal.Error(), func(t *testing.T) {
			c := startCluster(t, 3, smallLog, linkless)
			c.writeBytes(c.ctx(), 256<<10)
			lost := c.except(c.leader())[0]
			kill(lost)
			lost.wipe()
			start(lost)
			c.eventually("all are sound", c.reportedWhole)
			c.verify()
		})
	}
	for name, machine := range map[string]func() StateMachine{
		"two damaged databases":          func() StateMachine { return new(list) },
		"two databases that do not load": func() StateMachine { return new(thoroughList) },
	} {
		bubble.Run(t, name, func(t *testing.T) {
			c := lastTwoCopies(t, new(lines), 4<<10, 22<<10)
			c.adjust = func(cfg *Config) { cfg.StateMachine, cfg.FS = machine(), linklessDisk{cfg.FS, syscall.EPERM} }
			start(c.hosts...)
			c.eventually("all are sound", c.reportedWhole)
			c.verify()
		})
	}
}
