package difftest

import (
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
	"testing"
	"time"
)

// wireCases are exchanges that net/http's client would not make, compared byte for byte.
var wireCases = map[string]scenario{
	"HTTP 1.0, ended by a close":   exchange("GET / HTTP/1.0\r\n\r\n", "HTTP/1.0 200 Fine\r\n\r\nall of it"),
	"odd spelling":                 exchange("get /%  HTTP/1.1\nhOST:x\nA: 1\n\t2\n\n", "HTTP/1.1 299\nx_y:  z \nContent-Length: 1\n\n."),
	"pipelining":                   exchange("GET /1 HTTP/1.1\r\nHost: x\r\n\r\nHEAD /2 HTTP/1.1\r\nHost: x\r\n\r\n", "HTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\n1HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n"),
	"chunk extensions":             exchange("POST / HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\n1;a=b\r\n.\r\n0\r\n\r\n", "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1;c\r\n.\r\n0\r\nT: 1\r\n\r\n"),
	"a body that looks like Ebb's": exchange("POST / HTTP/1.1\r\nHost: x\r\nContent-Length: 14\r\n\r\nEbb-Extra: 1\r\n", "HTTP/1.1 200 OK\r\nEbb-Label: x\r\nContent-Length: 0\r\n\r\n"),
	"another protocol":             exchange("\x16\x03\x01 no line ends here", "\x00\x01\x02"),
	"a reset in an answer that a close would end": func(t *testing.T, via Via) string {
		heard := make(chan struct{})
		conn := connect(t, via, func(c *net.TCPConn) {
			_, _ = c.Read(make([]byte, 100))
			fmt.Fprint(c, "HTTP/1.0 200 OK\r\n\r\nhalf")
			happens(heard)
			_ = c.SetLinger(0)
		})
		fmt.Fprint(conn, "GET / HTTP/1.0\r\n\r\n")
		_, _ = conn.Read(make([]byte, 1))
		close(heard)
		_, err := io.ReadAll(conn)
		return fmt.Sprint("reset: ", errors.Is(err, syscall.ECONNRESET))
	},
	"an upload that is refused unread": func(t *testing.T, via Via) string {
		const refusal = "HTTP/1.1 413 Request Entity Too Large\r\nContent-Length: 0\r\n\r\n"
		conn := connect(t, via, func(c *net.TCPConn) {
			_, _ = c.Read(make([]byte, 100))
			fmt.Fprint(c, refusal)
		})
		fmt.Fprint(conn, "POST / HTTP/1.1\r\nHost: x\r\nContent-Length: 67108864\r\n\r\n")
		_, err := conn.Write(make([]byte, 64<<20))
		answer, _ := io.ReadAll(conn)
		return fmt.Sprintf("%q, broken off: %t", answer, errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE))
	},
}

// connect returns a connection to a backend that runs serve and then closes.
func connect(t *testing.T, via Via, serve func(*net.TCPConn)) *net.TCPConn {
	l := listen(t)
	go func() {
		if c, err := l.Accept(); err == nil {
			defer c.Close()
			_ = c.SetDeadline(time.Now().Add(patience))
			serve(c.(*net.TCPConn))
		}
	}()
	conn := must(net.Dial("tcp", via(t, l.Addr().String(), false)))
	t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(patience))
	return conn.(*net.TCPConn)
}

// exchange has the caller send a request and close its half, after which the backend answers.
func exchange(request, answer string) scenario {
	return func(t *testing.T, via Via) string {
		arrived := make(chan []byte, 1)
		conn := connect(t, via, func(c *net.TCPConn) {
			got, _ := io.ReadAll(c)
			arrived <- got
			fmt.Fprint(c, answer)
		})
		fmt.Fprint(conn, request)
		_ = conn.CloseWrite()
		got, err := io.ReadAll(conn)
		if len(arrived) == 0 {
			return fmt.Sprintf("only the caller got %q, %v", got, err)
		}
		return fmt.Sprintf("the backend got %q, and the caller %q, %v", <-arrived, got, err)
	}
}
