package link

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/transport"
)

const (
	// MaxQueued is how many bytes a Queue holds for a peer that is not reading. Past it, the Conn is closed.
	MaxQueued = 64 << 20
	// keptFree of that is for some thousands of frames with no payload.
	keptFree = 2 << 20
	// MaxShared is how many bytes the Queues that share a count hold between them. Past it,
	// a Conn is closed when its Queue has over fairShare.
	MaxShared, fairShare = 256 << 20, 64 << 10
	// writeSize is about the most that is gathered into one write.
	writeSize = 64 << 10
	// flushSize is the most that a caller writes itself, which takes it about 50 µs.
	flushSize = 128 << 10
	// frameWeight is the memory of a queued frame, beyond its payload.
	frameWeight = 256
)

// Queue sends frames, and never makes its caller wait for the peer or for a large frame to be
// encoded. Any goroutine may use it. A frame that cannot be sent closes the Conn.
type Queue struct {
	// Topic, if set before the first Put, lets small frames and large ones of other topics pass each other, once
	// the peer has offered to read pieces. Nothing else changes the order.
	Topic func(proto.Message) uint64

	wake   wait.Signal
	shared *atomic.Int64
	turn   turn // Run's

	mu     sync.Mutex
	conn   *Conn // nil until Run
	frames []queued
	spare  []queued // the last batch's memory
	// large holds the large frames, and the small ones that must follow them.
	large   []queued
	bytes   int
	small   int  // the part of bytes that is in frames
	writing bool // Whoever sets it sees to the frames that are put meanwhile.
	over    bool // set once a frame has been dropped, or Converse has ended
	// This end has said that it reads pieces, and so has the peer.
	offered, accepted bool
}

type queued struct {
	kind   byte
	m      proto.Message
	weight int
	held   []*Block
}

func (f queued) isLarge() bool { return f.weight > LargeFrame+frameWeight }

// NewQueue returns a Queue that holds its frames until Run.
func NewQueue() *Queue { return NewSharedQueue(new(atomic.Int64)) }

// NewSharedQueue returns a Queue that counts its bytes in shared too, until Converse ends.
func NewSharedQueue(shared *atomic.Int64) *Queue {
	return &Queue{wake: wait.NewSignal(), shared: shared}
}

// Put queues a frame, which must not be changed afterwards and has about size bytes of
// payload. Frames that are put before the writer next runs leave in one write.
func (q *Queue) Put(kind byte, m proto.Message, size int) {
	if q.add(queued{kind, m, size + frameWeight, nil}) {
		q.wake.Raise()
	}
}

// add reports whether the frame is the first in the queue, so that its caller must have it written.
func (q *Queue) add(f queued) (first bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.over = q.over || q.bytes > MaxQueued || q.bytes > fairShare && q.shared.Load() > MaxShared; q.over {
		if q.conn != nil {
			_ = q.conn.Close()
		}
		return false
	}
	q.countLocked(f.weight)
	return q.placeLocked(f)
}

func (q *Queue) placeLocked(f queued) (first bool) {
	if f.isLarge() || q.followsLocked(f, q.large) {
		q.large = append(q.large, f)
		return len(q.large) == 1
	}
	q.frames, q.small = append(q.frames, f), q.small+f.weight
	return len(q.frames) == 1
}

// followsLocked reports whether f may not overtake one of some earlier frames.
func (q *Queue) followsLocked(f queued, earlier []queued) bool {
	return slices.ContainsFunc(earlier, func(e queued) bool { return q.Topic == nil || !q.accepted || q.Topic(e.m) == q.Topic(f.m) })
}

// OfferPieces tells the peer that it may send large frames in pieces. The end that dialed calls it, and Converse answers for the other.
func (q *Queue) OfferPieces() {
	q.mu.Lock()
	again := q.offered
	q.offered = true
	if q.mu.Unlock(); !again {
		q.Put(kindPiece, nil, 0)
	}
}

func (q *Queue) acceptPieces() {
	q.OfferPieces()
	q.mu.Lock()
	defer q.mu.Unlock()
	q.accepted = true
}

// HasRoom reports whether a payload would leave room under MaxQueued for the frames that have none.
// A sender gives up a payload that would not, so that one plan is lost and not the connection.
func (q *Queue) HasRoom(size int) bool { return size == 0 || q.Bytes()+size <= MaxQueued-keptFree }

// Bytes is the weight of the frames that have yet to be written.
func (q *Queue) Bytes() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.bytes
}

func (q *Queue) countLocked(bytes int) {
	q.bytes += bytes
	q.shared.Add(int64(bytes))
}

// discard drops what is queued, and whatever is put later.
func (q *Queue) discard() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.forgetLocked(q.frames)
	q.forgetLocked(q.large)
	q.frames, q.large, q.over = nil, nil, true
}

func (q *Queue) forgetLocked(frames []queued) {
	bytes := 0
	for _, f := range frames {
		bytes += f.weight
		for _, b := range f.held {
			b.Release()
		}
	}
	q.countLocked(-bytes)
	clear(frames)
}

var ended = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

// flush writes what is queued, or leaves it to Run if it is large or the peer is behind.
func (q *Queue) flush() {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.writing {
		return
	}
	if q.conn != nil && len(q.frames) > 0 && q.small <= flushSize && transport.Flushed(ended, q.conn.conn) == nil {
		q.writeLocked(func() error { return nil })
	}
	if len(q.frames)+len(q.large) > 0 {
		q.wake.Raise()
	}
}

// Run writes to c until ctx ends. It calls gather before it takes what has been put.
func (q *Queue) Run(ctx context.Context, c *Conn, gather func()) {
	flushed := func() error { return transport.Flushed(ctx, c.conn) }
	var leaving departing
	for {
		q.mu.Lock()
		if q.conn = c; q.over {
			_ = c.Close()
		}
		for !q.writing && len(q.frames)+len(q.large) > 0 {
			if len(q.frames) > 0 {
				q.writeLocked(flushed)
			}
			// A frame that was put during that write may be one that the large frame must follow.
			if len(q.large) > 0 && (leaving.parts != nil || !q.followsLocked(q.large[0], q.frames)) {
				q.writePieceLocked(&leaving, flushed)
			}
		}
		q.mu.Unlock()
		select {
		case <-q.wake:
			gather()
		case <-ctx.Done():
			return
		}
	}
}

// writeLocked writes what is queued, and lets go of the lock meanwhile.
func (q *Queue) writeLocked(beforeWrite func() error) {
	c, batch := q.conn, q.frames
	q.frames, q.small, q.spare, q.writing = q.spare, 0, nil, true
	q.mu.Unlock()
	if c.writeAll(batch, beforeWrite) != nil {
		_ = c.Close()
	}
	q.mu.Lock()
	q.forgetLocked(batch)
	q.spare, q.writing = batch[:0], false
}

// writePieceLocked writes more of the first large frame, and lets go of the lock meanwhile.
func (q *Queue) writePieceLocked(leaving *departing, beforeWrite func() error) {
	c, f, inPieces := q.conn, q.large[0], q.accepted
	q.writing = true
	q.mu.Unlock()
	err := beforeWrite()
	if err == nil && leaving.parts == nil {
		*leaving, err = c.depart(f.kind, f.m, inPieces)
	}
	if err == nil {
		err = transport.WriteBulk(c.conn, leaving.next())
	}
	more := err == nil && len(leaving.parts) > 0
	if more {
		q.turn.giveWay()
	} else if err != nil {
		_ = c.Close()
	}
	q.mu.Lock()
	if q.writing = false; !more {
		rest := q.large[1:]
		q.forgetLocked(q.large[:1])
		*leaving, q.large = departing{}, nil
		for _, f := range rest {
			q.placeLocked(f)
		}
	}
}

func (c *Conn) writeAll(batch []queued, beforeWrite func() error) error {
	buf := emptyFrames()
	defer frames.Put(buf)
	for i, f := range batch {
		if err := c.appendFrame(buf, f.kind, marshal(f.m)); err != nil {
			return err
		}
		if len(*buf) < writeSize && i < len(batch)-1 {
			continue
		}
		if err := beforeWrite(); err != nil {
			return err
		}
		if _, err := c.conn.Write(*buf); err != nil {
			return err
		}
		*buf = (*buf)[:0]
	}
	return nil
}

// SetMax changes the limit on frames. Only the receiver may call it, before any other goroutine sends.
func (c *Conn) SetMax(maxFrame int) { c.max = maxFrame }
