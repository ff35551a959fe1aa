package conduit

import (
	"bytes"
	"errors"
	"io"
	"slices"
)

const (
	bufferSize = 32 << 10
	// maxUnit is the longest line that is read, and maxBlock the longest of HTTP/2's blocks of headers.
	// They are a little over what net/http and grpc-go take by default, which is more than other servers do.
	maxUnit, maxBlock = 1<<20 + bufferSize, 17 << 20
)

// errUnreadable means that the bytes are not in a protocol that the conduit can follow.
var errUnreadable = errors.New("unreadable")

// tap copies a stream and lets a parser read along. Before each wait for more, it passes on all that
// has arrived, parsed or not. So no mistake of a parser's can delay or change a byte, but for those
// that the parser has asked to hold. Its first error sticks.
type tap struct {
	from io.Reader
	to   io.Writer

	buf          []byte
	parsed, sent int // offsets in buf
	limit        int // on the bytes that are not yet parsed
	// hold, if set, says whether the bytes that are not yet parsed must stay here, since they may be replaced.
	hold func(unparsed []byte) bool

	readErr, writeErr error
}

func newTap(from io.Reader, to io.Writer) *tap {
	return &tap{from: from, to: to, limit: maxUnit, buf: make([]byte, 0, bufferSize)}
}

// peek returns the next n bytes, which are valid until the next call.
func (t *tap) peek(n int) ([]byte, error) {
	for len(t.buf)-t.parsed < n {
		if err := t.fill(); err != nil {
			return nil, err
		}
	}
	return t.buf[t.parsed:][:n], nil
}

// await returns once there is a byte to parse.
func (t *tap) await() error {
	_, err := t.peek(1)
	return err
}

// peekLine is peek up to and including a line feed.
func (t *tap) peekLine() ([]byte, error) {
	for searched := 0; ; {
		unparsed := t.buf[t.parsed:]
		if i := bytes.IndexByte(unparsed[searched:], '\n'); i >= 0 {
			return unparsed[:searched+i+1], nil
		}
		searched = len(unparsed)
		if err := t.fill(); err != nil {
			return nil, err
		}
	}
}

// advance moves past n bytes that have been peeked at.
func (t *tap) advance(n int) { t.parsed += n }

// line returns the next line without its ending, and moves past it.
func (t *tap) line() ([]byte, error) {
	line, err := t.peekLine()
	t.advance(len(line))
	return bytes.TrimRight(line, "\r\n"), err
}

// skip moves past n bytes, and calls arrived for each piece of them.
func (t *tap) skip(n uint64, arrived func()) error {
	for n > 0 {
		if _, err := t.peek(1); err != nil {
			return err
		}
		piece := min(n, uint64(len(t.buf)-t.parsed))
		t.advance(int(piece))
		n -= piece
		arrived()
	}
	return nil
}

// replace puts other bytes in the place of the next n, which must have been held.
func (t *tap) replace(n int, with []byte) {
	t.buf = slices.Replace(t.buf, t.parsed, t.parsed+n, with...)
	t.advance(len(with))
}

// finish passes on what is left of a stream that has ended with err.
func (t *tap) finish(err error) error {
	if errors.Is(err, t.readErr) {
		t.send(len(t.buf))
	}
	return err
}

func (t *tap) send(upTo int) {
	if upTo > t.sent && t.writeErr == nil {
		_, t.writeErr = t.to.Write(t.buf[t.sent:upTo])
		t.sent = upTo
	}
}

func (t *tap) fill() error {
	if t.hold != nil && t.hold(t.buf[t.parsed:]) {
		t.send(t.parsed)
	} else {
		t.send(len(t.buf))
	}
	unparsed := t.buf[t.parsed:]
	switch {
	case t.writeErr != nil:
		return t.writeErr
	case t.readErr != nil:
		return t.readErr
	case len(unparsed) >= t.limit:
		return errUnreadable
	case len(unparsed) == 0 && cap(t.buf) > bufferSize:
		t.buf = make([]byte, 0, bufferSize)
	case t.parsed > 0:
		t.buf = append(t.buf[:0], unparsed...)
	}
	t.sent, t.parsed = t.sent-t.parsed, 0
	t.buf = slices.Grow(t.buf, bufferSize/4)
	n, err := t.from.Read(t.buf[len(t.buf):cap(t.buf)])
	t.buf, t.readErr = t.buf[:len(t.buf)+n], err
	return nil
}
