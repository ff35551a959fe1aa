package link

import (
	"bytes"
	"errors"
	"math/rand/v2"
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

func TestFramesThatArePutTogetherLeaveInOneWriteAndInOrder(t *testing.T) {
	var wire counted
	conn, q := New(&wire, 16), NewQueue()
	for kind := range byte(6) {
		q.Put(kind, wrapperspb.UInt32(uint32(kind)), 0)
	}
	q.Run(ended, conn, func() {})
	var out Outbox
	out.Put(q, 6, wrapperspb.UInt32(6), 0)
	out.Flush()
	for want := range byte(7) {
		var m wrapperspb.UInt32Value
		kind, body, err := conn.Receive()
		if err != nil || kind != want || proto.Unmarshal(body, &m) != nil || m.Value != uint32(want) {
			t.Fatalf("frame %d: kind %d, value %d, %v", want, kind, m.Value, err)
		}
	}
	if wire.writes != 2 {
		t.Errorf("%d writes, want one for the six that were put and one for the one sent", wire.writes)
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

// stalled is a connection whose peer sends some bytes and then nothing. It notes the largest buffer
// that it was asked to fill.
type stalled struct {
	tape
	largest int
}

func (s *stalled) Read(p []byte) (int, error) {
	s.largest = max(s.largest, cap(p))
	return s.tape.Read(p)
}

func TestMemoryFollowsTheBytesReceivedAndNotTheHeader(t *testing.T) {
	const claimed = 4 << 20
	whole := new(tape)
	if err := New(whole, claimed).Send(1, make([]byte, claimed)); err != nil {
		t.Fatal(err)
	}
	frame := bytes.Clone(whole.buf.Bytes())
	for _, sent := range []int{0, 1, readBuffer, 100_000} {
		// Whole frames leave large buffers in the pools, which a mere header must not get either.
		whole.buf.Reset()
		whole.buf.Write(frame)
		used := New(whole, claimed)
		if _, body, err := used.Receive(); err != nil || len(body) != claimed {
			t.Fatalf("a whole frame: %d bytes, %v", len(body), err)
		}
		_, _, _ = used.Receive()

		peer := new(stalled)
		peer.buf.Write(frame[:headerSize+sent])
		if _, _, err := New(peer, claimed).Receive(); err == nil {
			t.Fatal("part of a frame was taken for a whole one")
		}
		if limit := max(16<<10, 4*sent); peer.largest > limit {
			t.Errorf("%d bytes of a body got a buffer of %d, want at most %d", sent, peer.largest, limit)
		}
	}
}

func TestBodiesOfEverySizeArriveWhole(t *testing.T) {
	c := New(new(tape), 1<<20)
	data := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for edge := 1 << 10; edge < len(data); edge *= 2 {
		for size := edge - headerSize - 1; size <= edge+1; size++ {
			if err := errors.Join(c.Send(1, data[:size]), c.Send(2, data[size:])); err != nil {
				t.Fatal(err)
			}
			for _, want := range [][]byte{data[:size], data[size:]} {
				if _, got, err := c.Receive(); err != nil || !bytes.Equal(got, want) {
					t.Fatalf("a body of %d bytes arrived changed, as %d: %v", len(want), len(got), err)
				}
			}
		}
	}
}
