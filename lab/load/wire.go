package load

import (
	"context"
	"encoding/binary"
	"net"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/wire/link"
	"github.com/lanternfeed/ebb/transport"
)

// Order tells a client process to make one request. Times count from the run's start.
type Order struct {
	ID              uint64
	Scheduled, Sent time.Duration
}

// The kinds of frame.
const (
	kindOrder byte = iota + 1
	kindEnd
)

const (
	orderBytes  = 24
	redialEvery = 10 * time.Millisecond
)

var le = binary.LittleEndian

// Outlet is the generator's connection to one client process. It dials again
// when that process is replaced.
type Outlet struct {
	conn atomic.Pointer[link.Conn]
}

// Dial returns once the process at addr has answered. The outlet lasts until ctx ends.
func Dial(ctx context.Context, addr string) (*Outlet, error) {
	o := &Outlet{}
	if err := o.connect(ctx, addr); err != nil {
		return nil, err
	}
	go func() {
		for open := true; open; open = o.connect(ctx, addr) == nil {
			conn := o.conn.Load()
			stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
			_, _, _ = conn.Receive() // Nothing is ever sent back, so this waits for the end.
			stop()
			_ = conn.Close()
		}
	}()
	return o, nil
}

func (o *Outlet) connect(ctx context.Context, addr string) error {
	for ctx.Err() == nil {
		if conn, err := (transport.Config{}).Dial(ctx, addr); err == nil {
			o.conn.Store(link.New(conn, orderBytes))
			return nil
		}
		time.Sleep(redialEvery)
	}
	return ctx.Err()
}

// Send never blocks. An order for a dead process is lost, and the checker counts
// it as a missing reply.
func (o *Outlet) Send(order Order) {
	_ = o.conn.Load().SendFunc(kindOrder, func(b []byte) ([]byte, error) {
		return le.AppendUint64(le.AppendUint64(le.AppendUint64(b, order.ID), uint64(order.Scheduled)), uint64(order.Sent)), nil
	})
}

// End says that there will be no more orders.
func (o *Outlet) End() { _ = o.conn.Load().Send(kindEnd) }

// Receive passes a generator's orders to take, which must not block. It returns
// nil after the last one.
func Receive(conn net.Conn, take func(Order)) error {
	frames := link.New(conn, orderBytes)
	for {
		kind, b, err := frames.Receive()
		if err != nil || kind == kindEnd {
			return err
		}
		if len(b) == orderBytes {
			take(Order{ID: le.Uint64(b), Scheduled: time.Duration(le.Uint64(b[8:])), Sent: time.Duration(le.Uint64(b[16:]))})
		}
	}
}
