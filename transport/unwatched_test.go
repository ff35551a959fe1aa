package transport

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func TestAnUnwatchedConnectionIsLikeAnyOther(t *testing.T) {
	l, err := Config{}.Listen("")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	near, err := Config{}.Dial(t.Context(), l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	far, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	Unwatch(near)
	Unwatch(far)

	_ = far.SetReadDeadline(time.Now().Add(time.Millisecond))
	if _, err := far.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("past the deadline: %v", err)
	}
	_ = far.SetReadDeadline(time.Time{})

	var want []byte // more than the kernel holds
	for i := range 56 {
		p := bytes.Repeat([]byte{byte(i)}, 1+i*i*100)
		if _, err := near.Write(p); err != nil {
			t.Fatal(err)
		}
		want = append(want, p...)
	}
	go func() { _, _ = Flushed(t.Context(), near), near.Close() }()
	if got, err := io.ReadAll(far); err != nil || !bytes.Equal(got, want) {
		t.Errorf("read %d bytes of %d: %v", len(got), len(want), err)
	}
	_ = far.Close()
	if _, err := far.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("once closed: %v", err)
	}
}
