package link

import (
	"bytes"
	"errors"
	"net"
	"testing"
)

// tape is a connection that reads back what was written to it.
type tape struct {
	net.Conn
	buf bytes.Buffer
}

func (t *tape) Read(p []byte) (int, error)  { return t.buf.Read(p) }
func (t *tape) Write(p []byte) (int, error) { return t.buf.Write(p) }

func TestFramesKeepTheirBounds(t *testing.T) {
	c := New(new(tape), 1<<20)
	bodies := [][]byte{{}, []byte("one"), bytes.Repeat([]byte("x"), 3*readBuffer)}
	for kind, body := range bodies {
		if err := c.Send(byte(kind), body[:len(body)/2], body[len(body)/2:]); err != nil {
			t.Fatal(err)
		}
	}
	for want, body := range bodies {
		if kind, got, err := c.Receive(); err != nil || int(kind) != want || !bytes.Equal(got, body) {
			t.Fatalf("frame %d: kind %d, %d bytes, %v", want, kind, len(got), err)
		}
	}
}

func TestAFrameOverTheLimitIsRefusedAtBothEnds(t *testing.T) {
	wire := new(tape)
	if err := New(wire, 8).Send(1, make([]byte, 9)); !errors.Is(err, ErrTooLarge) || wire.buf.Len() != 0 {
		t.Errorf("Send: %v, with %d bytes written", err, wire.buf.Len())
	}
	wire.buf.Write([]byte{0xff, 0xff, 0xff, 0xff, 1})
	if _, _, err := New(wire, 8).Receive(); !errors.Is(err, ErrTooLarge) {
		t.Errorf("Receive: %v", err)
	}
}

func FuzzReceive(f *testing.F) {
	f.Add([]byte{2, 0, 0, 0, 7, 'h', 'i', 9, 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		in, out := new(tape), new(tape)
		in.buf.Write(data)
		for from, to := New(in, 64), New(out, 64); ; {
			kind, body, err := from.Receive()
			if err != nil {
				break
			}
			if err := to.Send(kind, body); err != nil {
				t.Fatal(err)
			}
		}
		if !bytes.HasPrefix(data, out.buf.Bytes()) {
			t.Errorf("the frames read from %x encode as %x", data, out.buf.Bytes())
		}
	})
}
