package link

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/lanternfeed/ebb/transport"
)

type message = wrapperspb.BytesValue

func sockets(t *testing.T) (near, far *Conn) {
	l, err := transport.Config{}.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	var ends [2]net.Conn
	if ends[0], err = (transport.Config{}).Dial(t.Context(), l.Addr().String()); err == nil {
		ends[1], err = l.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = ends[0].Close(), ends[1].Close() })
	return New(ends[0], 8<<20), New(ends[1], 8<<20)
}

func converse(ctx context.Context, c *Conn, q *Queue) <-chan struct{} {
	done := make(chan struct{})
	go func() { _ = Converse(ctx, c, q, func() {}, 1, func(*message) error { return nil }, nil); close(done) }()
	return done
}

// The frames come to several times what the connection itself would hold for its peer.
func TestEachSendersFramesArriveInOrderWhateverTheirSize(t *testing.T) {
	const senders, frames = 4, 250
	near, far := sockets(t)
	q := NewQueue()
	ctx, cancel := context.WithCancel(t.Context())
	done := converse(ctx, near, q)
	var sending sync.WaitGroup
	var out Outbox
	for sender := range byte(senders) {
		sending.Go(func() {
			for n := range byte(frames) {
				m := &message{Value: []byte{n}}
				if n%100 == 50 {
					m.Value = append(make([]byte, 4<<20), n)
				}
				if n%3 == 0 {
					q.Put(sender, m, len(m.Value))
				} else {
					out.Put(q, sender, m, len(m.Value))
					out.Flush()
				}
			}
		})
	}
	sending.Wait()
	var next [senders]byte
	for range senders * frames {
		sender, body, err := far.Receive()
		if err != nil || body[len(body)-1] != next[sender] {
			t.Fatalf("with %v due, a frame of %d bytes came from %d (%v)", next, len(body), sender, err)
		}
		next[sender]++
	}
	cancel()
	<-done
}

func TestAPeerThatReadsNothingIsHungUpOn(t *testing.T) {
	big := &message{Value: make([]byte, 1<<20)}
	for name, c := range map[string]struct{ others, frames int64 }{
		"at the queue's own limit": {0, 2 * MaxQueued >> 20},
		"at the shared one":        {MaxShared, MaxQueued >> 21},
	} {
		t.Run(name, func(t *testing.T) {
			var shared atomic.Int64
			shared.Store(c.others)
			near, _ := sockets(t)
			q := NewSharedQueue(&shared)
			done := converse(t.Context(), near, q)
			for range c.frames {
				if q.Put(1, big, 1<<20); shared.Load()-c.others > MaxQueued+2<<20 {
					t.Fatalf("%d bytes are queued", shared.Load()-c.others)
				}
			}
			<-done
			if q.Put(1, big, 1<<20); shared.Load() != c.others {
				t.Errorf("%d bytes are still counted", shared.Load()-c.others)
			}
		})
	}
}

func TestAFrameOverTheLimitEndsTheConnection(t *testing.T) {
	near, _ := sockets(t)
	q := NewQueue()
	q.Put(1, &message{Value: make([]byte, 9<<20)}, 0)
	<-converse(t.Context(), near, q)
}
