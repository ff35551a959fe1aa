package node

import (
	"encoding/gob"
	"fmt"
	"net"
	"os"
	"strconv"
	"sync"

	"github.com/lanternfeed/ebb/lab/scenario"
)

// sidecarVar tells a host's second copy where its twin's process stands in for the lab.
const sidecarVar = "EBB_LAB_SIDECAR"

// HasTwin reports whether a host is an unmodified server with `ebb twin` beside it.
func (s *Setup) HasTwin(f *scenario.Fleet, host int) bool { return !s.Bare && f.IsUnmodified(host) }

// copyLink passes the lab's conditions on to the copy, and its reports back. The twin starts
// that process as it would any server, so the lab has no pipes to it.
type copyLink struct {
	*node
	mu sync.Mutex
	// conditions is the present copy's, and holds the latest one that has not been sent.
	conditions chan *Condition
}

// linkCopy returns the command that starts a copy.
func (n *node) linkCopy() (l *copyLink, command []string, err error) {
	self := "/proc/" + strconv.Itoa(os.Getpid())
	listener, err := net.Listen("unix", "@ebb-lab"+self+"/"+n.Addr)
	if err != nil {
		return nil, nil, err
	}
	l = &copyLink{node: n}
	spec := n.Spec
	spec.Name, spec.Role = fmt.Sprintf("%s-%d", Copy, n.Host), Copy
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() { // It lasts as long as the process.
			go l.serve(conn, spec)
		}
	}()
	return l, append([]string{self + "/exe"}, Args(spec.Name)...), os.Setenv(sidecarVar, listener.Addr().String())
}

// tell passes the present condition on. It never waits for the copy, which may be frozen.
func (l *copyLink) tell() {
	l.mu.Lock()
	defer l.mu.Unlock()
	select {
	case <-l.conditions:
	default:
	}
	if c := *l.condition.Load(); l.conditions != nil {
		c.Leave = false // The twin ends it.
		l.conditions <- &c
	}
}

func (l *copyLink) serve(conn net.Conn, spec Spec) {
	defer conn.Close()
	conditions, ended := make(chan *Condition, 1), make(chan struct{})
	defer close(ended)
	l.mu.Lock()
	l.conditions = conditions
	l.mu.Unlock()
	l.tell()
	go func() {
		for input, next := gob.NewEncoder(conn), any(&spec); input.Encode(next) == nil; {
			select {
			case next = <-conditions:
			case <-ended:
				return
			}
		}
	}()
	for reports := gob.NewDecoder(conn); ; {
		var r Report
		if reports.Decode(&r) != nil { // A kill may cut the last report short, so any error is the end.
			return
		}
		if !r.Ready {
			l.report(r)
		}
	}
}
