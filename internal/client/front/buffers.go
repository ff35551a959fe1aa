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
)

// Without these pools, the collector takes two fifths of the front's time on large bodies, and sets baseline's p99.
var (
	buffers = sync.Pool{New: func() any { return new([bufferSize]byte) }}
	bodies  = sync.Pool{New: func() any { return new([]byte) }}
)

// takeBytes returns an empty slice with room for size bytes. A negative size is an unknown one.
func takeBytes(size int) []byte {
	if size >= 0 && size <= socketRoom {
		return make([]byte, 0, size)
	}
	return slices.Grow(*bodies.Get().(*[]byte), max(size, 1))
}

// recycleBytes takes a slice that nothing will read again.
func recycleBytes(b []byte) {
	if cap(b) > socketRoom {
		bodies.Put(new(b[:0]))
	}
}
