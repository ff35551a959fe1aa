package agent

import (
	"encoding/binary"
	"errors"
	"math"
	"time"

	"github.com/lanternfeed/ebb/internal/wire/lanewire"
)

// The kinds of frame that an application sends.
const (
	beginFrame = iota + 1
	doneFrame
	endFrame
	callFrame
	splitFrame
	workFrame
	workedFrame
	returnFrame
	loadFrame
	spentFrame
	restedFrame
)

// The kinds of frame that the agent sends.
const (
	holdFrame = iota + 65
	runFrame
	resultFrame
	partFrame
	replyFrame
	trailFrame
)

// maxFrame leaves room for a call that is too large, so that it fails its plan and not the session.
const maxFrame = 2 * lanewire.MaxFrame

var errShortFrame = errors.New("the frame ends inside a field")

// reader takes a frame's fields in order. After an error they are all zero.
type reader struct {
	rest []byte
	err  error
}

func (r *reader) take(n uint64) []byte {
	if n > uint64(len(r.rest)) {
		r.rest, r.err = nil, errShortFrame
		return make([]byte, min(n, 8))
	}
	field := r.rest[:n]
	r.rest = r.rest[n:]
	return field
}

func (r *reader) int() int64              { return int64(binary.LittleEndian.Uint64(r.take(8))) }
func (r *reader) float() float64          { return math.Float64frombits(uint64(r.int())) }
func (r *reader) duration() time.Duration { return time.Duration(max(r.int(), 0)) }
func (r *reader) length() uint64          { return uint64(binary.LittleEndian.Uint32(r.take(4))) }
func (r *reader) text() string            { return string(r.bytes()) }

// bytes is valid until the next frame is received.
func (r *reader) bytes() []byte { return r.take(r.length()) }

// error reads a text that is empty for none.
func (r *reader) error() error {
	if text := r.text(); text != "" {
		return errors.New(text)
	}
	return nil
}

func list[T any](r *reader, item func() T) (items []T) {
	for n := r.length(); n > 0 && r.err == nil; n-- {
		items = append(items, item())
	}
	return items
}

// frame is one that is being written. Its length is filled in when it is sent.
type frame []byte

const frameHeader = 5

func newFrame(kind byte, id int64) frame {
	return append(make(frame, frameHeader-1, 256), kind).int(id)
}

func (f frame) int(n int64) frame              { return binary.LittleEndian.AppendUint64(f, uint64(n)) }
func (f frame) duration(d time.Duration) frame { return f.int(int64(d)) }
func (f frame) float(x float64) frame          { return f.int(int64(math.Float64bits(x))) }
func (f frame) length(n int) frame             { return binary.LittleEndian.AppendUint32(f, uint32(n)) }
func (f frame) text(s string) frame            { return append(f.length(len(s)), s...) }
func (f frame) bytes(b []byte) frame           { return append(f.length(len(b)), b...) }

func (f frame) error(err error) frame {
	if err == nil {
		return f.text("")
	}
	return f.text(err.Error())
}

func (f frame) sealed() []byte {
	binary.LittleEndian.PutUint32(f, uint32(len(f)-frameHeader))
	return f
}
