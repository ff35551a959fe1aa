package proxy

import (
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
)

// sockets is what the kernel shows of a backend on loopback. Only Linux tells.
type sockets struct {
	// listeners names the sockets that it listens on, which are new with each start.
	listeners []string
	// forsaken names the connections, taken or still in its listen queue, that their callers have closed and it has not.
	forsaken []string
}

func socketsOf(addr string) (s sockets) {
	const local, remote, state, inode, closeWait, listening = 1, 2, 3, 9, "08", "0A"
	host, port, _ := net.SplitHostPort(addr)
	if ip := net.ParseIP(host); host != "" && host != "localhost" && !ip.IsLoopback() && !ip.IsUnspecified() {
		return s
	}
	number, _ := strconv.Atoi(port)
	suffix := fmt.Sprintf(":%04X", number)
	for _, name := range []string{"/proc/net/tcp", "/proc/net/tcp6"} {
		table, _ := os.ReadFile(name)
		for line := range strings.Lines(string(table)) {
			switch f := strings.Fields(line); {
			case len(f) <= inode || !strings.HasSuffix(f[local], suffix):
			case f[state] == closeWait:
				s.forsaken = append(s.forsaken, f[remote])
			case f[state] == listening:
				s.listeners = append(s.listeners, port+"-"+f[inode])
			}
		}
	}
	return s
}
