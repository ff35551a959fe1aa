package link

import (
	"context"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/transport"
)

const (
	// MaxQueued is how many bytes a Queue holds for a peer that is not reading. Past it, the Conn is closed.
	MaxQueued = 64 << 20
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

// Queue sends frames in order, and never makes its caller wait for the peer or for a
// large frame to be encoded. Any goroutine may use it. A frame that cannot be sent closes the Conn.
type Queue struct {
	wake   wait.Signal
	shared *atomic.Int64

	mu      sync.Mutex
	conn    *Conn // nil until Run
	frames  []queued
	spare   []queued // the last batch's memory
	bytes   int
	writing bool // Whoever sets it sees to the frames that are put meanwhile.
	over    bool // set once a frame has been dropped, or Converse has ended
}

type queued struct {
	kind   byte
	m      proto.Message
	weight int
}

// NewQueue returns a Queue that holds its frames until Run.
func NewQueue() *Queue { return NewSharedQueue(new(atomic.Int64)) }

// NewSharedQueue returns a Queue that counts its bytes in shared too, until Converse ends.
func NewSharedQueue(shared *atomic.Int64) *Queue {
	return &Queue{wake: wait.NewSignal(), shared: shared}
}

// Put queues a frame, which must not be changed afterwards and has about size bytes of
// payload. Frames that are put before the writer next runs leave in one write.
func (q *Queue) Put(kind byte, m proto.Message, size int) {
	if q.add(kind, m, size) {
		q.wake.Raise()
	}
}

// add reports whether the frame is the first in the queue, so that its caller must have it written.
func (q *Queue) add(kind byte, m proto.Message, size int) (first bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.over = q.over || q.bytes > MaxQueued || q.bytes > fairShare && q.shared.Load() > MaxShared; q.over {
		if q.conn != nil {
			_ = q.conn.Close()
		}
		return false
	}
	q.frames = append(q.frames, queued{kind, m, size + frameWeight})
	q.countLocked(size + frameWeight)
	return len(q.frames) == 1
}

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
	q.frames, q.over = nil, true
}

func (q *Queue) forgetLocked(frames []queued) {
	bytes := 0
	for _, f := range frames {
		bytes += f.weight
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
	if q.writing || len(q.frames) == 0 {
		return
	}
	if q.conn != nil && q.bytes <= flushSize && transport.Flushed(ended, q.conn.conn) == nil {
		q.writeLocked(func() error { return nil })
	}
	if len(q.frames) > 0 {
		q.wake.Raise()
	}
}

// Run writes to c until ctx ends. It calls gather before it takes what has been put.
func (q *Queue) Run(ctx context.Context, c *Conn, gather func()) {
	flushed := func() error { return transport.Flushed(ctx, c.conn) }
	for {
		q.mu.Lock()
		if q.conn = c; q.over {
			_ = c.Close()
		}
		for !q.writing && len(q.frames) > 0 {
			q.writeLocked(flushed)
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
	q.frames, q.spare, q.writing = q.spare, nil, true
	q.mu.Unlock()
	if c.writeAll(batch, beforeWrite) != nil {
		_ = c.Close()
	}
	q.mu.Lock()
	q.forgetLocked(batch)
	q.spare, q.writing = batch[:0], false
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

// Converse runs q on c, and passes each frame of one kind to hear, until the connection
// or ctx ends or hear fails. Other kinds go to other, which may be nil. It closes c.
func Converse[M any, P interface {
	*M
	proto.Message
}](ctx context.Context, c *Conn, q *Queue, gather func(), kind byte, hear func(P) error, other func(kind byte, body []byte) error) error {
	ctx, cancel := context.WithCancel(ctx)
	var writer sync.WaitGroup
	defer writer.Wait()
	defer cancel()
	writer.Go(func() {
		defer q.discard()
		defer c.Close()
		q.Run(ctx, c, gather)
	})
	for {
		got, body, err := c.Receive()
		c.widen(len(body))
		switch {
		case err != nil:
		case got == kind:
			m := P(new(M))
			if err = proto.Unmarshal(body, m); err == nil {
				err = hear(m)
			}
		case other != nil:
			err = other(got, body)
		}
		if err != nil {
			return err
		}
	}
}

// SetMax changes the limit on frames. Only the receiver may call it, before any other goroutine sends.
func (c *Conn) SetMax(maxFrame int) { c.max = maxFrame }
