package transport

import (
	"errors"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestDialedConnectionsGiveUpOnASilentPeer(t *testing.T) {
	l, err := Config{}.Listen("")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	conn, err := Config{}.dialTCP(t.Context(), l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	file, err := conn.(*net.TCPConn).File()
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	ms, err := unix.GetsockoptInt(int(file.Fd()), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
	if err != nil || int64(ms) != silenceLimit.Milliseconds() {
		t.Errorf("TCP_USER_TIMEOUT is %d ms (%v), want %v", ms, err, silenceLimit)
	}
}

func TestAPatientConnectionEndsWhenItsPeersHostFallsSilent(t *testing.T) {
	t.Parallel()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	near, err := Config{patient: true, haste: 100 * time.Millisecond}.dialTCP(t.Context(), l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer near.Close()
	far, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer far.Close()
	socket, _ := far.(*net.TCPConn).SyscallConn()
	dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	if _ = socket.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll)
	}); errors.Is(err, unix.EPERM) {
		t.Skip("this kernel wants CAP_NET_ADMIN for a filter on a TCP socket")
	} else if err != nil {
		t.Fatal(err)
	}
	_, _ = near.Write([]byte{0})
	_ = near.SetReadDeadline(time.Now().Add(time.Minute))
	if _, err := near.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("got %v", err)
	}
}
