// Bytecopy copies connections to a backend and reads nothing. Its time is the least that any
// sidecar in Go adds on a machine. See journal/front-reads-along.md.
//
//	bytecopy LISTEN SCHEME://HOST:PORT
package main

import (
	"io"
	"log"
	"net"
	"os"
	"strings"
)

// pass hides the connections' types, since splice takes more system calls for a small message.
func pass(to, from net.Conn) {
	defer to.Close()
	_, _ = io.Copy(struct{ io.Writer }{to}, struct{ io.Reader }{from})
}

func main() {
	_, addr, _ := strings.Cut(os.Args[2], "://")
	l, err := net.Listen("tcp", os.Args[1])
	for err == nil {
		var caller, backend net.Conn
		if caller, err = l.Accept(); err != nil {
			break
		}
		if backend, err = net.Dial("tcp", addr); err == nil {
			go pass(caller, backend)
			go pass(backend, caller)
		}
	}
	log.Fatal(err)
}
