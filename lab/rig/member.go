package rig

import (
	"encoding/gob"
	"fmt"
	"os"
	"reflect"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/lanternfeed/ebb/lab/node"
	"github.com/lanternfeed/ebb/lab/rig/proc"
)

// member is a seat on this machine, and whichever process fills it. Events may
// overlap, so it counts what is keeping it frozen and what is keeping it dead.
type member struct {
	*seat
	cluster *cluster
	log     *os.File

	mu           sync.Mutex
	life         *life // nil while no process exists
	frozen, dead int
	condition    node.Condition
}

// life is one process of a member.
type life struct {
	*proc.Process
	ready chan struct{}
	// conditions holds the latest one that has not been written yet. A frozen
	// process reads nothing, so only its own goroutine may wait for it.
	conditions chan node.Condition
	// mayEnd is set once its end would be no surprise.
	mayEnd atomic.Bool
	// copy is the process that a twin has started, if any. pausedCopy is set while the lab, and not the twin, has it stopped.
	copy       atomic.Pointer[proc.Grandchild]
	pausedCopy *proc.Grandchild
}

// freeze and thaw are called under the member's lock.
func (l *life) freeze() {
	l.Freeze()
	if c := l.copy.Load(); c != nil && l.pausedCopy == nil && c.Freeze() {
		l.pausedCopy = c
	}
}

func (l *life) thaw() {
	if l.pausedCopy != nil {
		l.pausedCopy.Thaw()
	}
	l.pausedCopy = nil
	l.Thaw()
}

func (m *member) startLocked() error {
	p, err := m.cluster.supervisor.Start(proc.Spec{
		Args: node.Args(m.Name), Env: []string{"GOMAXPROCS=" + strconv.Itoa(m.procs)}, Cores: m.cores, Log: m.log,
	})
	if err != nil {
		return err
	}
	l := &life{Process: p, ready: make(chan struct{}), conditions: make(chan node.Condition, 1)}
	m.life = l
	l.conditions <- m.condition
	m.cluster.readers.Go(func() { m.write(l) })
	m.cluster.readers.Go(func() { m.read(l) })
	if m.frozen > 0 {
		l.freeze()
	}
	return nil
}

// write ends with the process. read reports an early end.
func (m *member) write(l *life) {
	spec, input := m.Spec, gob.NewEncoder(l.Input)
	spec.Setup = m.cluster.setup
	for err := input.Encode(&spec); err == nil; {
		select {
		case c := <-l.conditions:
			err = input.Encode(&c)
		case <-l.Done():
			return
		}
	}
}

func (m *member) read(l *life) {
	defer l.Output.Close()
	// A kill may cut the last report short, so any error is the end.
	for reports := gob.NewDecoder(l.Output); ; {
		var r node.Report
		if reports.Decode(&r) != nil {
			break
		}
		switch {
		case r.Ready:
			close(l.ready)
		case r.CopyPID != 0:
			l.copy.Store(proc.FindGrandchild(r.CopyPID))
		default:
			m.cluster.recorder.take(&r, l.Process)
		}
	}
	<-l.Done()
	finishes := m.Role == node.Generator || m.Role == node.Clients
	if !l.mayEnd.Load() && (!finishes || !l.Succeeded()) {
		m.cluster.fail(fmt.Errorf("%s ended unexpectedly (%s):\n%s", m.Name, l.Exit(), logTail(m.log.Name())))
	}
}

func logTail(path string) []byte {
	const most = 3000
	text, _ := os.ReadFile(path)
	return text[max(0, len(text)-most):]
}

// current returns the member's process, or nil.
func (m *member) current() *life {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.life
}

// tell passes a condition on if it is new. It never waits for the process.
func (m *member) tell(c node.Condition) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if reflect.DeepEqual(c, m.condition) {
		return
	}
	if m.condition = c; m.life == nil {
		return
	}
	if c.Leave && m.Role != node.Clients {
		m.life.mayEnd.Store(true)
	}
	select {
	case <-m.life.conditions:
	default:
	}
	m.life.conditions <- c
}

func (m *member) freeze() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.frozen++; m.life != nil {
		m.life.freeze()
	}
}

func (m *member) thaw() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.frozen--; m.frozen == 0 && m.dead == 0 && m.life != nil {
		m.life.thaw()
	}
}

// die ends the process until revive. A silent death leaves it frozen, so that its
// connections stay open and nothing answers.
func (m *member) die(silent bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.dead++; !silent {
		m.killLocked()
	} else if m.life != nil {
		m.life.freeze()
	}
}

// revive starts a new process, unless something else still keeps the member dead.
func (m *member) revive() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.dead--; m.dead > 0 {
		return nil
	}
	m.killLocked()
	return m.startLocked()
}

// kill ends the frozen process that a silent death has left.
func (m *member) kill() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.killLocked()
}

func (m *member) killLocked() {
	if m.life != nil {
		m.life.mayEnd.Store(true)
		m.life.Kill()
		m.life = nil
	}
}
