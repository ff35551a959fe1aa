package link

import (
	"context"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/wait"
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
	bytes   int
	writing bool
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
	q.mu.Lock()
	defer q.mu.Unlock()
	q.putLocked(kind, m, size)
}

func (q *Queue) putLocked(kind byte, m proto.Message, size int) {
	if q.over = q.over || q.bytes > MaxQueued || q.bytes > fairShare && q.shared.Load() > MaxShared; q.over {
		if q.conn != nil {
			_ = q.conn.Close()
		}
		return
	}
	q.frames = append(q.frames, queued{kind, m, size + frameWeight})
	q.countLocked(size + frameWeight)
	q.wake.Raise()
}

func (q *Queue) countLocked(bytes int) {
	q.bytes += bytes
	q.shared.Add(int64(bytes))
}

// discard drops what is queued, and whatever is put later.
func (q *Queue) discard() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.countLocked(-q.bytes)
	q.frames, q.over = nil, true
}

var ended = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

// Send is Put, but writes a small frame at once if nothing is ahead of it.
func (q *Queue) Send(kind byte, m proto.Message, size int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.conn == nil || q.writing || len(q.frames) > 0 || size > writeSize || transport.Flushed(ended, q.conn.conn) != nil {
		q.putLocked(kind, m, size)
	} else if q.conn.SendProto(kind, m) != nil {
		_ = q.conn.Close()
	}
}

// Run writes to c until ctx ends. It calls gather before it takes what has been put.
func (q *Queue) Run(ctx context.Context, c *Conn, gather func()) {
	var batch []queued
	for {
		q.mu.Lock()
		for _, f := range batch {
			q.countLocked(-f.weight)
		}
		clear(batch)
		batch, q.frames = q.frames, batch[:0]
		if q.conn, q.writing = c, len(batch) > 0; q.over {
			_ = c.Close()
		}
		q.mu.Unlock()
		if len(batch) > 0 {
			if c.writeAll(ctx, batch) != nil {
				_ = c.Close()
			}
			continue
		}
		select {
		case <-q.wake:
			gather()
		case <-ctx.Done():
			return
		}
	}
}

func (c *Conn) writeAll(ctx context.Context, batch []queued) error {
	buf := emptyFrames()
	defer frames.Put(buf)
	for i, f := range batch {
		if err := c.appendFrame(buf, f.kind, marshal(f.m)); err != nil {
			return err
		}
		if len(*buf) < writeSize && i < len(batch)-1 {
			continue
		}
		if err := transport.Flushed(ctx, c.conn); err != nil {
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
