package front

import (
	"slices"
	"sync"
)

const (
	// bufferSize is the most that one read takes from a connection.
	bufferSize = 128 << 10
	// socketRoom is what an idle connection takes without waiting for its peer to read.
	socketRoom = 16 << 10
	// mostAhead is the most room that is made for bytes which a head only promises.
	mostAhead = 1 << 20
)

// Without these pools, the collector takes two fifths of the front's time on large bodies, and sets baseline's p99.
var (
	buffers = sync.Pool{New: func() any { return new([bufferSize]byte) }}
	bodies  = sync.Pool{New: func() any { return new([]byte) }}
)

// takeBytes returns an empty slice with room for size bytes, up to mostAhead. A negative size is an unknown one.
func takeBytes(size int) []byte {
	if size >= 0 && size <= socketRoom {
		return make([]byte, 0, size)
	}
	return slices.Grow(*bodies.Get().(*[]byte), min(max(size, 1), mostAhead))
}

// recycleBytes takes a slice that nothing will read again.
func recycleBytes(b []byte) {
	if cap(b) > socketRoom && cap(b) <= 2*mostAhead {
		bodies.Put(new(b[:0]))
	}
}
