package front

import (
	"bufio"
	"errors"
	"io"
	"math"
	"slices"
	"strings"
)

// maxHead is the longest HTTP/1 head that is read. After a longer one the connection is only copied.
const maxHead = 1 << 20

var errLongHead = errors.New("the head is too long to read along with")

// tap lets a parser read along with bytes that go from one connection to another. Whatever the
// parser makes of them, they go on unchanged, and before it waits for more.
type tap struct {
	*bufio.Reader
	from io.Reader
	to   io.Writer
	// unsent ends with what the Reader has buffered, and then with the bytes that it is to get again.
	unsent []byte
	again  int
	early  int // how much of its start has been sent all the same
	mode   tapMode
	budget int   // bytes that may still be read
	err    error // of from, sticky
}

type tapMode int

const (
	forward tapMode = iota
	hold
	keep // forward, but stay in unsent for a rewind
)

func newTap(from io.Reader, to io.Writer) *tap {
	t := &tap{from: from, to: to, budget: math.MaxInt}
	t.Reader = buffered(t.fill)
	return t
}

func (t *tap) fill(p []byte) (int, error) {
	if t.again > 0 {
		n := copy(p, t.unsent[len(t.unsent)-t.again:])
		t.again -= n
		return n, nil
	}
	switch t.mode {
	case forward:
		t.send(len(t.unsent))
	case keep:
		t.write(len(t.unsent))
	case hold:
	}
	if t.err != nil {
		return 0, t.err
	}
	if t.budget <= 0 {
		return 0, errLongHead
	}
	var n int
	n, t.err = t.from.Read(p[:min(len(p), 4*bufferSize)])
	t.unsent, t.budget = append(t.unsent, p[:n]...), t.budget-n
	return n, t.err
}

// head runs a parser of heads, with a bound on its memory.
func (t *tap) head(parse func(*bufio.Reader) error) error {
	t.budget = maxHead
	defer func() { t.budget = math.MaxInt }()
	return parse(t.Reader)
}

// parsed is how much of unsent the parser has taken.
func (t *tap) parsed() int { return max(0, len(t.unsent)-t.again-t.Buffered()) }

// line reads a line of any length. The tap must be holding or keeping.
func (t *tap) line() ([]byte, error) {
	for start := t.parsed(); ; {
		if _, err := t.ReadSlice('\n'); !errors.Is(err, bufio.ErrBufferFull) {
			return t.unsent[start:t.parsed()], err
		}
	}
}

// startsWith reports whether the next bytes are prefix, in any case. It holds them only while they may be.
func (t *tap) startsWith(prefix string) bool {
	defer func(mode tapMode) { t.mode = mode }(t.mode)
	for n := 1; n <= len(prefix); n, t.mode = n+1, hold {
		if next, _ := t.Peek(n); !strings.EqualFold(string(next), prefix[:n]) {
			return false
		}
	}
	return true
}

// replace changes bytes that have been parsed and not sent.
func (t *tap) replace(from, to int, with []byte) {
	t.unsent = slices.Replace(t.unsent, from, to, with...)
}

// rewind has the parser go on from a place in unsent.
func (t *tap) rewind(to int) {
	t.again = len(t.unsent) - to
	t.Reset(readerFunc(t.fill))
}

// flush sends what the parser has taken.
func (t *tap) flush() { t.send(t.parsed()) }

// write needs no error. A connection that cannot be written to ends for its reader too, who first
// reads what is left, such as a backend's refusal of a body that it has not waited for.
func (t *tap) write(upTo int) {
	if upTo > t.early {
		if _, err := t.to.Write(t.unsent[t.early:upTo]); err != nil && t.err == nil {
			t.err = io.EOF
		}
		t.early = upTo
	}
}

// send writes the first n bytes, and lets go of them.
func (t *tap) send(n int) {
	t.write(n)
	t.early -= n
	t.unsent = t.unsent[:copy(t.unsent, t.unsent[n:])]
	if cap(t.unsent) > 16*bufferSize && n > 0 && len(t.unsent) < bufferSize { // A held answer has left.
		t.unsent = slices.Clone(t.unsent)
	}
}

// copyRest stops reading along. It returns the error that ended from.
func (t *tap) copyRest() error {
	t.mode = forward
	for buffer := make([]byte, bufferSize); t.err == nil || len(t.unsent) > 0; {
		_, _ = t.fill(buffer)
	}
	return t.err
}
