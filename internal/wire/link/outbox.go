package link

import (
	"sync"

	"google.golang.org/protobuf/proto"
)

// Outbox lets a goroutine put frames on Queues while it holds a lock, and write them itself
// once it has let go. That spares the wake-up of a writer, which costs more than the write.
// The zero value is ready, and any goroutine may use it.
type Outbox struct {
	mu     sync.Mutex
	queues []*Queue
	next   int
}

// Put is q.Put, but the frame may wait for Flush. The blocks are released once it has been written.
func (o *Outbox) Put(q *Queue, kind byte, m proto.Message, size int, held ...*Block) {
	if q.add(queued{kind, m, size + frameWeight, held}) {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.queues = append(o.queues, q)
	}
}

// Flush sends all that has been put, in one write for each Queue. It never waits for a peer.
func (o *Outbox) Flush() {
	for q := o.take(); q != nil; q = o.take() {
		q.flush()
	}
}

func (o *Outbox) take() (q *Queue) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.next == len(o.queues) {
		return nil
	}
	q, o.queues[o.next] = o.queues[o.next], nil
	if o.next++; 2*o.next >= len(o.queues) {
		rest := copy(o.queues, o.queues[o.next:])
		clear(o.queues[rest:])
		o.queues, o.next = o.queues[:rest], 0
	}
	return q
}
