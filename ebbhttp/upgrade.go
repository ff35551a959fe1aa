package ebbhttp

import (
	"bufio"
	"net"
	"net/http"
	"sync"

	"github.com/lanternfeed/ebb/gate"
)

// upgrading answers a request that asks for another protocol. The request is over once its handler takes the connection.
type upgrading struct {
	http.ResponseWriter
	call gate.Call
	over sync.Once
}

func (u *upgrading) Unwrap() http.ResponseWriter { return u.ResponseWriter }

func (u *upgrading) Flush() { _ = http.NewResponseController(u.ResponseWriter).Flush() }

func (u *upgrading) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, buffered, err := http.NewResponseController(u.ResponseWriter).Hijack()
	if err == nil {
		u.over.Do(u.call.Discard)
	}
	return conn, buffered, err
}
