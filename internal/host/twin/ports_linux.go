package twin

import (
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
)

// listeners returns the port of each listening socket, by the name that a process's open files have for it.
func listeners() map[string]int {
	const listening = 0x0A
	proc, _ := procfs.NewDefaultFS() // A twin does not start without it.
	v4, _ := proc.NetTCP()           //nolint:staticcheck // Netlink is quicker, but this is read seldom.
	v6, _ := proc.NetTCP6()          //nolint:staticcheck // The same.
	ports := map[string]int{}
	for _, s := range slices.Concat(v4, v6) {
		if s.St == listening {
			ports[fmt.Sprintf("socket:[%d]", s.Inode)] = int(s.LocalPort)
		}
	}
	return ports
}

// socketsOf names those that some processes have open. Another user's cannot be seen.
func socketsOf(pids ...int) (sockets []string) {
	for _, pid := range pids {
		p, err := procfs.NewProc(pid)
		if err != nil {
			continue
		}
		files, _ := p.FileDescriptorTargets()
		sockets = append(sockets, slices.DeleteFunc(files, func(file string) bool { return !strings.HasPrefix(file, "socket:") })...)
	}
	slices.Sort(sockets)
	return sockets
}

// portsOf returns those on which some processes listen.
func portsOf(listeners map[string]int, pids ...int) (ports []int) {
	for _, socket := range socketsOf(pids...) {
		if port, listens := listeners[socket]; listens {
			ports = append(ports, port)
		}
	}
	return ports
}

// Listener returns the process that listens on a port, or zero. Of a server's several it returns the one that began the others.
func Listener(port int) int {
	all, _ := procfs.AllProcs()
	sockets, parents := listeners(), map[int]int{}
	for _, p := range all {
		if slices.Contains(portsOf(sockets, p.PID), port) {
			stat, _ := p.Stat()
			parents[p.PID] = stat.PPID
		}
	}
	var eldest []int
	for pid, parent := range parents {
		if _, listens := parents[parent]; !listens {
			eldest = append(eldest, pid)
		}
	}
	switch len(eldest) {
	case 0:
		return 0
	case 1:
		return eldest[0]
	}
	return parents[eldest[0]] // Workers may each have a socket of their own.
}
