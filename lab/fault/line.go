package fault

import (
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	// retransmitAfter is Linux's least retransmission timeout. It doubles for
	// each further loss of the same data.
	retransmitAfter = 200 * time.Millisecond
	maxRetransmits  = 6
	// maxHeld bounds the bytes on one line.
	maxHeld = 16 << 20
)

var errOverflow = errors.New("fault: too much data is held on an impaired link")

// line carries one direction of a connection to its sink, in order. On a healthy
// line with nothing held, a write goes straight to the sink.
type line struct {
	sink io.WriteCloser

	mu       sync.Mutex // never held while the sink is called
	cond     Condition
	rnd      *rand.Rand
	queue    []packet
	held     int
	draining bool  // drain is running, and owns the sink
	lost     bool  // the present cut has dropped something
	err      error // sticky
}

// packet is one write, or with no data the end of the stream.
type packet struct {
	data []byte
	due  time.Time
}

func (l *line) Write(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	taken, err := l.hold(p)
	switch {
	case err != nil:
		return 0, err
	case taken:
		return len(p), nil
	}
	return l.sink.Write(p)
}

// Close ends the stream. The end travels like data.
func (l *line) Close() error {
	if taken, _ := l.hold(nil); taken {
		return nil
	}
	return l.sink.Close()
}

// hold takes p unless it can go straight through.
func (l *line) hold(p []byte) (taken bool, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.err != nil:
		return false, l.err
	case l.cond == Condition{} && !l.draining:
		return false, nil
	case l.cond.Cut && !l.cond.DeliverLate:
		l.lost = true
		return true, nil
	case l.held+len(p) > maxHeld:
		l.err = errOverflow
		return false, l.err
	}
	l.queue = append(l.queue, packet{slices.Clone(p), time.Now().Add(l.delayLocked())})
	l.held += len(p)
	l.wakeLocked()
	return true, nil
}

func (l *line) delayLocked() time.Duration {
	d := l.cond.Delay + time.Duration(l.rnd.Float64()*float64(l.cond.Jitter))
	for i := 0; i < maxRetransmits && l.rnd.Float64() < l.cond.Loss; i++ {
		d += retransmitAfter << i
	}
	return d
}

// set changes the condition, and reports whether a cut that lost data has ended.
// The stream then has a hole, so the line carries nothing more.
func (l *line) set(c Condition) (broken bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.cond = c
	if l.lost && !c.Cut {
		l.queue, l.err = nil, io.ErrClosedPipe
		return true
	}
	l.wakeLocked()
	return false
}

func (l *line) isCut() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.cond.Cut
}

func (l *line) wakeLocked() {
	if !l.draining && !l.cond.Cut && len(l.queue) > 0 {
		l.draining = true
		go l.drain()
	}
}

func (l *line) drain() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.queue) > 0 && !l.cond.Cut {
		next := l.queue[0]
		l.queue, l.held = l.queue[1:], l.held-len(next.data)
		l.mu.Unlock()
		err := l.deliver(next)
		l.mu.Lock()
		if err != nil {
			l.queue, l.err = nil, err
		}
	}
	l.draining = false
}

func (l *line) deliver(p packet) error {
	time.Sleep(time.Until(p.due))
	if p.data == nil {
		return l.sink.Close()
	}
	_, err := l.sink.Write(p.data)
	if err != nil {
		_ = l.sink.Close() // The stream's end may have been queued behind this.
	}
	return err
}
