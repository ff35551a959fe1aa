package proc

import (
	"errors"
	"io"
	"os"
	"time"
)

const (
	pollEvery = 20 * time.Millisecond
	// releaseStep is small because the writer waits for each release.
	releaseStep = 64 << 10
)

// Spool is a file in memory that a child writes to. Unlike a pipe or a disk it
// never makes the writer wait or wake anyone, and unlike a buffer it keeps every
// write through a kill. Memory is freed as it is read.
type Spool struct {
	file   *os.File
	offset int64
	ended  <-chan struct{}
}

// Read waits for the child to write, and returns io.EOF after all that it ever wrote.
func (s *Spool) Read(p []byte) (int, error) {
	for last := false; ; {
		n, err := s.file.ReadAt(p, s.offset)
		if n > 0 {
			s.advance(int64(n))
			return n, nil
		}
		if last || !errors.Is(err, io.EOF) {
			return 0, err
		}
		// All spools wake at the same instants, which costs one wake-up and not many.
		select {
		case <-time.After(time.Until(time.Now().Truncate(pollEvery).Add(pollEvery))):
		case <-s.ended:
			last = true
		}
	}
}

func (s *Spool) advance(n int64) {
	from, to := s.offset/releaseStep*releaseStep, (s.offset+n)/releaseStep*releaseStep
	s.offset += n
	if to > from {
		release(s.file, from, to-from)
	}
}

// Close frees the spool.
func (s *Spool) Close() { _ = s.file.Close() }
