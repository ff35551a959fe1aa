package conduit

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"

	"github.com/lanternfeed/ebb/internal/host/admission"
	"github.com/lanternfeed/ebb/internal/host/busy"
)

type noSlot struct{}

func (noSlot) End()     {}
func (noSlot) Discard() {}

func TestAHeldStreamDelaysNoCallThatNeedNotWait(t *testing.T) {
	open := func(f *http2.Framer, id uint32) {
		_ = f.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: []byte{0x83}, EndHeaders: true})
	}
	// Stream 1 has a slot, and stream 3 is held. The backend must get so many more frames during the hold, and so many in all.
	for name, c := range map[string]struct {
		send        func(*http2.Framer)
		during, all int
	}{
		"the held call's body":      {func(f *http2.Framer) { _ = f.WriteData(3, true, nil) }, 0, 2},
		"an earlier call's body":    {func(f *http2.Framer) { _ = f.WriteData(3, true, nil); _ = f.WriteData(1, true, []byte("a")) }, 1, 3},
		"room for an answer":        {func(f *http2.Framer) { _ = f.WriteWindowUpdate(0, 1); _ = f.WriteWindowUpdate(1, 1) }, 2, 3},
		"an earlier call's trailer": {func(f *http2.Framer) { open(f, 1) }, 2, 2},
		"a window that runs out":    {func(f *http2.Framer) { _ = f.WriteData(3, false, make([]byte, 48<<10)) }, 2, 2},
		"a window nobody needs":     {func(f *http2.Framer) { _ = f.WriteData(1, true, nil); _ = f.WriteData(3, false, make([]byte, 48<<10)) }, 1, 3},
		"more calls than slots":     {func(f *http2.Framer) { open(f, 5) }, 2, 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			reader := &calls{counter: busy.NewCounter(func() busy.Slot { return noSlot{} }, time.Hour), slots: admission.New(2, nil), ctx: t.Context()}
			leave, _ := reader.slots.Extra(t.Context())
			caller, from := net.Pipe()
			to, backend := net.Pipe()
			defer caller.Close()
			defer backend.Close()
			go func() { _ = reader.http2Requests(newTap(from, to)) }()
			got := make(chan struct{}, 9)
			go func() {
				_, _ = io.CopyN(io.Discard, backend, int64(len(http2Preface)))
				for in := http2.NewFramer(nil, backend); ; got <- struct{}{} {
					if _, err := in.ReadFrame(); err != nil {
						return
					}
				}
			}()
			go func() {
				_, _ = io.WriteString(caller, http2Preface)
				out := http2.NewFramer(caller, nil)
				open(out, 1)
				open(out, 3)
				c.send(out)
			}()
			<-got
			synctest.Wait()
			during := len(got)
			leave()
			if synctest.Wait(); during != c.during || len(got) != c.all {
				t.Errorf("%s: %d frames passed during the hold and %d in all, want %d and %d", name, during, len(got), c.during, c.all)
			}
		})
	}
}
