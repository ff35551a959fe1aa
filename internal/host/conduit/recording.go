package conduit

import (
	"slices"
	"sync"
)

var chunks = sync.Pool{New: func() any { return new([bufferSize]byte) }}

// recording is a copy of a request, in pooled chunks. One buffer would have to be copied each time that it grew, while the request waited.
type recording struct {
	pieces [][]byte
	size   int
}

func (r *recording) add(b []byte) {
	for len(b) > 0 {
		if r.size%bufferSize == 0 {
			r.pieces = append(r.pieces, chunks.Get().(*[bufferSize]byte)[:0])
		}
		last := &r.pieces[len(r.pieces)-1]
		n := min(len(b), bufferSize-len(*last))
		*last, b, r.size = append(*last, b[:n]...), b[n:], r.size+n
	}
}

func (r *recording) bytes() []byte { return slices.Concat(r.pieces...) }

func (r *recording) release() {
	for _, piece := range r.pieces {
		chunks.Put((*[bufferSize]byte)(piece[:bufferSize]))
	}
}
