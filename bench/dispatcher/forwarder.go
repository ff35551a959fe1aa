//go:build linux

package main

import (
	"net"
	"sync"
	"syscall"
)

// runForwarder joins each caller to a host and copies bytes between them, on one thread, with one
// read and one write for each message. It decodes nothing, decides nothing and allocates nothing.
func runForwarder() {
	poller := must(syscall.EpollCreate1(0))
	var kept sync.Map // or the files would be closed as garbage
	descriptor := func(c net.Conn) int32 {
		f := must(c.(*net.TCPConn).File())
		kept.Store(f, nil)
		check(c.Close())
		check(syscall.SetNonblock(int(f.Fd()), false))
		return int32(f.Fd())
	}
	join(func(s setup) (addresses []string) {
		for _, host := range s.Lanes[direct] {
			l := must(net.Listen("tcp", "127.0.0.1:0"))
			addresses = append(addresses, l.Addr().String())
			go func() {
				for {
					a, b := descriptor(must(l.Accept())), descriptor(must(net.Dial("tcp", host)))
					check(syscall.EpollCtl(poller, syscall.EPOLL_CTL_ADD, int(a), &syscall.EpollEvent{Events: syscall.EPOLLIN, Fd: a, Pad: b}))
					check(syscall.EpollCtl(poller, syscall.EPOLL_CTL_ADD, int(b), &syscall.EpollEvent{Events: syscall.EPOLLIN, Fd: b, Pad: a}))
				}
			}()
		}
		return addresses
	})
	events, buf := make([]syscall.EpollEvent, 128), make([]byte, 256<<10)
	for {
		ready, _ := syscall.EpollWait(poller, events, -1) // It fails only when interrupted.
		for _, e := range events[:max(ready, 0)] {
			n := must(syscall.Read(int(e.Fd), buf))
			if n == 0 {
				return
			}
			for rest := buf[:n]; len(rest) > 0; {
				rest = rest[must(syscall.Write(int(e.Pad), rest)):]
			}
		}
	}
}
