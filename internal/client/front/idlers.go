package front

import (
	"container/list"
	"sync"
	"time"
)

// mostOrphans take about 120 MiB.
const mostOrphans = 4096

// idlers are the callers that have no request in hand, HTTP/2 ones apart.
//
// A backend's close of an idle connection is not passed on, since after a hold it could cross a request that would have
// been in time. But some callers leave it to the server to close. So only so many orphans, which have no backend
// connection, are kept, and the one that has been idle longest makes room.
type idlers struct {
	backends *backends
	limit    int

	mu      sync.Mutex
	callers list.List // of *visitor, longest idle first
}

// during counts v as idle while it runs wait, which it ends if v must make room.
func (s *idlers) during(v *visitor, wait func()) {
	s.mu.Lock()
	if s.fullLocked() {
		s.dismissLocked()
	}
	place := s.callers.PushBack(v)
	s.mu.Unlock()
	wait()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.callers.Remove(place)
	_ = v.caller.SetReadDeadline(time.Time{}) // A request that has begun is served.
}

func (s *idlers) full() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.fullLocked()
}

func (s *idlers) fullLocked() bool {
	return s.callers.Len() >= s.limit && s.callers.Len()-s.backends.idleCount() >= s.limit
}

func (s *idlers) dismissLocked() {
	for place := s.callers.Front(); place != nil; place = place.Next() {
		if v := place.Value.(*visitor); !s.backends.keepsFor(v) {
			s.callers.Remove(place)
			_ = v.caller.SetReadDeadline(time.Now())
			return
		}
	}
}
