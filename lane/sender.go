package lane

import (
	"context"
	"net"

	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	"github.com/lanternfeed/ebb/internal/wire/link"
	"github.com/lanternfeed/ebb/transport"
)

// sender is a link on which calls and replies take turns. A link's writes never wait, and it breaks
// when they pile up. That suits extra work, but baseline would rather wait than fail.
type sender struct {
	conn net.Conn
	link *link.Conn
	turn chan struct{}
}

func newSender(conn net.Conn) *sender {
	return &sender{conn: conn, link: link.New(conn, lanewire.MaxLaneFrame), turn: make(chan struct{}, 1)}
}

// lock waits until the frames before have left, and gives the right to send one more.
func (s *sender) lock(ctx context.Context) error {
	select {
	case s.turn <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	err := transport.Flushed(ctx, s.conn)
	if err != nil {
		s.unlock()
	}
	return err
}

func (s *sender) unlock() { <-s.turn }
