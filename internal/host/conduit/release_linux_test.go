package conduit

import (
	"errors"
	"io"
	"net"
	"testing"
)

func TestAReleasedConnectionEndsCleanlyAndKeepsNoPort(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	near, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	far, err := l.Accept()
	if err = errors.Join(err, Release(near)); err != nil {
		t.Fatal(err)
	}
	defer far.Close()
	if _, err := far.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("the peer read %v", err)
	}
	// The first write to a socket that lingers would succeed.
	if _, err := far.Write([]byte{0}); err == nil {
		t.Error("the socket is still there")
	}
}
