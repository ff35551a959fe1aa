package proxy

import (
	"fmt"
	"io/fs"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/lanternfeed/ebb/internal/base/wait"
)

// inherit keeps a slot for each call that an earlier proxy left hung in the backend, until the backend closes it.
func (p *Proxy) inherit(root fs.FS) {
	left := forsaken(root, p.addr)
	if len(left) == 0 || p.baseline == nil && p.cfg.Gate.KeepFree == 0 {
		return
	}
	p.cfg.Gate.Logger.Warn("the backend still has calls whose callers have gone, so each keeps a slot: restart the backend to end them", "backend", p.cfg.Backend, "calls", len(left))
	var releases []func()
	for range min(len(left), p.cfg.Gate.Slots-p.cfg.Gate.KeepFree) {
		releases = append(releases, p.holdSlot())
	}
	go func() {
		for len(releases) > 0 {
			var still []string
			if wait.Sleep(p.open, 4*probeEvery) {
				still = forsaken(root, p.addr)
			}
			left = slices.DeleteFunc(left, func(c string) bool { return !slices.Contains(still, c) })
			for ; len(releases) > len(left); releases = releases[1:] {
				releases[0]()
			}
		}
	}()
}

// forsaken names the connections that a backend on loopback has taken and not closed, though their callers have. Only Linux tells.
func forsaken(root fs.FS, addr string) (conns []string) {
	const local, state, inode, closeWait = 1, 3, 9, "08"
	host, port, _ := net.SplitHostPort(addr)
	if ip := net.ParseIP(host); host != "" && host != "localhost" && !ip.IsLoopback() && !ip.IsUnspecified() {
		return nil
	}
	number, _ := strconv.Atoi(port)
	suffix := fmt.Sprintf(":%04X", number)
	for _, name := range []string{"proc/net/tcp", "proc/net/tcp6"} {
		table, _ := fs.ReadFile(root, name)
		for line := range strings.Lines(string(table)) {
			if f := strings.Fields(line); len(f) > inode && f[state] == closeWait && strings.HasSuffix(f[local], suffix) && f[inode] != "0" {
				conns = append(conns, f[inode])
			}
		}
	}
	return conns
}
