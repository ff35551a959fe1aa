package wait

import "sync"

// Turn is a lock for a holder that may itself wait, for a disk, a peer or a timer. Unlike sync.Mutex,
// it lets a test's virtual time pass while others wait for it. The zero value is unlocked.
type Turn struct {
	mu    sync.Mutex
	freed sync.Cond
	taken bool
}

// Lock waits for the turn.
func (t *Turn) Lock() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.freed.L == nil {
		t.freed.L = &t.mu
	}
	for t.taken {
		t.freed.Wait()
	}
	t.taken = true
}

// Unlock passes the turn on.
func (t *Turn) Unlock() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.taken = false
	t.freed.Signal()
}
