package front

import (
	"errors"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lanternfeed/ebb/internal/host/conduit"
)

// end is one of a pair's connections.
type end struct {
	net.Conn
	// other, if set, has only its last words left once a Write fails.
	other net.Conn
	// wasReset is set by a Write that met a reset. The kernel reports one only once.
	wasReset atomic.Bool
	// ahead has been taken from the connection, and is read first.
	ahead []byte
}

func (e *end) Write(p []byte) (int, error) {
	n, err := e.Conn.Write(p)
	if err != nil {
		e.wasReset.CompareAndSwap(false, errors.Is(err, syscall.ECONNRESET))
	}
	if err != nil && e.other != nil {
		_ = e.other.SetWriteDeadline(time.Now().Add(conduit.LastWords))
	}
	return n, err
}

func (e *end) Read(p []byte) (int, error) {
	if len(e.ahead) > 0 {
		n := copy(p, e.ahead)
		if e.ahead = e.ahead[n:]; len(e.ahead) == 0 {
			e.ahead = nil
		}
		return n, nil
	}
	n, err := e.Conn.Read(p)
	if errors.Is(err, io.EOF) && e.wasReset.Load() {
		err = syscall.ECONNRESET
	}
	return n, err
}

// pass ends the stream to e as err ended the other's: with a close of one direction, or a reset.
func (e *end) pass(err error) { conduit.PassEnd(e.Conn, isClean(err)) }

// passLast is pass after answers that may have been held. A reset would drop what is left of them.
func (e *end) passLast(err error) {
	if !isClean(err) {
		conduit.AwaitDelivery(e.Conn)
	}
	e.pass(err)
}

func isClean(err error) bool { return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) }
