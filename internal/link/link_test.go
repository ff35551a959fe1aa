package link

import (
	"bytes"
	"errors"
	"net"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"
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

// counted is a tape that counts its writes.
type counted struct {
	tape
	writes int
}

func (c *counted) Write(p []byte) (int, error) {
	c.writes++
	return c.tape.Write(p)
}

func TestABatchWritesOnceToEachConn(t *testing.T) {
	wires := [2]counted{}
	conns := [2]*Conn{New(&wires[0], 16), New(&wires[1], 16)}
	var b Batch
	for kind := range byte(6) {
		if err := b.Add(conns[kind%2], kind, wrapperspb.UInt32(uint32(kind))); err != nil {
			t.Fatal(err)
		}
		if err := b.Add(conns[0], 9, wrapperspb.Bytes(make([]byte, 16))); !errors.Is(err, ErrTooLarge) {
			t.Fatalf("a frame over the limit: %v", err)
		}
	}
	b.Flush()
	b.Flush()
	for want := range byte(6) {
		var m wrapperspb.UInt32Value
		kind, body, err := conns[want%2].Receive()
		if err != nil || kind != want || proto.Unmarshal(body, &m) != nil || m.Value != uint32(want) {
			t.Fatalf("frame %d: kind %d, value %d, %v", want, kind, m.Value, err)
		}
	}
	if wires[0].writes != 1 || wires[1].writes != 1 {
		t.Errorf("%d and %d writes", wires[0].writes, wires[1].writes)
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
