//go:build unix

package proc

import (
	"os"
	"syscall"

	"github.com/prometheus/procfs"
)

// Grandchild is a process that a child has started, and that the child may stop and continue too.
type Grandchild struct{ process *os.Process }

// FindGrandchild holds on to a process, so that no signal reaches a later one with its number.
func FindGrandchild(pid int) *Grandchild {
	process, _ := os.FindProcess(pid) // On Unix it does not fail.
	return &Grandchild{process}
}

// Freeze stops it, and reports false if it was stopped already or has gone.
func (g *Grandchild) Freeze() bool {
	p, err := procfs.NewProc(g.process.Pid)
	if err != nil {
		return false
	}
	stat, err := p.Stat()
	return err == nil && stat.State != "T" && g.process.Signal(syscall.SIGSTOP) == nil
}

// Thaw lets it run again.
func (g *Grandchild) Thaw() { _ = g.process.Signal(syscall.SIGCONT) }
