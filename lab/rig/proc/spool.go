package proc

import (
	"bytes"
	"errors"
	"io"
	"os"
	"slices"
)

// Spool is a file in memory that a child writes lines to. Unlike a pipe or a
// disk it never makes the writer wait or wake anyone, and unlike a buffer it
// keeps every line through a kill.
type Spool struct {
	file   *os.File
	offset int64
	buf    []byte // holds an unfinished line between calls
}

// Lines calls visit with each line written since the last call, and frees its
// memory. A line is valid only during its visit.
func (s *Spool) Lines(visit func(line []byte)) error {
	for {
		s.buf = slices.Grow(s.buf, 16<<10)
		n, err := s.file.ReadAt(s.buf[len(s.buf):cap(s.buf)], s.offset)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		s.buf = s.buf[:len(s.buf)+n]
		whole := bytes.LastIndexByte(s.buf, '\n') + 1
		for line := range bytes.Lines(s.buf[:whole]) {
			visit(line)
		}
		s.buf = slices.Delete(s.buf, 0, whole)
		s.advance(int64(n))
		if err != nil {
			return nil
		}
	}
}

// advance frees memory in small steps, because the writer waits for each.
func (s *Spool) advance(n int64) {
	const step = 64 << 10
	from, to := s.offset/step*step, (s.offset+n)/step*step
	s.offset += n
	if to > from {
		release(s.file, from, to-from)
	}
}

// Close frees the spool.
func (s *Spool) Close() { _ = s.file.Close() }
