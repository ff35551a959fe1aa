package main

import (
	"io"
	"sync"
	"time"
)

const (
	// logPatience is well under an election's timeout.
	logPatience = 100 * time.Millisecond
	// maxLogBacklog is in bytes. Lines past it are dropped.
	maxLogBacklog = 4 << 20
)

// A logWriter keeps a log that hangs, as on a hung disk or a full pipe, from stopping whoever writes to it.
// While the log keeps up, a line has been written when Write returns, so a crash loses none.
type logWriter struct {
	to io.Writer

	mu      sync.Mutex
	backlog []byte
	writing bool
}

// Write never fails. It waits only if no earlier line is still on its way.
func (w *logWriter) Write(line []byte) (int, error) {
	w.mu.Lock()
	if len(w.backlog) < maxLogBacklog {
		w.backlog = append(w.backlog, line...)
	}
	behind := w.writing
	w.writing = true
	w.mu.Unlock()
	if !behind {
		written := make(chan struct{})
		go w.drain(written)
		select {
		case <-written:
		case <-time.After(logPatience):
		}
	}
	return len(line), nil
}

func (w *logWriter) drain(written chan<- struct{}) {
	defer close(written)
	for lines := w.take(); len(lines) > 0; lines = w.take() {
		_, _ = w.to.Write(lines) // There is nowhere to report an error.
	}
}

func (w *logWriter) take() (lines []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	lines, w.backlog, w.writing = w.backlog, nil, len(w.backlog) > 0
	return lines
}
