package conduit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/transport"
)

func TestACallerThatLeavesAFullListenQueueIsNotRunLater(t *testing.T) {
	backend := must(net.Listen("tcp", "127.0.0.1:0"))
	defer backend.Close()
	_ = must(backend.(*net.TCPListener).SyscallConn()).Control(func(fd uintptr) { _ = syscall.Listen(int(fd), 0) })
	filler := must(net.Dial("tcp", backend.Addr().String()))
	defer filler.Close()

	c, l := start(t, backend.Addr().String())
	caller := must(net.Dial("tcp", l.Addr().String()))
	fmt.Fprint(caller, get)
	eventually(t, "the waiting call to count", func() bool { return c.calls.Working() == 1 })
	_ = caller.Close()
	eventually(t, "the dial to be given up", func() bool { return c.calls.Open() == 0 })
}

// watched tells of each look at a socket.
type watched struct {
	syscall.RawConn
	looked func()
}

func (w watched) Control(f func(uintptr)) error {
	defer w.looked()
	return w.RawConn.Control(f)
}

// afterAFullQueue dials as a name with two addresses does, while a caller sends a large request and may leave.
func afterAFullQueue(t *testing.T, request []byte, leaves bool) (rest net.Conn, _ Dialed, _ error) {
	backend, port := must(net.Listen("tcp", "127.0.0.1:0")), must(net.Listen("tcp", "127.0.0.1:0"))
	defer backend.Close()
	defer port.Close()
	_ = must(backend.(*net.TCPListener).SyscallConn()).Control(func(fd uintptr) { _ = syscall.Listen(int(fd), 0) })
	filler, sender, caller := must(net.Dial("tcp", backend.Addr().String())), must(net.Dial("tcp", port.Addr().String())), must(port.Accept())
	t.Cleanup(func() { filler.Close(); sender.Close(); caller.Close() })
	_ = sender.(*net.TCPConn).SetWriteBuffer(len(request))
	if must(sender.Write(request)); leaves {
		sender.Close()
	}
	dialed, err := whileWaiting(t.Context(), caller, func() func() { return func() {} }, func(ctx context.Context, d *dialing) (net.Conn, error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		_, _ = transport.Config{}.DialBackendShowing(ctx, backend.Addr().String(), func(socket syscall.RawConn) {
			looks := 0
			d.show(watched{socket, func() {
				if looks++; looks == 3 {
					cancel()
				}
			}})
			d.show(must(filler.(*net.TCPConn).SyscallConn()))
		})
		return net.Dial("tcp", port.Addr().String()) // as if the queue had room again
	})
	return caller, dialed, err
}

func TestALargeRequestIsPassedOnAfterAFullQueueOnlyIfItsCallerHasStayed(t *testing.T) {
	request := bytes.Repeat([]byte("0123456789"), 20_000)
	for _, leaves := range []bool{false, true} {
		t.Run(fmt.Sprint("leaves ", leaves), func(t *testing.T) {
			t.Parallel()
			caller, dialed, err := afterAFullQueue(t, request, leaves)
			if (err != nil) != leaves {
				t.Fatalf("the dial ended with %v, and %d bytes read ahead", err, len(dialed.Ahead))
			} else if leaves {
				return
			}
			defer dialed.Close()
			got := make([]byte, len(request))
			if _, err := io.ReadFull(io.MultiReader(bytes.NewReader(dialed.Ahead), caller), got); !bytes.Equal(got, request) {
				t.Errorf("the request was changed: %v", err)
			}
		})
	}
}

// This test is expected to fail: see journal/limits-of-a-sidecar.md.
func TestACallerThatClosesOnlyItsSendingHalfOutlastsAFullListenQueue(t *testing.T) {
	backend := must(net.Listen("tcp", "127.0.0.1:0"))
	defer backend.Close()
	_ = must(backend.(*net.TCPListener).SyscallConn()).Control(func(fd uintptr) { _ = syscall.Listen(int(fd), 0) })
	filler := must(net.Dial("tcp", backend.Addr().String()))
	defer filler.Close()

	_, l := start(t, backend.Addr().String())
	caller := must(net.Dial("tcp", l.Addr().String()))
	defer caller.Close()
	fmt.Fprint(caller, get)
	_ = caller.(*net.TCPConn).CloseWrite()
	_ = caller.SetReadDeadline(time.Now().Add(30 * time.Second))
	_, err := io.ReadAll(caller)
	knownbug.Shows(t, !errors.Is(err, os.ErrDeadlineExceeded), "it sends the same FIN as a caller that has left")
}
