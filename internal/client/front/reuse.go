package front

import "sync"

// reuseMemory is about how many connections it takes to change the front's mind.
const reuseMemory = 16

// reuse learns whether HTTP/1 callers keep their connections. It is safe for concurrent use.
type reuse struct {
	mu   sync.Mutex
	lead int // of those that were used again, over those that were not
}

// note is for a connection that was left open after its first answer, on a route.
func (r *reuse) note(again bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if again {
		r.lead = min(r.lead+1, reuseMemory)
	} else {
		r.lead = max(r.lead-1, 0)
	}
}

func (r *reuse) usual() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.lead > 0
}
