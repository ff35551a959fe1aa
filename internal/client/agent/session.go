package agent

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"

	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/client"
	"github.com/lanternfeed/ebb/internal/client/room"
	"github.com/lanternfeed/ebb/internal/wire/link"
)

// mostUnstarted bounds the requests that wait while the frames behind them are read.
const mostUnstarted = 1024

// session is one process's connection.
type session struct {
	*Agent
	conn    net.Conn
	ctx     context.Context
	end     context.CancelFunc
	process client.Process
	cpu     *interpreter

	// These belong to the goroutine that reads.
	requests  map[int64]*request
	unstarted []*request
	refused   map[int64]*room.Seat
	works     map[int64]*work

	toldOfBadField sync.Once

	wake   wait.Signal
	mu     sync.Mutex // guards the rest
	unsent net.Buffers
	queued int
}

func newSession(a *Agent, conn net.Conn) *session {
	s := &session{Agent: a, conn: conn, cpu: newInterpreter(&a.costs), requests: map[int64]*request{}, refused: map[int64]*room.Seat{}, works: map[int64]*work{}, wake: wait.NewSignal()}
	s.process.Room.SetMaxHeld(a.MaxHeld)
	s.ctx, s.end = context.WithCancel(a.ctx)
	return s
}

// run returns nil when the connection ends, and an error for a frame that breaks the protocol.
func (s *session) run() error {
	defer s.end()
	defer func() { s.open.Add(-int64(len(s.unstarted))) }()
	context.AfterFunc(s.ctx, func() { s.conn.Close() })
	go s.write()
	for in := link.New(s.conn, maxFrame); ; {
		kind, body, err := in.Receive()
		if errors.Is(err, link.ErrTooLarge) {
			return err
		} else if err != nil {
			return nil
		}
		if err := s.handle(kind, &reader{rest: body}); err != nil {
			return fmt.Errorf("a frame of kind %d: %w", kind, err)
		}
		// After a pause of the agent's, most of the requests that await it have ended, and should start no plan.
		if !in.Buffered() || len(s.unstarted) == mostUnstarted {
			for _, r := range s.unstarted {
				go r.serve()
			}
			clear(s.unstarted)
			s.unstarted = s.unstarted[:0]
		}
	}
}

// handle ignores kinds and trailing fields that it does not know, so that the protocol can grow.
func (s *session) handle(kind byte, in *reader) error {
	switch id := in.int(); kind {
	case beginFrame:
		return s.begin(id, in)
	case doneFrame:
		if r := s.requests[id]; r != nil {
			r.baselineEnded()
		}
	case endFrame:
		s.finish(id, in)
	case callFrame:
		s.call(id, in)
	case splitFrame:
		s.split(id, in)
	case workFrame:
		s.beginWork(id, in)
	case workedFrame:
		s.endWork(id, in)
	case returnFrame:
		s.returned(id, in)
	case loadFrame:
		s.process.SetLoad(in.duration(), int(in.int()))
	case spentFrame:
		s.spent(id, in)
	case restedFrame:
		s.process.Room.Rested(in.text(), in.duration())
	}
	return in.err
}

// send never waits. A process that reads nothing loses its session.
func (s *session) send(f frame) { s.sendWhile(context.Background(), f) }

// sendWhile sends a frame unless ctx has ended. So it is ahead of any frame that is sent because of that end.
func (s *session) sendWhile(ctx context.Context, f frame) (sent bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.queued > link.MaxQueued {
		s.end()
	} else if sent = ctx.Err() == nil; sent {
		s.unsent, s.queued = append(s.unsent, f.sealed()), s.queued+cap(f)
		s.wake.Raise()
	}
	return sent
}

func (s *session) write() {
	defer s.end()
	for {
		select {
		case <-s.wake:
		case <-s.ctx.Done():
			return
		}
		s.mu.Lock()
		batch := s.unsent
		s.unsent, s.queued = nil, 0
		s.mu.Unlock()
		// What a process that has gone sent last is still to be read, and its reader sees the end.
		_, _ = batch.WriteTo(s.conn)
	}
}
