package conduit

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"

	"golang.org/x/net/http2"
)

// initialWindow is a new connection's flow-control window. With less than lowWindow left, a whole frame no longer fits.
const initialWindow, lowWindow = 1<<16 - 1, 16 << 10

var errInterrupted = errors.New("the read was interrupted")

// holdStream holds back the HTTP/2 call that starts at the parser's place, while extra work has its slot.
//
// A hold delays only calls that must wait themselves. The frames that earlier calls need overtake it.
// Where the protocol does not allow that, the hold ends, and the server deals with the call.
func (c *calls) holdStream(t *tap, id uint32) error {
	k := c.begin(id, ordinary)
	if !k.slot.MustWait() {
		return nil
	}
	c.held.Store(id)
	k.Asked()
	held, release := context.WithCancel(c.ctx)
	var waiting sync.WaitGroup
	waiting.Go(func() { k.slot.Wait(held); release() })
	t.from.stop = held.Done()
	c.passEarlierCalls(t, id)
	if t.from.stop = nil; errors.Is(t.readErr, errInterrupted) {
		t.readErr = nil
	}
	release()
	if waiting.Wait(); c.held.Swap(0) == id {
		return nil
	}
	// Its caller will repeat it, so the backend must get no more.
	t.buf = t.buf[:t.parsed]
	_, err := io.Copy(io.Discard, &t.from)
	return cmp.Or(err, io.EOF)
}

// refuseHeld is for when the backend has closed the connection between two frames, as one does that finds it idle.
// It tells the caller that a held call and those after it have not been run, so that they are repeated elsewhere.
func (c *calls) refuseHeld(t *tap) {
	if id := c.held.Swap(0); id != 0 && t.writeErr == nil {
		t.writeErr = http2.NewFramer(t.to, nil).WriteGoAway(max(id, 2)-2, http2.ErrCodeNo, nil)
	}
}

// passEarlierCalls reads on behind the held stream. It returns when a read fails, or the hold would delay another call.
func (c *calls) passEarlierCalls(t *tap, id uint32) {
	for held := 0; ; {
		f, err := peekFrameHeader(t, held)
		size := frameHeaderSize + int(f.Length)
		if err != nil || c.drainsWindow(held+size) && c.isSendingBelow(id) {
			return
		}
		b, err := t.peek(held + size)
		switch {
		case err != nil:
			return
		case f.StreamID < id && mayOvertake(f):
			frame := slices.Clone(b[held:])
			copy(b[size:], b[:held])
			copy(b, frame)
			_ = skipFrame(t, f, c.get(f.StreamID).Asked) // It has been read.
			c.passed(f)
			continue
		case f.Type == http2.FrameHeaders: // Compression keeps these in order.
			if f.StreamID < id || !c.begin(f.StreamID, ordinary).slot.MustWait() {
				return
			}
			c.get(f.StreamID).Asked()
		}
		held += size
	}
}

// drainsWindow reports whether the caller may be unable to send more, while so many bytes of its are kept from the server.
func (c *calls) drainsWindow(kept int) bool {
	return initialWindow+c.credit.Load()-int64(kept) < lowWindow
}

// mayOvertake leaves out acknowledgements, by which a server knows that it has seen all that was sent before.
func mayOvertake(f http2.FrameHeader) bool {
	return f.Type == http2.FrameData || f.Type == http2.FrameWindowUpdate || f.Type == http2.FrameRSTStream ||
		f.Type == http2.FramePing && !f.Flags.Has(http2.FlagPingAck)
}

// interruptible is a reader that can be given up on. What that read brings goes to the next.
type interruptible struct {
	io.Reader
	stop <-chan struct{} // if set, ends a Read with errInterrupted

	arrived chan struct{} // of the read that is under way, and closed once it has set the rest
	data    []byte
	err     error
}

func (r *interruptible) Read(p []byte) (int, error) {
	if r.arrived == nil {
		if r.stop == nil {
			return r.Reader.Read(p)
		}
		r.arrived = make(chan struct{})
		go func() {
			defer close(r.arrived)
			data := make([]byte, bufferSize)
			n, err := r.Reader.Read(data)
			r.data, r.err = data[:n], err
		}()
	}
	select {
	case <-r.stop:
		return 0, errInterrupted
	case <-r.arrived:
	}
	n := copy(p, r.data)
	if r.data = r.data[n:]; len(r.data) > 0 {
		return n, nil
	}
	r.arrived, r.data = nil, nil
	return n, r.err
}
