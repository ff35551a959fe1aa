//go:build !linux

package front

import (
	"io"
	"net"
)

func quickly(conn net.Conn) io.ReadWriter { return conn }
