package link

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const kindAnswer, kindEcho = 1, 2

// talk returns near's queue, once both ends know that the other reads pieces.
func talk(t *testing.T, near, far *Conn, hear func(*pb.ToClient)) *Queue {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	t.Cleanup(func() { cancel(); running.Wait() })
	out, back, echoed := NewQueue(), NewQueue(), make(chan struct{})
	out.Topic = func(m proto.Message) uint64 { answer, _ := m.(*pb.ToClient); return answer.GetId() }
	running.Go(func() {
		_ = Converse(ctx, near, out, func() {}, kindEcho, func(*message) error { close(echoed); return nil }, nil)
	})
	running.Go(func() {
		_ = Converse(ctx, far, back, func() {}, kindAnswer, func(m *pb.ToClient) error { hear(m); return nil },
			func(byte, []byte) error { back.Put(kindEcho, &message{}, 0); return nil })
	})
	out.OfferPieces()
	out.Put(kindEcho, &message{}, 0)
	<-echoed
	return out
}

// tapped calls after once it has read so many bytes.
type tapped struct {
	net.Conn
	left  int
	after func()
}

func (c *tapped) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.left > 0 && c.left <= n {
		c.after()
	}
	c.left -= n
	return n, err
}

func TestASmallFrameOvertakesALargeOneThatIsUnderWayUnlessItsTopicIsTheSame(t *testing.T) {
	const size = 4 << 20
	var out *Queue
	a, b := net.Pipe()
	far := &tapped{b, size / 4, func() {
		out.Put(kindAnswer, &pb.ToClient{Id: 1, Part: 2}, 0)
		out.Put(kindAnswer, &pb.ToClient{Id: 2, Part: 3}, 0)
	}}
	heard := make(chan uint32, 3)
	out = talk(t, New(a, 2*size), New(far, 2*size), func(m *pb.ToClient) { heard <- m.Part })
	out.Put(kindAnswer, &pb.ToClient{Id: 1, Part: 1, Replies: [][]byte{make([]byte, size)}}, size)
	if got, want := []uint32{<-heard, <-heard, <-heard}, []uint32{3, 1, 2}; !slices.Equal(got, want) {
		t.Errorf("the frames came in the order %v, want %v", got, want)
	}
}

func TestEachTopicsFramesArriveWholeAndInOrder(t *testing.T) {
	const topics, frames = 4, 60
	frame := func(topic uint64, n uint32) *pb.ToClient {
		r := rand.New(rand.NewPCG(topic, uint64(n)))
		return &pb.ToClient{Id: topic, Part: n, Replies: [][]byte{randomBytes(r), randomBytes(r)}}
	}
	var next [topics]uint32
	var arrived sync.WaitGroup
	arrived.Add(topics * frames)
	near, far := sockets(t)
	q := talk(t, near, far, func(m *pb.ToClient) {
		if !proto.Equal(m, frame(m.Id, next[m.Id])) {
			t.Errorf("frame %d of topic %d came in the place of %d, or changed", m.Part, m.Id, next[m.Id])
		}
		next[m.Id]++
		arrived.Done()
	})
	var out Outbox
	for topic := range uint64(topics) {
		arrived.Go(func() {
			for n := range uint32(frames) {
				m := frame(topic, n)
				out.Put(q, kindAnswer, m, proto.Size(m))
				out.Flush()
			}
		})
	}
	arrived.Wait()
}

func TestPiecesThatLieGetNoMemoryAndEndTheConnection(t *testing.T) {
	const limit = 16 << 20
	piece := func(claimed, size int, sent []byte) []byte {
		return append(appendHeader(appendHeader(nil, kindPiece, headerSize+size), kindAnswer, claimed), sent...)
	}
	for name, stream := range map[string][]byte{
		"a frame over the limit":   piece(limit+1, 10, make([]byte, 10)),
		"more than its frame":      piece(5, 10, make([]byte, 10)),
		"an empty frame":           piece(0, 0, nil),
		"too short for a header":   append(appendHeader(nil, kindPiece, 2), make([]byte, 10)...),
		"a piece that never comes": piece(limit, limit-headerSize, []byte{1}),
		"a frame that never comes": append(appendHeader(nil, kindAnswer, limit), 1),
	} {
		peer := new(stalled)
		peer.buf = *bytes.NewBuffer(stream)
		if _, _, _, err := (&joiner{conn: New(peer, limit)}).next(); err == nil || peer.largest > firstRoom {
			t.Errorf("%s: got the error %v, and a buffer of %d", name, err, peer.largest)
		}
	}
}

func TestNothingOvertakesOnTheWayToAPeerThatHasNotOfferedToReadPieces(t *testing.T) {
	near, far := sockets(t)
	q := NewQueue()
	q.Topic = func(m proto.Message) uint64 { return uint64(proto.Size(m)) }
	q.Put(kindAnswer, &message{Value: make([]byte, 1<<20)}, 1<<20)
	q.Put(kindEcho, &message{}, 0)
	ctx, cancel := context.WithCancel(t.Context())
	done := converse(ctx, near, q)
	if kind, body, err := far.Receive(); kind != kindAnswer || len(body) < 1<<20 {
		t.Errorf("the first frame is of kind %d, with %d bytes (%v)", kind, len(body), err)
	}
	cancel()
	<-done
}
