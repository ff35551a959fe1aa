package front

import (
	"sync"
	"sync/atomic"
)

// bodyCopy is a request's body, kept for a plan.
type bodyCopy struct {
	planned atomic.Bool // a plan has begun

	mu   sync.Mutex
	body []byte
	lost error // why it has been given up
}

// expect makes room for a body of the given size, which is negative if it is not known. It does nothing the second time.
func (b *bodyCopy) expect(size int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch {
	case b.body != nil || b.lost != nil:
	case size > maxBody:
		b.lost = errTooLarge
	default:
		b.body = takeBytes(size)
	}
}

// collect adds to the body, and reports whether that is still fit for a plan.
func (b *bodyCopy) collect(data []byte) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.body)+len(data) > maxBody {
		b.body, b.lost = nil, errTooLarge
	}
	if b.lost == nil {
		b.body = append(b.body, data...)
	}
	return b.lost == nil
}

// sentBody returns what has been collected, or why that has been given up.
func (b *bodyCopy) sentBody() ([]byte, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.body, b.lost
}

// dropBody frees the memory of a call that can have no plan any more, while it waits for a stalled backend.
func (b *bodyCopy) dropBody() { b.giveUp(errStalled) }

func (b *bodyCopy) giveUp(why error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.lost == nil {
		b.body, b.lost = nil, why
	}
}

// recycle gives up the body after the race, unless a plan has begun, which may still be reading it.
func (b *bodyCopy) recycle() {
	if body, _ := b.sentBody(); !b.planned.Load() {
		recycleBytes(body)
	}
}
