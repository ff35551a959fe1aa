package link

import (
	"context"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/netpoll"
)

// Converse runs q on c, and passes each frame of one kind to hear, until the connection
// or ctx ends or hear fails. Other kinds go to other, which may be nil. It closes c.
func Converse[M any, P interface {
	*M
	proto.Message
}](ctx context.Context, c *Conn, q *Queue, gather func(), kind byte, hear func(P) error, other func(kind byte, body []byte) error) error {
	ctx, cancel := context.WithCancel(ctx)
	var writer sync.WaitGroup
	defer writer.Wait()
	defer cancel()
	context.AfterFunc(ctx, func() { _ = c.Close() }) // The writer may be waiting for the peer.
	writer.Go(func() {
		defer q.discard()
		defer c.Close()
		q.Run(ctx, c, gather)
	})
	in := joiner{conn: c, offered: q.acceptPieces}
	in.pieces.useBlocks = c.whole.useBlocks
	for {
		got, body, own, err := in.next()
		switch {
		case err != nil:
		case got == kind:
			m, unmarshal := P(new(M)), proto.Unmarshal
			if own {
				unmarshal = Unmarshal
			}
			if err = unmarshal(body, m); err == nil {
				err = hear(m)
			}
		case other != nil:
			err = other(got, body)
		}
		if c.releaseBlock(); err != nil {
			return err
		}
	}
}

// joiner reads frames, whether they come whole or in pieces.
type joiner struct {
	conn    *Conn
	offered func()
	pieces  arriving
	turn    turn
}

// next waits for a frame. Its body is the caller's own if it is large, and otherwise valid until the next call.
func (j *joiner) next() (kind byte, body []byte, own bool, err error) {
	for c := j.conn; ; {
		kind, size, err := c.readHeader()
		switch {
		case err != nil:
			return 0, nil, false, err
		case kind != kindPiece:
			body, own, err = c.readBody(size)
			c.widen(size)
			return kind, body, own, err
		case size == 0:
			j.offered()
		default:
			if err := j.readPiece(size); err != nil {
				return 0, nil, false, err
			}
			if body, c.block = j.pieces.take(); body != nil {
				return j.pieces.kind, body, true, nil
			}
			j.turn.giveWay()
		}
	}
}

func (j *joiner) readPiece(size int) (err error) {
	if j.pieces.size == 0 {
		if size -= headerSize; size <= 0 {
			return errBadPiece
		}
		if j.pieces.kind, j.pieces.size, err = j.conn.readHeader(); err != nil {
			return err
		}
	}
	return j.pieces.read(j.conn.in, size)
}

// turn counts the pieces that a goroutine has moved. One that never waits would keep its core for 10 ms.
type turn int

// giveWay lets the process's other connections be read, after about each 0.3 ms of work.
func (t *turn) giveWay() {
	const pieces = 4
	if *t++; *t%pieces == 0 && !netpoll.Await() {
		netpoll.Poll(mono.Now(), 0)
	}
}
