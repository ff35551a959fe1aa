// Package proc runs copies of the present program as child processes that are
// pinned to cores from their first instruction and cannot outlive their parent.
// It needs Linux.
package proc

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"time"
)

// Spec describes a child.
type Spec struct {
	Args, Env []string
	// Cores are the cores that it may run on.
	Cores []int
	// Log receives its standard error.
	Log *os.File
}

// Supervisor starts children. The kernel kills a child, even a stopped one, when
// the thread that started it ends, so all are started from one thread that lasts
// until Close or the parent's death.
type Supervisor struct{ starts chan func() }

// NewSupervisor returns a supervisor, which must be closed.
func NewSupervisor() *Supervisor {
	s := &Supervisor{starts: make(chan func())}
	go func() {
		runtime.LockOSThread() // Never unlocked: its affinity is not fit for other goroutines.
		for start := range s.starts {
			start()
		}
	}()
	return s
}

// Close lets go of the thread. Kill the children first, which also waits for them.
func (s *Supervisor) Close() { close(s.starts) }

// Process is a running or finished child.
type Process struct {
	// Input is its standard input.
	Input io.WriteCloser
	// Output is its standard output, which the caller must close.
	Output *Spool

	cmd  *exec.Cmd
	done chan struct{}
}

// Footprint is what a process has used and what it holds.
type Footprint struct {
	CPU      time.Duration
	RSSBytes uint64
	// Files counts its open files, which are its connections and a few more.
	Files int
}

// Start starts a child.
func (s *Supervisor) Start(spec Spec) (*Process, error) {
	output, err := newSpool()
	if err != nil {
		return nil, err
	}
	cmd := command(spec.Args)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), spec.Env...), output.file, spec.Log
	input, err := cmd.StdinPipe()
	if err == nil {
		result := make(chan error)
		s.starts <- func() { result <- startOn(cmd, spec.Cores) }
		err = <-result
	}
	if err != nil {
		output.Close()
		return nil, fmt.Errorf("start %v: %w", spec.Args, err)
	}
	p := &Process{Input: input, Output: output, cmd: cmd, done: make(chan struct{})}
	output.ended = p.done
	go func() {
		_ = cmd.Wait() // Exit reports how it ended.
		close(p.done)
	}()
	return p, nil
}

// Done is closed once the child has ended.
func (p *Process) Done() <-chan struct{} { return p.done }

// Exit says how the child ended. It is valid once Done is closed.
func (p *Process) Exit() string { return p.cmd.ProcessState.String() }

// Succeeded reports whether the child exited with status 0, once Done is closed.
func (p *Process) Succeeded() bool { return p.cmd.ProcessState.Success() }

// Kill ends the child with no warning, stopped or not, and waits for it.
func (p *Process) Kill() {
	_ = p.cmd.Process.Kill() // It may have ended already.
	<-p.done
}
