package link

import "google.golang.org/protobuf/proto"

// Batch gathers frames, so that those for one Conn leave in one write. The zero
// value is empty. It is not safe for concurrent use.
type Batch struct{ pending []pending }

type pending struct {
	to     *Conn
	frames *[]byte
}

// Add appends a frame whose body is m to what is due to a Conn.
func (b *Batch) Add(to *Conn, kind byte, m proto.Message) error {
	i := 0
	for i < len(b.pending) && b.pending[i].to != to {
		i++
	}
	if i == len(b.pending) {
		b.pending = append(b.pending, pending{to, emptyFrames()})
	}
	return to.appendFrame(b.pending[i].frames, kind, marshal(m))
}

// Flush writes to each Conn, in the order in which they were first added to. A
// Conn that cannot be written to fails its Receive.
func (b *Batch) Flush() {
	for _, p := range b.pending {
		_, _ = p.to.conn.Write(*p.frames)
		frames.Put(p.frames)
	}
	b.pending = b.pending[:0]
}
