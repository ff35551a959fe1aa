package front

import (
	"net"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/host/conduit"
)

// habit is how many closes in a row show that they are the backend's way, and no restart.
const habit = 3

// abrupt learns the refusals after which an HTTP/1 backend closes without having said so. The caller's next
// request races that close, and would lose more often for the front's hop. It is safe for concurrent use.
type abrupt struct {
	// within is how soon after a refusal a close belongs to it.
	within time.Duration

	mu     sync.Mutex
	inARow map[int]int // closes, by status
}

// refusal is an answer that was no success, and left its connection open. Its zero value is none.
type refusal struct {
	status int
	at     time.Time
}

// followed notes what came next after a refusal: the backend's close, or anything else.
func (a *abrupt) followed(r refusal, closed bool) {
	if r.status == 0 {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if closed && time.Since(r.at) < a.within {
		a.inARow[r.status]++
	} else {
		delete(a.inARow, r.status)
	}
}

// closes waits for the close behind a refusal, if the backend has that habit, and reports whether it came.
func (a *abrupt) closes(r refusal, backend net.Conn) bool {
	a.mu.Lock()
	expected := a.inARow[r.status] >= habit
	a.mu.Unlock()
	for ; expected; time.Sleep(endWait / 50) {
		if conduit.HasLeft(backend) {
			return true
		}
		if expected = time.Since(r.at) < a.within; !expected {
			a.followed(r, false)
		}
	}
	return false
}
